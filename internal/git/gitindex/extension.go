package gitindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

const (
	offsetTableExtension  = "IEOT"
	cacheTreeExtension    = "TREE"
	untrackedExtension    = "UNTR"
	monitorExtension      = "FSMN"
	splitIndexExtension   = "link"
	endOfEntriesExtension = "EOIE"

	maxExtensionCount   = 32
	monitorStateVersion = "\x00\x00\x00\x02"
	// MaxTokenLength bounds an fsmonitor token, which lists the mount points in a worktree.
	MaxTokenLength = 24 << 10
)

// extension locates an extension's data, which follows its header.
type extension struct {
	name         string
	offset, size int64
}

// File gives access to the entries and extensions of an index.
type File struct {
	Format           ObjectFormat
	content          io.ReaderAt
	size, entriesEnd int64
	// extensions leaves out the last one if hasEndOfEntries is set.
	extensions      []extension
	hasEndOfEntries bool
}

// Open lists the extensions of an index. It reads the entries only if git wrote the index without
// index.recordEndOfIndexEntries, or a library wrote it.
func Open(content io.ReaderAt, size int64) (*File, error) {
	for _, locate := range []func(*File) error{(*File).locateFromEnd, (*File).locateByScanning} {
		for _, format := range ObjectFormats {
			if size < int64(headerSize+format.Size) || size > maxIndexSize {
				continue
			}
			file := &File{Format: format, content: content, size: size}
			if err := locate(file); err == nil {
				return file, nil
			} else if !errors.Is(err, ErrUnsupported) || errors.Is(err, errPathsTooLong) {
				return nil, err
			}
		}
	}
	return nil, ErrUnsupported
}

// GetSize returns the size of the file.
func (f *File) GetSize() int64 { return f.size }

// locateFromEnd finds the extensions through the last one.
func (f *File) locateFromEnd() error {
	trailer := make([]byte, extensionHeaderSize+4+f.Format.Size)
	end := f.size - int64(f.Format.Size+len(trailer))
	if end < headerSize {
		return ErrUnsupported
	}
	if _, err := f.content.ReadAt(trailer, end); err != nil {
		return err
	}
	if !bytes.HasPrefix(trailer, []byte(endOfEntriesExtension)) {
		return ErrUnsupported
	}
	f.entriesEnd = int64(binary.BigEndian.Uint32(trailer[extensionHeaderSize:]))
	f.hasEndOfEntries = true
	if err := f.listExtensions(end); err != nil {
		return err
	}
	if !bytes.Equal(trailer, encodeEndOfEntries(f.entriesEnd, f.extensions, f.Format)) {
		return ErrUnsupported
	}
	return nil
}

// locateByScanning finds the extensions after the last entry.
func (f *File) locateByScanning() error {
	end := f.size - int64(f.Format.Size)
	f.entriesEnd = end
	entries := f.NewScanner()
	for entries.Scan() { // Only the position after the last entry matters.
	}
	if err := entries.Err(); err != nil {
		return err
	}
	f.entriesEnd = entries.end
	return f.listExtensions(end)
}

// listExtensions fails unless extensions fill the space from the entries to end.
func (f *File) listExtensions(end int64) error {
	offset := f.entriesEnd
	for offset+extensionHeaderSize <= end && len(f.extensions) < maxExtensionCount {
		var header [extensionHeaderSize]byte
		if _, err := f.content.ReadAt(header[:], offset); err != nil {
			return err
		}
		next := extension{string(header[:4]), offset + extensionHeaderSize, int64(binary.BigEndian.Uint32(header[4:]))}
		f.extensions = append(f.extensions, next)
		offset = next.offset + next.size
	}
	if offset != end {
		return ErrUnsupported
	}
	return nil
}

func (f *File) hasExtension(name string) bool {
	_, err := f.findExtension(name)
	return err == nil
}

func (f *File) findExtension(name string) (extension, error) {
	for _, candidate := range f.extensions {
		if candidate.name == name {
			return candidate, nil
		}
	}
	return extension{}, ErrUnsupported
}

// readPrefix returns at most limit bytes from the start of an extension.
func (f *File) readPrefix(name string, limit int64) ([]byte, error) {
	found, err := f.findExtension(name)
	if err != nil {
		return nil, err
	}
	data := make([]byte, min(found.size, limit))
	_, err = f.content.ReadAt(data, found.offset)
	return data, err
}

// ReadToken returns the token that git will pass to the fsmonitor hook when it next loads the index.
func (f *File) ReadToken() (string, error) {
	data, err := f.readPrefix(monitorExtension, int64(len(monitorStateVersion))+MaxTokenLength+1)
	if err != nil {
		return "", err
	}
	data, hasVersion := bytes.CutPrefix(data, []byte(monitorStateVersion))
	token, _, isTerminated := bytes.Cut(data, []byte{0})
	if !hasVersion || !isTerminated {
		return "", ErrUnsupported
	}
	return string(token), nil
}

// ReadDirtyEntries returns a function that reports whether git distrusts the entry at a position, counted from 0,
// whatever the fsmonitor hook says.
func (f *File) ReadDirtyEntries() (isDirty func(position int) bool, err error) {
	data, err := f.readPrefix(monitorExtension, 16*maxBitmapWordCount)
	if err != nil {
		return nil, err
	}
	_, data, _ = bytes.Cut(data[min(len(data), len(monitorStateVersion)):], []byte{0})
	const sizeFieldLength = 4
	words, err := parseBitmap(data[min(len(data), sizeFieldLength):])
	return func(position int) bool { return hasBit(words, position) }, err
}

// encodeMonitorState says that no entry was dirty at token.
func encodeMonitorState(token string) []byte {
	dirtyEntries := appendBitmap(nil, nil)
	buffer := binary.BigEndian.AppendUint32([]byte(monitorStateVersion+token+"\x00"), uint32(len(dirtyEntries)))
	return append(buffer, dirtyEntries...)
}

func appendExtensionHeader(buffer []byte, name string, size int64) []byte {
	return binary.BigEndian.AppendUint32(append(buffer, name...), uint32(size))
}

// encodeEndOfEntries returns the last extension, with its header. It lets a reader find the others from the file's end.
func encodeEndOfEntries(entriesEnd int64, extensions []extension, format ObjectFormat) []byte {
	headers := format.NewHash()
	for _, listed := range extensions {
		headers.Write(appendExtensionHeader(nil, listed.name, listed.size))
	}
	buffer := appendExtensionHeader(nil, endOfEntriesExtension, int64(4+format.Size))
	return headers.Sum(binary.BigEndian.AppendUint32(buffer, uint32(entriesEnd)))
}
