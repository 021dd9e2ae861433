package gitindex

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// maxEntrySize exceeds the entry of the longest path that a snapshot can hold.
	maxEntrySize   = 1 << 20
	scanBufferSize = 4 * maxEntrySize
	// Paths share their prefixes, so a small file can stand for terabytes. Their total is at most pathAllowance, and
	// maxPathExpansion times the bytes that they are stored in.
	pathAllowance    = 128 << 20
	maxPathExpansion = 10
)

// errPathsTooLong is an ErrUnsupported too, so that a caller with a fallback takes that.
var errPathsTooLong = errcode.LimitExceeded.Errorf("%w: its paths expand to more than %d bytes and %d times its size",
	ErrUnsupported, pathAllowance, maxPathExpansion)

// Scanner iterates over the entries of an index. The zero value has none.
type Scanner struct {
	// Entry is valid until the next call of Scan.
	Entry Entry
	// input is nil once all of it is buffered. data is the part of buffer that is not parsed yet.
	input        io.Reader
	buffer, data []byte
	// encoded is Entry as it is stored, and end the offset in the file that follows it.
	encoded        []byte
	end            int64
	version        uint32
	hashSize       int
	remainingCount uint32
	pathBytes      int64
	err            error
}

// NewScanner returns a Scanner that is positioned before the first entry.
func (f *File) NewScanner() *Scanner {
	if f.hasExtension(splitIndexExtension) {
		return &Scanner{err: ErrUnsupported} // Most of its entries are in another file.
	}
	s := &Scanner{input: newReadAhead(f.content, f.entriesEnd), hashSize: f.Format.Size, end: headerSize}
	s.buffer = make([]byte, min(f.entriesEnd+1, scanBufferSize))
	s.fillBuffer()
	if s.err == nil {
		s.err = s.parseHeader()
	}
	return s
}

func (s *Scanner) parseHeader() error {
	if len(s.data) < headerSize || !bytes.HasPrefix(s.data, []byte(signature)) {
		return ErrUnsupported
	}
	s.version = binary.BigEndian.Uint32(s.data[len(signature):])
	s.remainingCount = binary.BigEndian.Uint32(s.data[len(signature)+4:])
	s.data = s.data[headerSize:]
	if s.version < plainVersion || s.version > compressedVersion {
		return ErrUnsupported
	}
	return nil
}

func (s *Scanner) fillBuffer() {
	if s.input == nil || len(s.data) >= maxEntrySize {
		return
	}
	keptLength := copy(s.buffer, s.data)
	readLength, err := io.ReadFull(s.input, s.buffer[keptLength:])
	s.data = s.buffer[:keptLength+readLength]
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		s.input = nil
	} else {
		s.err = err
	}
}

// Scan moves to the next entry. It returns false at the end or after an error, and Entry is then empty.
func (s *Scanner) Scan() bool {
	if s.err == nil {
		s.fillBuffer()
	}
	if s.remainingCount > 0 && s.err == nil {
		s.remainingCount--
		s.err = s.parseEntry()
		if s.err == nil {
			return true
		}
	}
	s.Entry = Entry{}
	return false
}

// Err returns the error that ended the iteration, if any.
func (s *Scanner) Err() error { return s.err }

// IsUnchecked reports whether Entry has a flag that keeps git from looking at its file.
func (s *Scanner) IsUnchecked() bool {
	flags := binary.BigEndian.Uint16(s.encoded[statSize+s.hashSize:])
	return flags&assumeUnchangedFlag != 0 ||
		flags&extendedFlag != 0 && binary.BigEndian.Uint16(s.encoded[statSize+s.hashSize+2:])&skipWorktreeFlag != 0
}

func (s *Scanner) parseEntry() error {
	flagsOffset := statSize + s.hashSize
	if len(s.data) < flagsOffset+4 {
		return ErrUnsupported
	}
	flags := binary.BigEndian.Uint16(s.data[flagsOffset:])
	pathOffset := flagsOffset + 2
	if flags&extendedFlag != 0 {
		pathOffset += 2
	}
	parsePath := s.parsePaddedPath
	if s.version == compressedVersion {
		parsePath = s.parseCompressedPath
	}
	size := parsePath(pathOffset)
	if size == 0 || size > len(s.data) ||
		min(len(s.Entry.Path), maxStoredPathLength) != int(flags&maxStoredPathLength) {
		return ErrUnsupported
	}
	s.Entry.Stat, s.Entry.Mode = parseStat(s.data)
	s.Entry.ObjectID = s.data[statSize:flagsOffset]
	s.encoded = s.data[:size]
	s.data = s.data[size:]
	s.end += int64(size)
	if s.pathBytes += int64(len(s.Entry.Path)); s.pathBytes > pathAllowance+maxPathExpansion*s.end {
		return errPathsTooLong
	}
	return nil
}

// parsePaddedPath sets Entry.Path, and returns the entry's size, or 0 if it is malformed.
func (s *Scanner) parsePaddedPath(pathOffset int) int {
	path, _, found := bytes.Cut(s.data[pathOffset:], []byte{0})
	if !found {
		return 0
	}
	s.Entry.Path = path
	return getPaddedSize(pathOffset + len(path))
}

// parseCompressedPath is parsePaddedPath for an entry that shares a prefix with the previous one.
func (s *Scanner) parseCompressedPath(pathOffset int) int {
	removedLength, varintLength := parseVarint(s.data[pathOffset:])
	suffix, _, found := bytes.Cut(s.data[pathOffset+varintLength:], []byte{0})
	if varintLength == 0 || !found || removedLength > len(s.Entry.Path) || len(s.Entry.Path) > maxEntrySize {
		return 0
	}
	s.Entry.Path = append(s.Entry.Path[:len(s.Entry.Path)-removedLength], suffix...)
	return pathOffset + varintLength + len(suffix) + 1
}
