package profile

import (
	"context"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// maxChangedDirectoryCount bounds a comparison, which reads one directory at a time.
const maxChangedDirectoryCount = 512

// directoryIndex arranges accesses as a tree, so that a commit costs only the directories that it has changed.
type directoryIndex struct {
	accesses []access
	getRoot  func() *indexedDirectory
}

type indexedDirectory struct {
	path     string
	accesses []access
	children []*indexedDirectory
}

// newDirectoryIndex leaves the work to the first listChanges.
func newDirectoryIndex(accesses []access) *directoryIndex {
	return &directoryIndex{accesses: accesses, getRoot: sync.OnceValue(func() *indexedDirectory {
		byPath := map[string]*indexedDirectory{"": {}}
		for _, next := range accesses {
			path, _ := next.splitPath()
			parent := addIndexedDirectory(byPath, path)
			parent.accesses = append(parent.accesses, next)
		}
		return byPath[""]
	})}
}

func addIndexedDirectory(byPath map[string]*indexedDirectory, path string) *indexedDirectory {
	if byPath[path] == nil {
		parentPath, _ := splitLastName(path)
		parent := addIndexedDirectory(byPath, parentPath)
		byPath[path] = &indexedDirectory{path: path}
		parent.children = append(parent.children, byPath[path])
	}
	return byPath[path]
}

// comparison is the state of one listChanges.
type comparison struct {
	reader         *snapshot.Reader
	changes        []access
	directoryCount int
	hasFailed      bool
}

// listChanges returns the accesses that give newRoot what the indexed ones have given oldRoot. isSmall is false if they
// are many, or if a directory could not be read.
func (index *directoryIndex) listChanges(
	ctx context.Context, reader *snapshot.Reader, oldRoot, newRoot tree.Entry,
) (changes []access, isSmall bool) {
	c := &comparison{reader: reader}
	c.compareDirectory(ctx, index.getRoot(), &oldRoot, &newRoot)
	return c.changes, !c.hasFailed
}

// isSameInode reports whether two snapshots share the kernel's caches for an entry with one path. previous may be nil.
func isSameInode(previous, current *tree.Entry) bool {
	if previous == nil || current.HasLinks() {
		return false
	}
	return previous.Ref == current.Ref && previous.ModTime == current.ModTime && previous.Mode == current.Mode
}

// lookUp returns nil if parent is nil, is no directory, or lacks name.
func (c *comparison) lookUp(ctx context.Context, parent *tree.Entry, name string) *tree.Entry {
	if parent == nil || parent.Type != tree.Directory || c.hasFailed {
		return nil
	}
	entry, err := c.reader.Lookup(ctx, parent.Ref, name)
	c.hasFailed = err != nil
	return entry
}

// compareDirectory handles a directory that has a new inode, and so no dentries. What is unchanged in it needs only a
// lookup, which also moves all that is cached below it into the new snapshot.
func (c *comparison) compareDirectory(ctx context.Context, indexed *indexedDirectory, previous, current *tree.Entry) {
	c.directoryCount++
	if c.directoryCount > maxChangedDirectoryCount {
		c.hasFailed = true
		return
	}
	for _, next := range indexed.accesses {
		c.compareAccess(ctx, next, previous, current)
	}
	for _, child := range indexed.children {
		_, name := splitLastName(child.path)
		currentChild := c.lookUp(ctx, current, name)
		if currentChild == nil || currentChild.Type != tree.Directory {
			continue
		}
		c.changes = append(c.changes, access{lowerfs.AccessLookup, child.path})
		if previousChild := c.lookUp(ctx, previous, name); !isSameInode(previousChild, currentChild) {
			c.compareDirectory(ctx, child, previousChild, currentChild)
		}
	}
}

func (c *comparison) compareAccess(ctx context.Context, next access, previous, current *tree.Entry) {
	switch next.kind {
	case lowerfs.AccessRead, lowerfs.AccessPart:
		_, name := next.splitPath()
		if file := c.lookUp(ctx, current, name); file != nil && isSameInode(c.lookUp(ctx, previous, name), file) {
			path, _ := next.splitPart()
			next = access{lowerfs.AccessLookup, path}
		}
	case lowerfs.AccessFiles:
		next.kind = lowerfs.AccessNames
		c.addChangedFiles(ctx, next.path, previous, current)
	default:
	}
	c.changes = append(c.changes, next)
}

func (c *comparison) addChangedFiles(ctx context.Context, path string, previous, current *tree.Entry) {
	if current.Ref.Size > 2*maxWholeEntryCount {
		return
	}
	for file, err := range c.reader.ListEntries(ctx, current.Ref) {
		if err != nil {
			c.hasFailed = true
		} else if isStoredWhole(file) && !isSameInode(c.lookUp(ctx, previous, file.Name), file) {
			c.changes = append(c.changes, access{lowerfs.AccessRead, snapshot.JoinPath(path, file.Name)})
		}
	}
}

// isStoredWhole reports whether AccessFiles covers the pages of entry.
func isStoredWhole(entry *tree.Entry) bool { return entry.Type == tree.File && entry.Ref.Level == 0 }
