package tree

import (
	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Node is a directory leaf, which has Entries sorted by name, or an index node, which has Children.
type Node struct {
	Level    uint8
	Entries  []Entry
	Children []Child
	// Delta is set if the node is stored in that form. Whoever lists the objects of a snapshot must include its Base.
	Delta *Delta
}

// Child is a consecutive part of a large file or directory.
type Child struct {
	// FirstName is the first name in this part of a directory. It is empty in a file.
	FirstName string
	Ref       Ref
}

// EmptyDirectory is the content of every empty directory. It needs no storage.
var EmptyDirectory, _ = (&Node{}).Encode()

// GetChildCount returns the number of entries or children.
func (n *Node) GetChildCount() int { return len(n.Entries) + len(n.Children) }

// GetName returns the name of the entry at index, or the first name of the child.
func (n *Node) GetName(index int) string {
	if n.Level == 0 {
		return n.Entries[index].Name
	}
	return n.Children[index].FirstName
}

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
