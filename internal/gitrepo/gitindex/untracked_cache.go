package gitindex

import (
	"encoding/binary"
	"slices"
	"strings"
)

const (
	ignoreFileName = ".gitignore"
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
	buffer = appendVarint(append(buffer, ignoreFileName+"\x00"...), directoryCount)
	buffer = append(buffer, encoder.directories...)
	buffer = appendBitmap(buffer, slices.Repeat([]bool{true}, directoryCount)) // valid
	buffer = appendBitmap(buffer, nil)                                         // check-only
	buffer = appendBitmap(buffer, encoder.hasIgnoreFile)
	buffer = append(buffer, make([]byte, directoryCount*untrackedStatSize)...)
	return append(append(buffer, encoder.ignoreFileIDs...), 0)
}

func (e *untrackedEncoder) addDirectory(directory *Directory, prefix []byte) {
	objectID, found := e.ignoreFiles[string(prefix)]
	e.hasIgnoreFile, e.ignoreFileIDs = append(e.hasIgnoreFile, found), append(e.ignoreFileIDs, objectID...)
	e.directories = appendVarint(appendVarint(e.directories, 0), len(directory.Children))
	e.directories = append(append(e.directories, directory.Name...), 0)
	children := slices.Clone(directory.Children)
	slices.SortFunc(children, func(a, b *Directory) int { return strings.Compare(a.Name, b.Name) })
	for _, child := range children {
		e.addDirectory(child, append(append(prefix, child.Name...), '/'))
	}
}

// appendBitmap appends an EWAH bitmap made of one marker word and literal words.
func appendBitmap(buffer []byte, bits []bool) []byte {
	const literalCountShift = 33
	words := make([]uint64, 1+(len(bits)+63)/64)
	words[0] = uint64(len(words)-1) << literalCountShift
	for index, isSet := range bits {
		if isSet {
			words[1+index/64] |= 1 << (index % 64)
		}
	}
	buffer = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(buffer, uint32(len(bits))), uint32(len(words)))
	for _, word := range words {
		buffer = binary.BigEndian.AppendUint64(buffer, word)
	}
	return binary.BigEndian.AppendUint32(buffer, 0) // the position of the last marker word
}
