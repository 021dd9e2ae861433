package tree

import (
	"github.com/nuvola-labs/tine/internal/object"
	"github.com/nuvola-labs/tine/internal/pack"
)

// Node is a directory leaf, which has Entries sorted by name, or an index node, which has Children.
type Node struct {
	Level    uint8
	Entries  []Entry
	Children []Child
}

// Child is a consecutive part of a large file or directory.
type Child struct {
	// FirstName is the first name in this part of a directory. It is empty in a file.
	FirstName string
	Ref       Ref
}

// EmptyDirectory is the content of every empty directory. It needs no storage.
var EmptyDirectory, _ = (&Node{}).Encode()

// GetSize returns the value of Ref.Size for the node.
func (n *Node) GetSize() uint64 {
	size := uint64(len(n.Entries))
	for index := range n.Children {
		size += n.Children[index].Ref.Size
	}
	return size
}

func hashLocators(section []byte) pack.Checksum {
	digest := object.Hash(section)
	return pack.Checksum(digest[:len(pack.Checksum{})])
}
