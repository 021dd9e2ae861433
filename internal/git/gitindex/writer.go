package gitindex

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"io"
	"os"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	writeBufferSize = 1 << 20
	// minBlockEntryCount is the least size of a block, which is what one of git's threads loads.
	minBlockEntryCount = 8192
)

// Writer writes the index of a clean worktree, in version 2, which is the only one that every git library reads.
//
// Call Add and Copy, then WriteExtensions, which fixes the size, then SetStat, and last WriteChecksum.
type Writer struct {
	file   *os.File
	output *bufio.Writer
	format ObjectFormat
	// encoded is reused for each entry.
	encoded    []byte
	offset     int64
	entryCount int
	blocks     []block
}

type block struct{ offset, entryCount uint32 }

// Caches is what an index says about its worktree besides the entries.
type Caches struct {
	Root *Directory
	// IgnoreFileIDs maps a directory's path, with its final slash, to the ID by which git knows its .gitignore.
	IgnoreFileIDs map[string]string
	// Token is the fsmonitor token at which the worktree holds exactly the entries.
	Token string
}

// NewWriter returns a Writer into file, which must be empty and open for reading too.
func NewWriter(file *os.File, format ObjectFormat) *Writer {
	writer := &Writer{file: file, output: bufio.NewWriterSize(file, writeBufferSize), format: format}
	writer.write(make([]byte, headerSize))
	return writer
}

// write leaves errors to WriteExtensions: a bufio.Writer keeps its first one.
func (w *Writer) write(data []byte) {
	_, _ = w.output.Write(data)
	w.offset += int64(len(data))
}

// GetOffset returns the offset of the next entry.
func (w *Writer) GetOffset() uint32 { return uint32(w.offset) }

// Add appends an entry. Entries must come in the byte order of their paths.
func (w *Writer) Add(entry Entry) error {
	stat := entry.Stat.encode(entry.Mode)
	encoded := append(append(w.encoded[:0], stat[:]...), entry.ObjectID...)
	encoded = binary.BigEndian.AppendUint16(encoded, uint16(min(len(entry.Path), maxStoredPathLength)))
	encoded = append(encoded, entry.Path...)
	encoded = append(encoded, make([]byte, getPaddedSize(len(encoded))-len(encoded))...)
	w.encoded = encoded
	return w.addEncoded(entry.ObjectID, w.encoded)
}

// Copy appends the scanner's entry, which a Writer wrote, with its stored bytes.
func (w *Writer) Copy(entries *Scanner) error {
	if len(entries.Entry.Path) == 0 || entries.version != plainVersion {
		return cmp.Or(entries.Err(), ErrUnsupported)
	}
	return w.addEncoded(entries.Entry.ObjectID, entries.encoded)
}

func (w *Writer) addEncoded(objectID, encoded []byte) error {
	// A block's start depends on the content. An added file then moves no boundary.
	last := len(w.blocks) - 1
	if last < 0 || (objectID[0]|objectID[1] == 0 && w.blocks[last].entryCount >= minBlockEntryCount) {
		w.blocks = append(w.blocks, block{offset: uint32(w.offset)})
	}
	w.write(encoded)
	if w.offset > maxIndexSize {
		return errcode.LimitExceeded.Errorf("the commit has over %d files, which do not fit in a git index of 4 GiB",
			w.entryCount)
	}
	w.blocks[len(w.blocks)-1].entryCount++
	w.entryCount++
	return nil
}

// WriteExtensions ends the entries, and returns the size that the file will have.
func (w *Writer) WriteExtensions(caches Caches) (size int64, err error) {
	w.write(w.encodeExtensions(caches))
	if err := w.output.Flush(); err != nil {
		return 0, err
	}
	header := binary.BigEndian.AppendUint32([]byte(signature), plainVersion)
	_, err = w.file.WriteAt(binary.BigEndian.AppendUint32(header, uint32(w.entryCount)), 0)
	return w.offset + int64(w.format.Size), err
}

// SetStat replaces the stat data and mode of the entry at offset.
func (w *Writer) SetStat(offset uint32, stat Stat, mode uint32) error {
	encoded := stat.encode(mode)
	_, err := w.file.WriteAt(encoded[:], int64(offset))
	return err
}

// WriteChecksum completes the file.
func (w *Writer) WriteChecksum() error {
	checksum := w.format.NewHash()
	buffer := make([]byte, hashBufferSize)
	if _, err := io.CopyBuffer(checksum, io.NewSectionReader(w.file, 0, w.offset), buffer); err != nil {
		return err
	}
	_, err := w.file.WriteAt(checksum.Sum(nil), w.offset)
	return err
}

func (w *Writer) encodeExtensions(caches Caches) (encoded []byte) {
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
	add(cacheTreeExtension, appendCacheTree(nil, caches.Root))
	add(untrackedExtension, encodeUntrackedCache(caches.Root, caches.IgnoreFileIDs, w.format))
	add(monitorExtension, encodeMonitorState(caches.Token))
	return append(encoded, encodeEndOfEntries(w.offset, extensions, w.format)...)
}
