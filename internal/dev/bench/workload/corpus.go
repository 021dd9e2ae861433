// Package workload is what a job does inside a directory: it reads a working set, checks every byte, and edits.
// It knows nothing of Tine, so the same job runs in a fork, a git clone and a local directory.
package workload

import (
	"path"
	"runtime"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
)

// File is the expected state of a regular file.
type File struct {
	Path string
	// Size is -1 for a file that must not exist.
	Size int64
	// Hash is the XXH3 hash of the content. It detects faults, not forgery, at a tenth of the cost of SHA-256.
	Hash uint64
}

// DescribeChange returns the state of the file after change.
func DescribeChange(change treegen.Change) File {
	if change.Removed {
		return File{Path: change.Path, Size: -1}
	}
	return File{change.Path, int64(len(change.Content)), xxh3.Hash(change.Content)}
}

// Corpus is the expected content of a tree's regular files, by package.
type Corpus struct {
	packages []corpusPackage
	// indexByPath is built by the first ApplyChanges.
	indexByPath map[string]int
}

type corpusPackage struct {
	path string
	// countFiles is cheaper than listFiles, which may have to generate the content.
	countFiles func() int
	listFiles  func() []File
}

func newListedPackage(packagePath string, files []File) corpusPackage {
	return corpusPackage{packagePath, func() int { return len(files) }, func() []File { return files }}
}

// NewGeneratedCorpus describes tree. It generates and hashes a package when that is first needed.
func NewGeneratedCorpus(tree *treegen.Tree) *Corpus {
	corpus := &Corpus{}
	for index, p := range tree.Packages {
		listRegularFiles := func() []treegen.File {
			return slices.DeleteFunc(tree.ListFiles(index), func(file treegen.File) bool { return file.Target != "" })
		}
		countFiles := func() int { return len(listRegularFiles()) }
		listFiles := func() (files []File) {
			var content []byte
			for _, file := range listRegularFiles() {
				content = file.AppendContent(content[:0])
				files = append(files, DescribeChange(treegen.Change{Path: file.Path, Content: content}))
			}
			return files
		}
		corpus.packages = append(corpus.packages, corpusPackage{
			p.Path, sync.OnceValue(countFiles), sync.OnceValue(listFiles),
		})
	}
	return corpus
}

// ListAll returns every file.
func (c *Corpus) ListAll() FileSet {
	files := make(FileSet, len(c.packages))
	runParallel(len(files), func(index int) { files[index] = c.packages[index].listFiles() })
	return files
}

// ApplyChanges updates the expected content, and returns the changed files.
// It must not run concurrently with other methods. Sets that were listed earlier stay as they were.
func (c *Corpus) ApplyChanges(changes []treegen.Change) []File {
	if c.indexByPath == nil {
		c.indexByPath = map[string]int{}
		for index, p := range c.packages {
			c.indexByPath[p.path] = index
		}
	}
	var changed []File
	for _, change := range changes {
		// A file outside every package joins the first one.
		index := 0
		found := false
		for directory := change.Path; !found && directory != "."; index, found = c.indexByPath[directory] {
			directory = path.Dir(directory)
		}
		file := DescribeChange(change)
		files := slices.DeleteFunc(slices.Clone(c.packages[index].listFiles()), func(f File) bool {
			return f.Path == change.Path
		})
		if !change.Removed {
			position, _ := slices.BinarySearchFunc(files, file, compareFiles)
			files = slices.Insert(files, position, file)
		}
		c.packages[index] = newListedPackage(c.packages[index].path, files)
		changed = append(changed, file)
	}
	return changed
}

func runParallel(count int, process func(index int)) {
	var group errgroup.Group
	group.SetLimit(runtime.NumCPU())
	for index := range count {
		group.Go(func() error {
			process(index)
			return nil
		})
	}
	_ = group.Wait() // process returns no error.
}
