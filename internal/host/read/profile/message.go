package profile

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"math"
	"strconv"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	messageVersion = 4
	maxPathLength  = 1024
	// Files are recorded and loaded in parts of partBytes, and recorded up to maxRecordedOffset.
	partBytes         = 512 << 10
	maxRecordedOffset = 128 << 20
	// maxListLength bounds the misses that are recorded for a job.
	maxListLength = 8192
	// A list in a message is truncated at maxHotCount accesses or maxListBytes, so that it fits into a hint.
	maxListBytes = hint.MaxValueBytes - 2*maxPathLength
	// groupMarker, in place of a kind, precedes the groupID of the accesses that follow. Both take groupMarkerBytes.
	groupMarker      = 0xff
	groupMarkerBytes = 3
)

// access is one use of a path, which is relative to a snapshot's root. The path of AccessList, AccessFiles and
// AccessNames is a directory's, and the last two stand for a read and a lookup of each of its files.
// AccessRead is that of a file's first partBytes. The path of AccessPart is FILE/INDEX, for each further partBytes.
type access struct {
	kind lowerfs.AccessKind
	path string
}

// sizedAccess has an estimate of the kernel's memory for the access, which is 0 where nobody needs it.
type sizedAccess struct {
	access
	kibibytes uint16
	// group is 0 outside a hot set.
	group groupID
}

func (a access) isRead() bool { return a.kind == lowerfs.AccessRead || a.kind == lowerfs.AccessPart }

func (a access) isOfDirectory() bool {
	return a.kind == lowerfs.AccessList || a.kind == lowerfs.AccessFiles || a.kind == lowerfs.AccessNames
}

// newReadAccess returns the read of the part of a file that holds offset.
func newReadAccess(path string, offset uint64) access {
	if offset < partBytes {
		return access{lowerfs.AccessRead, path}
	}
	return access{lowerfs.AccessPart, path + "/" + strconv.FormatUint(offset/partBytes, 10)}
}

// splitPart returns the path without the index of an AccessPart, and the offset of that part.
func (a access) splitPart() (path string, offset uint64) {
	if a.kind != lowerfs.AccessPart {
		return a.path, 0
	}
	path, digits := splitLastName(a.path)
	index, _ := strconv.ParseUint(digits, 10, 32) // An invalid hint reads some other part.
	return path, index * partBytes
}

func (a access) isValid() bool {
	return a.kind <= lowerfs.AccessPart && (isValidPath(a.path) || (a.path == "" && a.isOfDirectory()))
}

type reportHeader struct {
	// Source is the workspace that wrote the mounted snapshot, and Workspace is the job's own.
	Source, Workspace uint64
	JobID             uint64
	// IsIdle means that the job has ended, or has had no miss for idleTimeout.
	IsIdle bool
	// IsFirst is set in one report of each job.
	IsFirst bool
	// IsExcluded repeats that of an earlier reply.
	IsExcluded bool
	Owner      inode.Owner
}

// report holds a job's misses since its last report.
type report struct {
	reportHeader
	misses []sizedAccess
}

type replyHeader struct {
	// IsExcluded means that the job gets no profile and no prediction. Its misses count only for the hot set.
	IsExcluded bool
	// IsIgnored means that the coordinator is busy, and the job sends no further report.
	IsIgnored bool
	// IsTrunk means that the source is forked often, and has a hot set.
	IsTrunk bool
}

type reply struct {
	replyHeader
	predicted []access
}

func (r report) encode() []byte { return encodeMessage(r.reportHeader, r.misses) }

func (r reply) encode() []byte {
	list := make([]sizedAccess, len(r.predicted))
	for index, predicted := range r.predicted {
		list[index].access = predicted
	}
	return encodeMessage(r.replyHeader, list)
}

func decodeReport(payload []byte) (r report, err error) {
	r.misses, err = decodeMessage(payload, &r.reportHeader)
	return r, err
}

func decodeReply(payload []byte) (r reply, err error) {
	list, err := decodeMessage(payload, &r.replyHeader)
	for _, predicted := range list {
		r.predicted = append(r.predicted, predicted.access)
	}
	return r, err
}

// encodeMessage writes the version, the fixed-size header and the list. An access is its kind, its size, the length of
// the prefix that it shares with the previous path, and the rest of its path with its length. Kind 0 ends the list.
func encodeMessage(header any, list []sizedAccess) []byte {
	payload, _ := binary.Append([]byte{messageVersion}, binary.LittleEndian, header) // Each header has a fixed size.
	previous := ""
	var group groupID
	for index := 0; index < min(len(list), maxHotCount) && len(payload) < maxListBytes; index++ {
		if list[index].group != group {
			group = list[index].group
			payload = binary.LittleEndian.AppendUint16(append(payload, groupMarker), uint16(group))
		}
		path := list[index].path
		shared := countSharedBytes(path, previous)
		payload = append(payload, byte(list[index].kind))
		payload = binary.AppendUvarint(payload, uint64(list[index].kibibytes))
		payload = binary.AppendUvarint(payload, uint64(shared))
		payload = binary.AppendUvarint(payload, uint64(len(path)-shared))
		payload = append(payload, path[shared:]...)
		previous = path
	}
	return append(payload, 0)
}

func countSharedBytes(first, second string) (count int) {
	for count < min(len(first), len(second)) && first[count] == second[count] {
		count++
	}
	return count
}

func decodeMessage(payload []byte, header any) ([]sizedAccess, error) {
	input := bytes.NewBuffer(payload)
	if version, _ := input.ReadByte(); version != messageVersion {
		return nil, errcode.Unsupported.Errorf("profile message has version %d, expected %d", version, messageVersion)
	}
	var list []sizedAccess
	err := binary.Read(input, binary.LittleEndian, header)
	if err == nil {
		list, err = decodeList(input)
	}
	if err != nil {
		return nil, errcode.Corrupt.Errorf("profile message of %d bytes: %w", len(payload), err)
	}
	return list, nil
}

func decodeList(input *bytes.Buffer) ([]sizedAccess, error) {
	var list []sizedAccess
	path := ""
	var group groupID
	for {
		kind, err := input.ReadByte()
		if err != nil || kind == 0 {
			return list, err
		}
		if kind == groupMarker {
			if err := binary.Read(input, binary.LittleEndian, &group); err != nil {
				return nil, err
			}
			continue
		}
		kibibytes, sizeErr := binary.ReadUvarint(input)
		shared, sharedErr := binary.ReadUvarint(input)
		length, lengthErr := binary.ReadUvarint(input)
		if cmp.Or(sizeErr, sharedErr, lengthErr) != nil || shared > uint64(len(path)) || length > uint64(input.Len()) {
			return nil, io.ErrUnexpectedEOF
		}
		path = path[:shared] + string(input.Next(int(length)))
		next := sizedAccess{access{lowerfs.AccessKind(kind), path}, uint16(min(kibibytes, math.MaxUint16)), group}
		if !next.isValid() || len(list) == maxHotCount {
			return nil, errcode.Corrupt.Errorf("access %d, of kind %d and path %q, is invalid", len(list), kind, path)
		}
		list = append(list, next)
	}
}

// isValidPath reports whether path is clean, and below the root. Unlike fs.ValidPath, it accepts any encoding.
func isValidPath(path string) bool {
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." {
			return false
		}
	}
	return len(path) <= maxPathLength && strings.IndexByte(path, 0) < 0
}
