package gitindex

import (
	"encoding/binary"
	"slices"
	"strings"
)

const (
	// IgnoreFileName is the name of the files that Caches.IgnoreFileIDs identifies.
	IgnoreFileName = ".gitignore"
	// untrackedStatSize is an entry's stat data without the mode.
	untrackedStatSize = statSize - 4
	// statusDirectoryFlags are the traversal flags of a plain `git status`: show other directories, hide empty ones.
	statusDirectoryFlags = 6
)

// encodeLocation returns the field that starts an untracked cache. git discards a cache from another worktree path.
func encodeLocation(worktree string) []byte {
	text := "Location " + worktree + ", system Linux\x00"
	return append(appendVarint(nil, len(text)), text...)
}

// untrackedEncoder builds an untracked cache that says that no directory has an untracked file.
type untrackedEncoder struct {
	ignoreFiles   map[string]string
	directories   []byte
	hasIgnoreFile []bool
	ignoreFileIDs []byte
}

func encodeUntrackedCache(root *Directory, ignoreFiles map[string]string, format ObjectFormat) []byte {
	encoder := untrackedEncoder{ignoreFiles: ignoreFiles}
	encoder.addDirectory(root, make([]byte, 0, 4096))
	directoryCount := len(encoder.hasIgnoreFile)

	// The zeros say that neither info/exclude nor core.excludesFile exists.
	buffer := append(encodeLocation(""), make([]byte, 2*untrackedStatSize)...)
	buffer = append(binary.BigEndian.AppendUint32(buffer, statusDirectoryFlags), make([]byte, 2*format.Size)...)
	buffer = appendVarint(append(buffer, IgnoreFileName+"\x00"...), directoryCount)
	buffer = append(buffer, encoder.directories...)
	buffer = appendBitmap(buffer, slices.Repeat([]bool{true}, directoryCount)) // valid
	buffer = appendBitmap(buffer, nil)                                         // check-only
	buffer = appendBitmap(buffer, encoder.hasIgnoreFile)
	buffer = append(buffer, make([]byte, directoryCount*untrackedStatSize)...)
	return append(append(buffer, encoder.ignoreFileIDs...), 0)
}

func (e *untrackedEncoder) addDirectory(directory *Directory, prefix []byte) {
	objectID, found := e.ignoreFiles[string(prefix)]
	e.hasIgnoreFile = append(e.hasIgnoreFile, found)
	e.ignoreFileIDs = append(e.ignoreFileIDs, objectID...)
	e.directories = appendVarint(appendVarint(e.directories, 0), len(directory.Children))
	e.directories = append(append(e.directories, directory.Name...), 0)
	children := slices.Clone(directory.Children)
	slices.SortFunc(children, func(a, b *Directory) int { return strings.Compare(a.Name, b.Name) })
	for _, child := range children {
		e.addDirectory(child, append(append(prefix, child.Name...), '/'))
	}
}
