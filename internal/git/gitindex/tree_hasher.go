package gitindex

import (
	"bytes"
	"fmt"
	"strconv"
)

// TreeHasher computes the ID that `git write-tree` gives the entries of an index.
type TreeHasher struct {
	format ObjectFormat
	// prefix is the directory of the last entry, with its final slash.
	prefix []byte
	// openTrees has the encoded entries so far of the root and of each directory in prefix.
	openTrees [][]byte
}

// NewTreeHasher returns a TreeHasher with no entries.
func NewTreeHasher(format ObjectFormat) *TreeHasher {
	return &TreeHasher{format: format, openTrees: [][]byte{nil}}
}

// Add appends an entry. Entries must come in the order of the index.
func (h *TreeHasher) Add(entry *Entry) {
	for !bytes.HasPrefix(entry.Path, h.prefix) {
		h.closeDirectory()
	}
	for {
		name, _, isDirectory := bytes.Cut(entry.Path[len(h.prefix):], []byte("/"))
		if !isDirectory {
			h.appendEntry(entry.Mode, name, entry.ObjectID)
			return
		}
		h.prefix = append(append(h.prefix, name...), '/')
		h.openTrees = append(h.openTrees, nil)
	}
}

// Finish returns the ID of the root tree.
func (h *TreeHasher) Finish() []byte {
	for len(h.prefix) > 0 {
		h.closeDirectory()
	}
	return h.hashLastTree()
}

func (h *TreeHasher) appendEntry(mode uint32, name, objectID []byte) {
	last := &h.openTrees[len(h.openTrees)-1]
	*last = append(strconv.AppendUint(*last, uint64(mode), 8), ' ')
	*last = append(append(append(*last, name...), 0), objectID...)
}

func (h *TreeHasher) hashLastTree() []byte {
	encoded := h.openTrees[len(h.openTrees)-1]
	hash := h.format.NewHash()
	fmt.Fprintf(hash, "tree %d\x00", len(encoded))
	hash.Write(encoded)
	return hash.Sum(nil)
}

func (h *TreeHasher) closeDirectory() {
	objectID := h.hashLastTree()
	directory := h.prefix[:len(h.prefix)-1]
	nameOffset := bytes.LastIndexByte(directory, '/') + 1
	h.openTrees = h.openTrees[:len(h.openTrees)-1]
	h.appendEntry(ModeTree, directory[nameOffset:], objectID)
	h.prefix = h.prefix[:nameOffset]
}
