package gitindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
)

const (
	// maxEntrySize exceeds the entry of the longest path that a snapshot can hold.
	maxEntrySize   = 1 << 20
	scanBufferSize = 4 * maxEntrySize
)

// Scanner iterates over the entries of an index. The zero value has none.
type Scanner struct {
	// Entry is valid until the next call of Scan.
	Entry Entry
	// input is nil once all of it is buffered. data is the part of buffer that is not parsed yet.
	input        io.Reader
	buffer, data []byte
	// encoded is Entry as it is stored. sharedLength is how much of its path that takes from the previous entry.
	encoded        []byte
	sharedLength   int
	hashSize       int
	remainingCount uint32
	err            error
}

// NewScanner returns a Scanner that is positioned before the first entry.
func (f *File) NewScanner() *Scanner {
	s := &Scanner{input: newReadAhead(f.content, f.entriesEnd), hashSize: f.Format.Size}
	s.buffer = make([]byte, min(f.entriesEnd+1, scanBufferSize))
	if _, err := f.findExtension(splitIndexExtension); err == nil {
		s.err = ErrUnsupported // Most of its entries are in another file.
	} else if s.fillBuffer(); len(s.data) >= headerSize && bytes.HasPrefix(s.data, []byte(signature)) {
		s.remainingCount, s.data = binary.BigEndian.Uint32(s.data[len(signature):]), s.data[headerSize:]
	} else if s.err == nil {
		s.err = ErrUnsupported
	}
	return s
}

func (s *Scanner) fillBuffer() {
	if s.input == nil || len(s.data) >= maxEntrySize {
		return
	}
	keptLength := copy(s.buffer, s.data)
	readLength, err := io.ReadFull(s.input, s.buffer[keptLength:])
	s.data = s.buffer[:keptLength+readLength]
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		s.input, err = nil, nil
	}
	s.err = err
}

// Scan moves to the next entry. It returns false at the end or after an error, and Entry is then empty.
func (s *Scanner) Scan() bool {
	if s.err == nil {
		s.fillBuffer()
	}
	if s.remainingCount > 0 && s.err == nil {
		s.remainingCount--
		if s.err = s.parseEntry(); s.err == nil {
			return true
		}
	}
	s.Entry = Entry{}
	return false
}

// Err returns the error that ended the iteration, if any.
func (s *Scanner) Err() error { return s.err }

func (s *Scanner) parseEntry() error {
	flagsOffset := statSize + s.hashSize
	if len(s.data) < flagsOffset+4 {
		return ErrUnsupported
	}
	rest := s.data[flagsOffset+2:]
	if binary.BigEndian.Uint16(s.data[flagsOffset:])&extendedFlag != 0 {
		rest = rest[2:]
	}
	removedLength, varintLength := parseVarint(rest)
	suffix, rest, found := bytes.Cut(rest[varintLength:], []byte{0})
	if varintLength == 0 || !found || removedLength > len(s.Entry.Path) || len(s.Entry.Path) > maxEntrySize {
		return ErrUnsupported
	}
	s.encoded, s.sharedLength = s.data[:len(s.data)-len(rest)], len(s.Entry.Path)-removedLength
	s.Entry.Path = append(s.Entry.Path[:s.sharedLength], suffix...)
	s.Entry.Mode = binary.BigEndian.Uint32(s.data[modeOffset:])
	s.Entry.ObjectID = s.data[statSize:flagsOffset]
	s.data = rest
	return nil
}
