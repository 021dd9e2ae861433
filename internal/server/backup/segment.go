package backup

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/klauspost/compress/zstd"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// A segment is one zstd frame with a checksum. It holds a segmentHeader as a line of JSON, and then each entry's term,
// type and length as uvarints, and its data. Its key is LOG/LAST-FIRST-RANDOM, with the indexes of its entries.

const (
	segmentFormatVersion = 1
	// targetSegmentBytes of entries end a segment. A single entry may be larger.
	targetSegmentBytes = 4 << 20
	maxSegmentBytes    = 64 << 20
	// minSegmentCost is what a small segment counts for in the size of a log, since it takes a block and a request.
	minSegmentCost = 4 << 10
)

func newSegmentEncoder() *zstd.Encoder {
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20)) // These are valid.
	return encoder
}

// Position is the end of a prefix of a log.
type Position struct {
	Index uint64 `json:"index"`
	// Digest is the SHA-256 of the previous position's Digest and the entry, in hexadecimal. A log starts with "".
	Digest string `json:"digest"`
}

// advance returns the position after entries, which follow p.
func (p Position) advance(entries []*raftpb.Entry) Position {
	var buffer []byte
	for _, entry := range entries {
		buffer = appendEntry(append(buffer[:0], p.Digest...), entry)
		digest := sha256.Sum256(buffer)
		p = Position{Index: p.Index + 1, Digest: hex.EncodeToString(digest[:])}
	}
	return p
}

func appendEntry(buffer []byte, entry *raftpb.Entry) []byte {
	for _, number := range []uint64{entry.GetTerm(), uint64(entry.GetType()), uint64(len(entry.GetData()))} {
		buffer = binary.AppendUvarint(buffer, number)
	}
	return append(buffer, entry.GetData()...)
}

type segmentHeader struct {
	FormatVersion int    `json:"format_version"`
	LogID         string `json:"log_id"`
	// Start precedes the first entry.
	Start Position `json:"start"`
	End   Position `json:"end"`
	// ChangedAt is the time of the last command up to End. It is zero if the writer has seen none.
	ChangedAt time.Time `json:"changed_at"`
}

type segment struct {
	segmentHeader
	entries []*raftpb.Entry
}

func (s *segment) encode(encoder *zstd.Encoder) ([]byte, error) {
	buffer, err := json.Marshal(s.segmentHeader)
	buffer = append(buffer, '\n')
	for _, entry := range s.entries {
		buffer = appendEntry(buffer, entry)
	}
	return encoder.EncodeAll(buffer, nil), err
}

func decodeSegment(encoded []byte) (*segment, error) {
	// The options are valid.
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(maxSegmentBytes))
	defer decoder.Close()
	decoded, err := decoder.DecodeAll(encoded, nil)
	if err != nil {
		return nil, errcode.Corrupt.Errorf("decompress it: %w", err)
	}
	header, body, _ := bytes.Cut(decoded, []byte{'\n'})
	s := &segment{}
	if err := json.Unmarshal(header, &s.segmentHeader); err != nil {
		return nil, errcode.Corrupt.Errorf("decode its header: %w", err)
	}
	if s.FormatVersion != segmentFormatVersion {
		return nil, errcode.Unsupported.Errorf(
			"it has format version %d, and this release reads %d", s.FormatVersion, segmentFormatVersion)
	}
	for len(body) > 0 {
		entry := &raftpb.Entry{Index: new(s.Start.Index + uint64(len(s.entries)) + 1)}
		if body, err = decodeEntry(body, entry); err != nil {
			return nil, err
		}
		s.entries = append(s.entries, entry)
	}
	if s.Start.advance(s.entries) != s.End {
		return nil, errcode.Corrupt.Errorf("its entries do not match its digest")
	}
	return s, nil
}

func decodeEntry(body []byte, entry *raftpb.Entry) (rest []byte, err error) {
	var term, entryType, length uint64
	for _, number := range []*uint64{&term, &entryType, &length} {
		var width int
		if *number, width = binary.Uvarint(body); width <= 0 {
			return nil, errcode.Corrupt.Errorf("entry %d has no valid header", entry.GetIndex())
		}
		body = body[width:]
	}
	if length > uint64(len(body)) {
		return nil, errcode.Corrupt.Errorf("entry %d has %d of %d bytes", entry.GetIndex(), len(body), length)
	}
	entry.Term = &term
	entry.Type = new(raftpb.EntryType(entryType))
	entry.Data = body[:length:length]
	return body[length:], nil
}

// listedSegment is what a listing says of a segment.
type listedSegment struct {
	store.Object
	logID                 string
	firstIndex, lastIndex uint64
}

func getSegmentCost(size int64) int64 { return max(size, minSegmentCost) }

func (r Repository) getSegmentPrefix() string { return r.ClusterID + "/backups/log/segments/" }

func (r Repository) generateSegmentKey(s *segment) string {
	return fmt.Sprintf("%s%s/%020d-%020d-%s",
		r.getSegmentPrefix(), s.LogID, s.End.Index, s.Start.Index+1, rand.Text()[:8])
}

// listSegments yields the segments of the log logID that end at minLastIndex or later, in the order of their ends.
func (r Repository) listSegments(
	ctx context.Context, logID string, minLastIndex uint64,
) iter.Seq2[listedSegment, error] {
	prefix := r.getSegmentPrefix() + logID + "/"
	return r.listSegmentKeys(ctx, prefix, fmt.Sprintf("%s%020d", prefix, minLastIndex))
}

// listSegmentKeys skips the keys that are not those of segments.
func (r Repository) listSegmentKeys(ctx context.Context, prefix, startAfter string) iter.Seq2[listedSegment, error] {
	return func(yield func(listedSegment, error) bool) {
		for object, err := range r.Store.List(ctx, prefix, startAfter) {
			if err != nil {
				yield(listedSegment{}, fmt.Errorf("list the segments of the backups' log: %w", err))
				return
			}
			logID, name, _ := strings.Cut(strings.TrimPrefix(object.Key, r.getSegmentPrefix()), "/")
			listed := listedSegment{Object: object, logID: logID}
			if _, err := fmt.Sscanf(name, "%20d-%20d-", &listed.lastIndex, &listed.firstIndex); err != nil {
				continue
			}
			if !yield(listed, nil) {
				return
			}
		}
	}
}

// readSegment returns a segment that is intact, and is the one that its key says.
func (r Repository) readSegment(ctx context.Context, listed listedSegment) (s *segment, err error) {
	_, err = store.GetVerified(ctx, r.Store, listed.Key, 0, store.ToEnd, func(encoded []byte) (err error) {
		s, err = decodeSegment(encoded)
		if err != nil {
			return err
		}
		actual := listedSegment{listed.Object, s.LogID, s.Start.Index + 1, s.End.Index}
		if actual != listed {
			return errcode.Corrupt.Errorf("it has entries %d to %d of log %q",
				actual.firstIndex, actual.lastIndex, actual.logID)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("read segment %q: %w", listed.Key, err)
	}
	return s, nil
}

// logSummary is what a listing says of the segments that follow a position.
type logSummary struct {
	// last has no Key if there is no segment.
	last listedSegment
	// contiguousIndex is the last entry before the first gap.
	contiguousIndex uint64
	// cost is the sum of getSegmentCost.
	cost int64
}

// summarizeLog includes the segments that end at the start of logRange.
func (r Repository) summarizeLog(ctx context.Context, logRange *LogRange) (logSummary, error) {
	summary := logSummary{contiguousIndex: logRange.Start.Index}
	for listed, err := range r.listSegments(ctx, logRange.ID, logRange.Start.Index) {
		if err != nil {
			return summary, err
		}
		if listed.firstIndex <= summary.contiguousIndex+1 {
			summary.contiguousIndex = listed.lastIndex
		}
		summary.last = listed
		summary.cost += getSegmentCost(listed.Size)
	}
	return summary, nil
}
