package gitrepo

import (
	"iter"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
)

// worktreeDelta is how the commit's files differ from the head's.
type worktreeDelta struct {
	root     *directoryDelta
	hashSize int
	// blobs and sizes have one element for each file and symlink in the directories.
	blobs []blobSlot
	sizes []int64
	// attributeFiles and ignoreFiles hold every .gitattributes and .gitignore of the commit, by path.
	attributeFiles, ignoreFiles map[string]treeEntry
}

type blobSlot struct {
	indexOffset uint32
	// isInHead says that the head has the blob's bytes at that path. The file is listed because its attributes may
	// have changed, and is written only if they convert it.
	isInHead bool
}

type directoryDelta struct {
	name string
	// isChanged is false if the directory has the same tree in the head, and is listed only for its attributes.
	isNew, isChanged bool
	// files holds the changed files, symlinks and submodules, in a tree object's encoding: 40 bytes each.
	files []byte
	// firstBlobIndex is where the slots and sizes of those blobs start.
	firstBlobIndex int
	// deletedNames may include a name that files or children use for an entry of another type.
	deletedNames []string
	children     []*directoryDelta
}

// deltaFile is an element of directoryDelta.files. A submodule has no slot and no size.
type deltaFile struct {
	treeEntry
	blobSlot
	size int64
}

func (w *worktreeDelta) listFiles(directory *directoryDelta) []deltaFile {
	entries, _ := parseTree(directory.files, w.hashSize) // They were parsed and checked before.
	files := make([]deltaFile, len(entries))
	blobIndex := directory.firstBlobIndex
	for index, entry := range entries {
		files[index].treeEntry = entry
		if entry.mode != gitindex.ModeSubmodule {
			files[index].blobSlot = w.blobs[blobIndex]
			files[index].size = w.sizes[blobIndex]
			blobIndex++
		}
	}
	return files
}

// listRegularFiles yields the listed files that attributes can apply to, with their paths.
func (w *worktreeDelta) listRegularFiles() iter.Seq2[string, treeEntry] {
	return func(yield func(string, treeEntry) bool) { w.yieldRegularFiles("", w.root, yield) }
}

func (w *worktreeDelta) yieldRegularFiles(
	prefix string, directory *directoryDelta, yield func(string, treeEntry) bool,
) bool {
	for _, file := range w.listFiles(directory) {
		if file.isRegular() && !yield(prefix+file.key, file.treeEntry) {
			return false
		}
	}
	for _, child := range directory.children {
		if !w.yieldRegularFiles(prefix+child.name+"/", child, yield) {
			return false
		}
	}
	return true
}
