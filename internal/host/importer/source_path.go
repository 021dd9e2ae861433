package importer

import (
	"bytes"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// pathFinder notices whether the files of a directory mention its absolute path, as those of a virtualenv or a CMake
// build do. Such a snapshot works only at that path. Any other needs no mount namespace, and so records no path.
type pathFinder struct {
	// paths name the directory with and without symlinks. isFound has an element for each.
	paths   [][]byte
	isFound []atomic.Bool
}

func newPathFinder(paths []string) *pathFinder {
	f := &pathFinder{isFound: make([]atomic.Bool, len(paths))}
	for _, path := range paths {
		f.paths = append(f.paths, []byte(path))
	}
	return f
}

// getPath returns the first of the paths that the build has found, or else "".
func (f *pathFinder) getPath() string {
	for index, path := range f.paths {
		if f.isFound[index].Load() {
			return string(path)
		}
	}
	return ""
}

func (f *pathFinder) isDone() bool { return len(f.paths) == 0 || f.isFound[0].Load() }

// watch makes the build's reads of change, and of everything below it, search for the path. They leave out files of
// several chunks: a tool that puts the path into those also has it in its scripts or configuration.
func (f *pathFinder) watch(change *snapshot.Change) {
	if list := change.List; change.Type == tree.Directory && list != nil {
		change.List = func() ([]snapshot.Change, error) {
			children, err := list()
			for index := 0; index < len(children) && !f.isDone(); index++ {
				f.watch(&children[index])
			}
			return children, err
		}
	} else if open := change.Open; open != nil && change.Size <= object.MaxChunkSize {
		change.Open = func() (snapshot.Content, error) {
			content, err := open()
			return searchedContent{content, f}, err
		}
	}
}

type searchedContent struct {
	snapshot.Content
	finder *pathFinder
}

func (c searchedContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := c.Content.ReadAt(buffer, offset)
	for index, path := range c.finder.paths {
		if bytes.Contains(buffer[:count], path) {
			c.finder.isFound[index].Store(true)
		}
	}
	return count, err
}
