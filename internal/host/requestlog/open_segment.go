package requestlog

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// openSegment is the segment that takes new records. Its blocks are written in advance, so an append needs no free
// space, and its flush needs no journal commit. Log.mutex guards segment and offsets.
type openSegment struct {
	segment
	file    *os.File
	offsets map[key]int64
	// writtenEnd is segment.end for a flush, which does not hold Log.mutex.
	writtenEnd atomic.Int64

	// flushMutex makes concurrent callers share one flush, and guards the fields below. It comes after Log.mutex.
	flushMutex sync.Mutex
	flushedEnd int64
	// mayHaveDroppedWrites is set after a failed flush, since Linux then marks the pages clean without writing them.
	mayHaveDroppedWrites bool
}

func createSegment(path string, size int64) (*openSegment, error) {
	data := make([]byte, size)
	data[copy(data, segmentMagic)] = segmentVersion
	file, err := os.OpenFile(path+temporarySuffix, os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil, err
	}
	// One page at a time keeps the page cache from using large folios, which an append would dirty whole.
	for page := range slices.Chunk(data, os.Getpagesize()) {
		_, err = file.Write(page)
		if err != nil {
			break
		}
	}
	if err == nil {
		err = file.Sync()
	}
	if err == nil {
		err = errors.Join(os.Rename(file.Name(), path), fd.SyncDirectory(filepath.Dir(path)))
	}
	if err != nil {
		_ = os.Remove(file.Name()) // The next start removes it otherwise.
		return nil, errors.Join(err, file.Close())
	}
	return newOpenSegment(path, size, file), nil
}

func newOpenSegment(path string, size int64, file *os.File) *openSegment {
	return &openSegment{
		segment: segment{path: path, size: size, end: segmentHeaderBytes, unresolved: map[int64]struct{}{}},
		file:    file,
		offsets: map[key]int64{},
	}
}

// scanSegment reads every record. It skips a corrupt one, since a power loss can keep a later page and lose an earlier.
func scanSegment(path string) (*openSegment, error) {
	data, err := os.ReadFile(path)
	switch {
	case err != nil:
		return nil, err
	case len(data) < minSegmentBytes || len(data) > maxSegmentBytes || !bytes.HasPrefix(data, []byte(segmentMagic)):
		return nil, errcode.Corrupt.Errorf("%s is not a segment of a request log: move it away", path)
	case data[len(segmentMagic)] != segmentVersion:
		return nil,
			errcode.Unsupported.Errorf("%s has format version %d, and this release reads version %d: upgrade tine",
				path, data[len(segmentMagic)], segmentVersion)
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	s := newOpenSegment(path, int64(len(data)), file)
	for offset := segmentHeaderBytes; offset < len(data); {
		found, length := decodeEntry(data[offset:])
		if length > 0 {
			s.addRecord(&found, int64(offset), length)
		}
		offset += max(length, recordAlignment)
	}
	return s, nil
}

func (s *openSegment) addRecord(added *entry, offset int64, length int) {
	delete(s.unresolved, s.offsets[added.key])
	if added.state == stateRemoving || added.state == stateNote {
		s.unresolved[offset] = struct{}{}
	}
	s.offsets[added.key] = offset
	s.lastTime = max(s.lastTime, added.time)
	s.end = offset + int64(length)
	s.writtenEnd.Store(s.end)
}

func (s *openSegment) find(k key) (*entry, error) {
	offset, exists := s.offsets[k]
	if !exists {
		return nil, nil
	}
	return s.readEntry(offset)
}

// appendRecord writes record, which is the encoding of added and must fit.
func (s *openSegment) appendRecord(added *entry, record []byte) error {
	if _, err := s.file.WriteAt(record, s.end); err != nil {
		return err
	}
	s.addRecord(added, s.end, len(record))
	return nil
}

// flush returns once the records before end are durable.
func (s *openSegment) flush(end int64) error {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	if s.flushedEnd >= end {
		return nil
	}
	end = s.writtenEnd.Load()
	if s.mayHaveDroppedWrites {
		data, err := s.readRange(s.flushedEnd, end-s.flushedEnd)
		if err == nil {
			_, err = s.file.WriteAt(data, s.flushedEnd)
		}
		if err != nil {
			return err
		}
	}
	err := unix.Fdatasync(int(s.file.Fd()))
	s.mayHaveDroppedWrites = err != nil
	if err == nil {
		s.flushedEnd = end
	}
	return os.NewSyscallError("fdatasync", err)
}

// seal flushes and closes the segment. After an error it is still open.
func (s *openSegment) seal() (*segment, error) {
	if err := s.flush(s.writtenEnd.Load()); err != nil {
		return nil, err
	}
	_ = s.file.Close() // It is flushed.
	sealed := s.segment
	sealed.index = make([]uint64, 0, len(s.offsets))
	for k, offset := range s.offsets {
		sealed.index = append(sealed.index, getKeyPrefix(k)|uint64(offset))
	}
	slices.Sort(sealed.index)
	_ = sealed.saveIndex() // Without it, the next start scans the segment.
	return &sealed, nil
}
