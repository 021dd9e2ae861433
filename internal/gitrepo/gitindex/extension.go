package gitindex

import (
	"bytes"
	"encoding/binary"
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
	// MaxTokenLength bounds an fsmonitor token.
	MaxTokenLength = 256
)

// extension locates an extension's data, which follows its header.
type extension struct {
	name         string
	offset, size int64
}

// File gives access to the extensions of an index without reading its entries.
type File struct {
	Format     ObjectFormat
	content    io.ReaderAt
	entriesEnd int64
	extensions []extension
}

// Open lists the extensions of an index, which git must have written with index.recordEndOfIndexEntries.
func Open(content io.ReaderAt, size int64) (*File, error) {
	for _, format := range ObjectFormats {
		trailer := make([]byte, extensionHeaderSize+4+format.Size)
		end := size - int64(format.Size+len(trailer))
		if end < headerSize || size > maxIndexSize {
			continue
		}
		if _, err := content.ReadAt(trailer, end); err != nil {
			return nil, err
		}
		if !bytes.HasPrefix(trailer, []byte(endOfEntriesExtension)) {
			continue
		}
		file := &File{Format: format, content: content, entriesEnd: int64(binary.BigEndian.Uint32(trailer[extensionHeaderSize:]))}
		offset := file.entriesEnd
		for offset < end && len(file.extensions) < maxExtensionCount {
			var header [extensionHeaderSize]byte
			if _, err := content.ReadAt(header[:], offset); err != nil {
				return nil, err
			}
			next := extension{string(header[:4]), offset + extensionHeaderSize, int64(binary.BigEndian.Uint32(header[4:]))}
			file.extensions, offset = append(file.extensions, next), next.offset+next.size
		}
		if offset == end && bytes.Equal(trailer, encodeEndOfEntries(file.entriesEnd, file.extensions, format)) {
			return file, nil
		}
	}
	return nil, ErrUnsupported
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
