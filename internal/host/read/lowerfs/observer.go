package lowerfs

import (
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// Observer learns what jobs access, and decides what the Filesystem puts into the kernel's caches ahead of them. Its
// methods are called concurrently, on the request path, and must not block. What the kernel serves from its caches
// is not reported.
type Observer interface {
	// ObserveDirectory precedes the first lookup of a name in directory, or the start of a listing.
	ObserveDirectory(directory *Directory, isListing bool)
	// ObserveListingStart follows ObserveDirectory for a listing, which gives dentries to the subdirectories and to the
	// selected files.
	ObserveListingStart(directory *Directory) FileSelection
	// ObserveLookup follows the lookup of a file. If shouldList is set, the next entries of directory get dentries.
	ObserveLookup(directory *Directory, name string) (shouldList bool)
	// ObserveSubdirectoryLookup follows the lookup of a subdirectory. If shouldList is set, the others get dentries.
	ObserveSubdirectoryLookup(directory *Directory) (shouldList bool)
	// ObserveListingEnd follows a job's listing. If shouldPopulate is set, the files of directory get their pages,
	// and so do those below it if it is small.
	ObserveListingEnd(directory *Directory) (shouldPopulate bool)
	// ObserveRead precedes a read at offset 0 of a file. For a file that several snapshots share, directory is where it
	// was last looked up. tag is that of an Access.
	ObserveRead(tag uint32, directory *Directory, file tree.Ref) Population
}

// Population says which files get dentries and pages after a read. The zero value selects none.
type Population struct {
	// Scope is the directory of the read or an ancestor of it. Its subdirectories are included if it is small.
	Scope *Directory
	// IsFlat limits the population to the directory of the read.
	IsFlat bool
}

// FileSelection selects entries of a directory that are not subdirectories. The zero value selects none.
type FileSelection struct {
	IsAll bool
	// Names is sorted.
	Names []string
}

func (s FileSelection) contains(name string) bool {
	_, isNamed := slices.BinarySearch(s.Names, name)
	return s.IsAll || isNamed
}

type nopObserver struct{}

func (nopObserver) ObserveDirectory(*Directory, bool)                   {}
func (nopObserver) ObserveListingStart(*Directory) FileSelection        { return FileSelection{} }
func (nopObserver) ObserveLookup(*Directory, string) bool               { return false }
func (nopObserver) ObserveSubdirectoryLookup(*Directory) bool           { return false }
func (nopObserver) ObserveListingEnd(*Directory) bool                   { return false }
func (nopObserver) ObserveRead(uint32, *Directory, tree.Ref) Population { return Population{} }

// Directory is a directory of an attached snapshot. An Observer may keep it, and must not modify it.
// One directory may be reported through several Directory values over time.
type Directory struct {
	// Entry has the name and the Layout.
	Entry tree.Entry
	// Parent is nil for a snapshot's root. For a directory that snapshots share, it is the parent in any one of them.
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

// IsRootInUse reports false if the snapshot of GetRoot has been detached. No pin then keeps what the ancestors hold
// outside the directory, so the store may lack it.
func (d *Directory) IsRootInUse() bool {
	root := d.GetRoot()
	return root.attachments == nil || root.attachments.isInUse(root.attachmentName)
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
