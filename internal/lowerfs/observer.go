package lowerfs

import (
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/tree"
)

// Observer learns what jobs access, just before the Filesystem reads it. Its methods are called concurrently, on the
// request path, and must not block. What the kernel answers from its caches is not reported.
type Observer interface {
	// ObserveDirectory reports the first lookup of a name in directory, or the start of a listing.
	ObserveDirectory(directory *Directory, isListing bool)
	// ObserveRead reports a read at offset 0 of a file. For a file that several snapshots share, directory is where it
	// was last looked up. The Filesystem may put the file's siblings into the page cache; their reads are not reported.
	// If it does so before any read, because a job reads what it lists, file is the zero Ref.
	ObserveRead(directory *Directory, file tree.Ref)
}

type nopObserver struct{}

func (nopObserver) ObserveDirectory(*Directory, bool) {}
func (nopObserver) ObserveRead(*Directory, tree.Ref)  {}

// Directory is a directory of an attached snapshot. An Observer may keep it, and must not modify it.
// One directory may be reported through several Directory values over time.
type Directory struct {
	// Entry has the name and the Layout.
	Entry tree.Entry
	// Parent is nil for a snapshot's root.
	Parent *Directory

	directoryState
}

// GetRoot returns the root of the directory's snapshot.
func (d *Directory) GetRoot() *Directory {
	for d.Parent != nil {
		d = d.Parent
	}
	return d
}

// GetPath returns the path from the snapshot's root, whose own path is "".
func (d *Directory) GetPath() string {
	var names []string
	for ; d.Parent != nil; d = d.Parent {
		names = append(names, d.Entry.Name)
	}
	slices.Reverse(names)
	return strings.Join(names, "/")
}
