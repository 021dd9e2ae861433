package tree

import (
	"crypto/sha256"
	"slices"
)

const (
	// MaxLinkCount bounds the names of one file. ext4 allows 65,000, and XFS and btrfs more.
	MaxLinkCount = 1<<31 - 1
	// MaxNextLength bounds Link.Next, so that a leaf of MaxChildCount hard links fits in a frame.
	MaxNextLength = 1024
)

// LinkID identifies a set of paths that are hard links to one file. It is a hash of those paths.
type LinkID [16]byte

// Link marks an entry as one of several names of a file or symlink. It depends on the set of names alone,
// so a snapshot's digest does not depend on inode numbers or on the order in which the links were made.
//
// Two entries are one file if their LinkIDs are equal and so are their type, mode, mtime and content. A snapshot may
// have fewer than Count such entries, because an excluded path keeps its entry while the other names change, or
// more, if that entry was also saved where its directory was moved.
type Link struct {
	ID    LinkID
	Count uint32
	// Next is the path of the following name in byte order, and of the first name after the last.
	// It is empty if that path is longer than MaxNextLength.
	Next string
}

// NewLinks sorts the distinct paths of one file, and returns the Link for each. A single path has a nil Link.
func NewLinks(paths []string) []*Link {
	links := make([]*Link, len(paths))
	if len(paths) < 2 {
		return links
	}
	slices.Sort(paths)
	hash := sha256.New()
	for _, path := range paths {
		hash.Write(append([]byte(path), 0))
	}
	id := LinkID(hash.Sum(nil))
	for index := range paths {
		links[index] = &Link{ID: id, Count: uint32(len(paths))}
		if next := paths[(index+1)%len(paths)]; len(next) <= MaxNextLength {
			links[index].Next = next
		}
	}
	return links
}

// Equal reports whether two Links, either of which may be nil, have the same value.
func (l *Link) Equal(other *Link) bool {
	if l == nil || other == nil {
		return l == other
	}
	return *l == *other
}

// FileID is equal for the entries of one snapshot that are hard links to one file.
type FileID [16]byte

// ComputeFileID returns the FileID of an entry that has a Link.
func (e *Entry) ComputeFileID() FileID {
	shared := *e
	shared.Name = ""
	shared.Link = &Link{ID: e.Link.ID, Count: e.Link.Count}
	encoder := newEncoder(nodeTag, 1, true)
	encoder.appendEntry(&shared)
	digest := sha256.Sum256(encoder.canonical)
	return FileID(digest[:])
}

// HasLinks reports whether the entry is a hard link, or a directory with one at any depth.
func (e *Entry) HasLinks() bool { return e.Link != nil || e.Ref.HasLinks }

func (n *Node) hasLinks() bool {
	for index := range n.Entries {
		if n.Entries[index].HasLinks() {
			return true
		}
	}
	for index := range n.Children {
		if n.Children[index].Ref.HasLinks {
			return true
		}
	}
	return false
}
