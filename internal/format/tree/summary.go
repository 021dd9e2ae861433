package tree

import (
	"bytes"
	"encoding/binary"
	"math"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// BlockSize is the unit in which a file's holes are counted.
const BlockSize = 4096

// Summary holds facts that follow from the content of a Ref, for readers that cannot afford to fetch that content.
// No digest covers it. It is zero in a root, and in whatever release 0.1.0 stored.
type Summary struct {
	// HoleBlockCount is the number of blocks in a file's chunks of zeros.
	HoleBlockCount uint32
	// HasDatabase is true for a file for which IsDatabase is, for an empty one that was saved under a name for which
	// HasDatabaseName is, and for a directory with such a file at any depth.
	HasDatabase bool
}

// DatabaseHeaderSize is the number of bytes that IsDatabase needs.
const DatabaseHeaderSize = 20

// IsDatabase reports whether a file that starts with header is an SQLite or LMDB database. Programs map those
// read-only while others write to them.
func IsDatabase(header []byte) bool {
	const lmdbMagic = 0xBEEFC0DE
	return len(header) >= DatabaseHeaderSize &&
		(IsSQLiteDatabase(header) || binary.LittleEndian.Uint32(header[16:]) == lmdbMagic)
}

// IsSQLiteDatabase is IsDatabase for SQLite alone.
func IsSQLiteDatabase(header []byte) bool {
	return bytes.HasPrefix(header, []byte("SQLite format 3\x00"))
}

// HasDatabaseName reports whether the name at the end of path is a usual one for an SQLite database, which is an empty
// file until its first commit.
func HasDatabaseName(path string) bool {
	switch strings.ToLower(path[strings.LastIndexAny(path, "/._-")+1:]) {
	case "db", "db3", "sqlite", "sqlite3", "sqlitedb", "s3db", "sl3", "database":
		return true
	default:
		return false
	}
}

// GetBlockCount returns the blocks that the file r takes apart from its holes.
func (r Ref) GetBlockCount() uint64 {
	if !r.Locator.IsStored() {
		return 0
	}
	total := (r.Size + BlockSize - 1) / BlockSize
	return total - min(uint64(r.Summary.HoleBlockCount), total-1)
}

func (n *Node) getChildRef(index int) *Ref {
	if n.Level == 0 {
		return &n.Entries[index].Ref
	}
	return &n.Children[index].Ref
}

// Summarize returns the Summary of a directory's node.
func (n *Node) Summarize() Summary {
	for index := range n.GetChildCount() {
		if n.getChildRef(index).Summary.HasDatabase {
			return Summary{HasDatabase: true}
		}
	}
	return Summary{}
}

// EncodeSummaries returns the stored form of the summaries in a directory's node. It is empty if all are zero.
func (n *Node) EncodeSummaries() []byte {
	var encoded []byte
	for index := range n.GetChildCount() {
		if summary := n.getChildRef(index).Summary; summary != (Summary{}) {
			value := uint64(summary.HoleBlockCount) << 1
			if summary.HasDatabase {
				value |= 1
			}
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, uint64(index)), value)
		}
	}
	return encoded
}

// DecodeSummaries is the inverse of EncodeSummaries.
func (n *Node) DecodeSummaries(encoded []byte) error {
	return decodeSummaries(encoded, n.GetChildCount(), func(index int, summary Summary) {
		n.getChildRef(index).Summary = summary
	})
}

// DecodeSummaries gives the children in d.Added their summaries. encoded is that of the whole node.
func (d *Delta) DecodeSummaries(encoded []byte) error {
	addedRefs := map[int]*Ref{} // The key is the index in the whole node.
	childCount := 0
	for _, run := range d.runs {
		if len(addedRefs)+run.addedCount > d.Added.GetChildCount() {
			return errcode.Corrupt.Errorf("the runs of a delta add more than its %d children", d.Added.GetChildCount())
		}
		for offset := range run.addedCount {
			ref := d.Added.getChildRef(len(addedRefs))
			addedRefs[childCount+offset] = ref
		}
		childCount += run.addedCount + run.copiedCount
	}
	return decodeSummaries(encoded, childCount, func(index int, summary Summary) {
		if ref := addedRefs[index]; ref != nil {
			ref.Summary = summary
		}
	})
}

func decodeSummaries(encoded []byte, childCount int, setSummary func(index int, summary Summary)) error {
	for input := (cursor{data: encoded}); len(input.data) > 0; {
		index := input.readUvarint("index of a summary", uint64(childCount-1))
		value := input.readUvarint("summary", math.MaxUint32<<1|1)
		if input.err != nil {
			return input.err
		}
		setSummary(int(index), Summary{HoleBlockCount: uint32(value >> 1), HasDatabase: value&1 != 0})
	}
	return nil
}
