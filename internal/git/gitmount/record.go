package gitmount

import (
	"context"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	recordHeader  = "tine-changes 1"
	maxRecordSize = 16 << 20
)

// record says how the snapshot that holds it differs from the worktree at an fsmonitor token.
// It is stored as fields that each end in NUL: the header, token, next token and paths.
//
// A stale record would hide edits from git. So it is read from snapshots only, never from a mount, and whatever builds
// a snapshot must replace it or remove it.
type record struct {
	token string
	// nextToken is when paths was listed, so the layer that saved the record can extend it. It is "" in an import.
	nextToken string
	paths     []string
}

var noRecord = snapshot.Change{Name: recordFileName, Deleted: true}

// NewRecord returns the entry of .git which says that a snapshot's files are as they were at token, except at paths.
// Those have the form of a ChangeLog.
func NewRecord(token string, paths []string) snapshot.Change {
	return (&record{token: token, paths: normalizePaths(paths)}).encode()
}

// encode returns the record's file. Its mtime is fixed, so that equal records are equal entries.
func (r *record) encode() snapshot.Change {
	if r == nil {
		return noRecord
	}
	data := strings.Join(append([]string{recordHeader, r.token, r.nextToken}, r.paths...), "\x00") + "\x00"
	if len(data) > maxRecordSize {
		return noRecord
	}
	return snapshot.Change{
		Name: recordFileName,
		Type: tree.File,
		Mode: 0o644,
		Size: int64(len(data)),
		Open: snapshot.OpenBytes([]byte(data)),
	}
}

// parseRecord returns nil unless data is a record of this version.
func parseRecord(data string) *record {
	data, isTerminated := strings.CutSuffix(data, "\x00")
	fields := strings.Split(data, "\x00")
	if !isTerminated || len(fields) < 3 || fields[0] != recordHeader || fields[1] == "" {
		return nil
	}
	return &record{token: fields[1], nextToken: fields[2], paths: fields[3:]}
}

// readRecord returns nil if the snapshot has no record.
func readRecord(ctx context.Context, reader *snapshot.Reader, root tree.Entry) (*record, error) {
	entry, err := reader.ResolvePath(ctx, root, RecordPath)
	if err != nil || entry == nil || entry.Type != tree.File || entry.Ref.Size > maxRecordSize {
		return nil, err
	}
	data := make([]byte, entry.Ref.Size)
	if _, err := reader.ReadAt(ctx, entry.Ref, data, 0); err != nil {
		return nil, err
	}
	return parseRecord(string(data)), nil
}
