package gitindex

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"io"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	writeBufferSize = 1 << 20
	// minBlockEntryCount is the least size of a block, which is what one of git's threads loads.
	minBlockEntryCount = 8192
)

// Writer writes the index of a clean worktree.
//
// Entries have no stat data, since inode numbers and ctimes differ in every mount. git trusts such an entry until the
// fsmonitor hook names its path or fails, and then compares the file's content, so it can never be wrongly clean.
type Writer struct {
	file   *os.File
	output *bufio.Writer
	format ObjectFormat
	// encoded is reused for each entry.
	encoded      []byte
	previousPath []byte
	offset       int64
	entryCount   int
	blocks       []block
	// ignoreFiles maps a directory's path, with its final slash, to the object ID of its .gitignore.
	ignoreFiles map[string]string
}

type block struct{ offset, entryCount uint32 }

// NewWriter returns a Writer into file, which must be empty and open for reading too.
func NewWriter(file *os.File, format ObjectFormat) *Writer {
	writer := &Writer{file: file, output: bufio.NewWriterSize(file, writeBufferSize), format: format, ignoreFiles: map[string]string{}}
	writer.write(make([]byte, headerSize))
	return writer
}

// write leaves errors to Finish: a bufio.Writer keeps its first one.
func (w *Writer) write(data []byte) {
	_, _ = w.output.Write(data)
	w.offset += int64(len(data))
}

// Add appends an entry. Entries must come in the byte order of their paths.
func (w *Writer) Add(entry Entry) error {
	sharedLength := 0
	if w.isBlockStart(entry) {
		w.blocks = append(w.blocks, block{offset: uint32(w.offset)})
	} else {
		sharedLength = getSharedLength(w.previousPath, entry.Path)
	}
	var stat [statSize]byte
	binary.BigEndian.PutUint32(stat[modeOffset:], entry.Mode)
	encoded := append(append(w.encoded[:0], stat[:]...), entry.ObjectID...)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(min(len(entry.Path), maxStoredPathLength)))
	encoded = appendVarint(encoded, len(w.previousPath)-sharedLength)
	w.encoded = append(append(encoded, entry.Path[sharedLength:]...), 0)
	return w.addEncoded(entry, w.encoded, sharedLength)
}

// Copy appends the next count entries of an index that a Writer wrote. It keeps the bytes of those that follow
// the same path as before, and neither start a block nor did.
func (w *Writer) Copy(entries *Scanner, count int) (err error) {
	for index := 0; index < count && err == nil; index++ {
		switch {
		case len(entries.Entry.Path) == 0:
			return cmp.Or(entries.Err(), ErrUnsupported)
		case index == 0 || entries.sharedLength == 0 || w.isBlockStart(entries.Entry):
			err = w.Add(entries.Entry)
		default:
			err = w.addEncoded(entries.Entry, entries.encoded, entries.sharedLength)
		}
		entries.Scan()
	}
	return err
}

// isBlockStart depends on the content. An added file then moves no boundary, and changes no distant chunk.
func (w *Writer) isBlockStart(entry Entry) bool {
	return len(w.blocks) == 0 || (entry.ObjectID[0]|entry.ObjectID[1] == 0 && w.blocks[len(w.blocks)-1].entryCount >= minBlockEntryCount)
}

func (w *Writer) addEncoded(entry Entry, encoded []byte, sharedLength int) error {
	if w.write(encoded); w.offset > maxIndexSize {
		return errcode.LimitExceeded.Errorf("the commit has over %d files, which do not fit in a git index of 4 GiB", w.entryCount)
	}
	w.previousPath = append(w.previousPath[:sharedLength], entry.Path[sharedLength:]...)
	w.blocks[len(w.blocks)-1].entryCount++
	w.entryCount++

	directory, isIgnoreFile := bytes.CutSuffix(entry.Path, []byte(ignoreFileName))
	if isIgnoreFile && (entry.Mode == ModeFile || entry.Mode == ModeExecutable) {
		w.ignoreFiles[string(directory)] = string(entry.ObjectID)
	}
	return nil
}

func getSharedLength(a, b []byte) int {
	length, limit := 0, min(len(a), len(b))
	for length+8 <= limit && binary.LittleEndian.Uint64(a[length:]) == binary.LittleEndian.Uint64(b[length:]) {
		length += 8
	}
	for length < limit && a[length] == b[length] {
		length++
	}
	return length
}

// Finish completes the file. root describes the entries, and token is the fsmonitor token at which
// the worktree holds exactly those.
func (w *Writer) Finish(root *Directory, token string) error {
	entriesEnd := w.offset
	if err := w.output.Flush(); err != nil {
		return err
	}
	if _, err := w.file.WriteAt(binary.BigEndian.AppendUint32([]byte(signature), uint32(w.entryCount)), 0); err != nil {
		return err
	}
	checksum := w.format.NewHash()
	var hashing errgroup.Group
	hashing.Go(func() error {
		_, err := io.Copy(checksum, io.NewSectionReader(w.file, 0, entriesEnd))
		return err
	})
	trailer := w.encodeExtensions(root, token)
	if err := hashing.Wait(); err != nil {
		return err
	}
	checksum.Write(trailer)
	_, err := w.file.Write(checksum.Sum(trailer))
	return err
}

func (w *Writer) encodeExtensions(root *Directory, token string) (encoded []byte) {
	var extensions []extension
	add := func(name string, data []byte) {
		extensions = append(extensions, extension{name: name, size: int64(len(data))})
		encoded = append(appendExtensionHeader(encoded, name, int64(len(data))), data...)
	}
	if len(w.blocks) > 1 {
		table := binary.BigEndian.AppendUint32(nil, 1)
		for _, block := range w.blocks {
			table = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(table, block.offset), block.entryCount)
		}
		add(offsetTableExtension, table)
	}
	add(cacheTreeExtension, appendCacheTree(nil, root))
	add(untrackedExtension, encodeUntrackedCache(root, w.ignoreFiles, w.format))
	add(monitorExtension, encodeMonitorState(token))
	return append(encoded, encodeEndOfEntries(w.offset, extensions, w.format)...)
}
