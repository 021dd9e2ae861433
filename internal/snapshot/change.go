// Package snapshot reads, builds, compares and traces the Merkle trees that hold a workspace's files.
//
// A path in this package is relative to a snapshot's root, with components separated by "/". The root's path is "".
package snapshot

import (
	"bytes"
	"errors"
	"io"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// ErrChanged reports that a file was modified between its capture and the end of its reading.
var ErrChanged = errors.New("file changed while it was being read")

// Change is the new state of one name. A tree of changes, whose root is a directory with no name, is Build's input.
// It may include names that did not change: Build stores nothing for content that the same path already has.
type Change struct {
	Name string
	// Deleted removes the name, if the parent's origin has it. The other fields are then ignored.
	Deleted bool
	// IsExcluded gives the name what the head, or with no head the base, has at the same path, whatever the parent's
	// origin is. If that is nothing, HeadDirectories or else Origin gives the entry. It removes the name if only
	// one of that entry and Type is a directory. The other fields are ignored.
	IsExcluded bool
	// HeadDirectories are paths that the parent of an excluded name may have in the head. The first that exists counts.
	// With an Origin, it only tells whether the name still has a saved version.
	HeadDirectories []string

	Type    tree.Type
	Mode    uint32
	ModTime tree.Timestamp

	// Size is the length of a file, or of a symlink's target.
	Size int64
	// Open returns the Size bytes of a file or of a symlink's target. It is called at most once per Build,
	// from any goroutine, concurrently with other calls of Open and List, and not at all if Size is 0.
	Open func() (Content, error)
	// HasOriginContent replaces Open. It gives a file or symlink the content of the one at Origin, which must exist.
	HasOriginContent bool
	// Link is set for each name of a hard link. The caller must list every name whose Link or content is new.
	// Build may open only one of the names.
	Link *tree.Link
	// ReportEntry, if set, receives the finished entry of a file or symlink, and must not modify it. All calls of one
	// Build come from one goroutine.
	ReportEntry func(entry *tree.Entry) error
	// IsLast makes Build visit the name after its siblings, once it has reported the entries of all files in or below
	// them. So the content below a last directory can depend on those entries.
	IsLast bool

	// Origin selects the entries that a directory starts with, before List's changes apply.
	// On a file, FromHead or FromBase says that it was moved from that path, whose content Build then reuses.
	Origin Origin
	// Sources, in the root, names files and directories whose content may be under other names now. It is a hint.
	Sources []Origin
	// List returns the changes in a directory, with distinct names in any order. It may be nil.
	// Build calls it at most once, in depth-first order by name except for IsLast, and may reorder the result.
	List func() ([]Change, error)
	// Done, if set, is called on a directory once Build has made its last call of Open or List below it.
	// It is not called if Build fails.
	Done func()

	// isCopy marks an unchanged entry that is stored again.
	isCopy bool
}

// OriginKind says in which snapshot an Origin is found.
type OriginKind uint8

const (
	// FromParent is the directory of the same name in the parent's origin, and is empty if there is none.
	// For the root it is the head.
	FromParent OriginKind = iota
	// FromNothing is an empty directory, so List must return every entry.
	FromNothing
	// FromHead is the directory at Origin.Path in the head, which must exist.
	FromHead
	// FromBase is the directory at Origin.Path in the base, which must exist.
	FromBase
)

// Origin names an existing directory or file.
type Origin struct {
	Kind OriginKind
	Path string
	// MayBeMissing makes a directory start empty if the snapshot has none at Path.
	MayBeMissing bool
}

// Content is the bytes of a file. Close returns ErrChanged if those that were read may not be those that were captured.
// Build reports a read that ends before Change.Size as ErrChanged too.
type Content interface {
	io.ReaderAt
	io.Closer
}

// SparseContent is Content whose holes Build can skip without reading them.
type SparseContent interface {
	Content
	// FindData returns the first offset at or after offset that is not in a hole, or the size if there is none.
	FindData(offset int64) (int64, error)
}

type memoryContent struct{ *bytes.Reader }

func (memoryContent) Close() error { return nil }

// OpenBytes returns a value for Change.Open that serves data.
func OpenBytes(data []byte) func() (Content, error) {
	return func() (Content, error) { return memoryContent{bytes.NewReader(data)}, nil }
}

// JoinPath appends name to the path of a directory.
func JoinPath(directory, name string) string {
	if directory == "" {
		return name
	}
	return directory + "/" + name
}
