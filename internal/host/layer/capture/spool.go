package capture

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/watch"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	maxMemoryBytes  = 8 << 20
	spoolAlignment  = 4096
	copyBufferBytes = 1 << 20
	// maxSpoolFileBytes is the apparent size beyond which a spool file takes no further copy. ext4 allows 16 TiB.
	maxSpoolFileBytes = 2 << 40
)

var copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}

// spool holds one copy of each file: small ones in memory, the others in ranges of unlinked sparse files.
// While the disk is full, those are in memory too, as far as budget allows, and compressed if they exceed it or
// have holes.
type spool struct {
	directory string
	budget    *semaphore.Weighted

	mutex       sync.Mutex
	copies      map[watch.Inode]*spooledCopy
	memoryBytes int64
	// Only the last of files takes new ranges, and fileBytes is its size.
	files     []*os.File
	fileBytes int64
}

type spooledCopy struct {
	version signature
	open    func() (snapshot.Content, error)
	// budgetBytes is what the copy holds of the spool's budget.
	budgetBytes int64
}

func (s *spool) findCopy(version signature) func() (snapshot.Content, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if found := s.copies[version.inode]; found != nil && found.version == version {
		return found.open
	}
	return nil
}

// setCopy replaces the copy of inode by added, which may be nil.
func (s *spool) setCopy(inode watch.Inode, added *spooledCopy) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if removed := s.copies[inode]; removed != nil {
		s.budget.Release(removed.budgetBytes)
	}
	s.copies[inode] = added
}

func (s *spool) removeCopy(version signature) { s.setCopy(version.inode, nil) }

// addCopy reads and closes source, and keeps the copy if source did not change.
func (s *spool) addCopy(ctx context.Context, version signature, source sparseContent) (err error) {
	s.removeCopy(version)
	added := &spooledCopy{version: version}
	added.open, err = s.copyContent(ctx, source, version.size)
	if errors.Is(err, unix.ENOSPC) && !hasHole(source, version.size) && s.budget.TryAcquire(version.size) {
		added.budgetBytes = version.size
		added.open, err = copyToMemory(source, version.size)
	} else if errors.Is(err, unix.ENOSPC) {
		err = s.copyCompressed(ctx, source, added)
	}
	// ErrChanged also explains a short read.
	if err := cmp.Or(source.Close(), err); err != nil {
		s.budget.Release(added.budgetBytes)
		return err
	}
	s.setCopy(version.inode, added)
	return nil
}

func hasHole(source sparseContent, size int64) bool {
	firstHole, err := source.findHole(0)
	return err != nil || firstHole < size
}

func copyToMemory(source sparseContent, size int64) (func() (snapshot.Content, error), error) {
	data := make([]byte, size)
	_, err := source.ReadAt(data, 0)
	return snapshot.OpenBytes(data), err
}

func (s *spool) copyContent(
	ctx context.Context, source sparseContent, size int64,
) (func() (snapshot.Content, error), error) {
	file, target, err := s.allocateRange(size)
	if err != nil {
		return nil, fmt.Errorf("allocate a spool of %d bytes in %s: %w", size, s.directory, err)
	}
	if target == nil {
		return copyToMemory(source, size)
	}
	buffer := copyBuffers.Get().(*[copyBufferBytes]byte)
	defer copyBuffers.Put(buffer)
	for offset := int64(0); offset < size; {
		start, startErr := source.FindData(offset)
		end, endErr := source.findHole(start)
		if err := errors.Join(startErr, endErr, ctx.Err()); err != nil {
			return nil, err
		}
		offset = min(end, start+copyBufferBytes)
		section := io.NewSectionReader(source, start, offset-start)
		if _, err := io.CopyBuffer(io.NewOffsetWriter(file, target.start+start), section, buffer[:]); err != nil {
			return nil, fmt.Errorf("write the spool in %s: %w", s.directory, err)
		}
	}
	return func() (snapshot.Content, error) { return target, nil }, nil
}

// allocateRange returns a spool file and an empty range of it, or nil if the copy fits within maxMemoryBytes.
func (s *spool) allocateRange(size int64) (*os.File, *fileContent, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.memoryBytes+size <= maxMemoryBytes {
		s.memoryBytes += size
		return nil, nil, nil
	}
	if len(s.files) == 0 || s.fileBytes+size > maxSpoolFileBytes {
		added, err := os.OpenFile(s.directory, os.O_RDWR|unix.O_TMPFILE, 0o600)
		if err != nil {
			return nil, nil, err
		}
		s.files = append(s.files, added)
		s.fileBytes = 0
	}
	file := s.files[len(s.files)-1]
	allocated := &fileContent{
		descriptor: int(file.Fd()),
		start:      s.fileBytes,
		size:       size,
		close:      func() error { return nil },
	}
	s.fileBytes += (size + spoolAlignment - 1) / spoolAlignment * spoolAlignment
	return file, allocated, file.Truncate(s.fileBytes)
}

func (s *spool) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, file := range s.files {
		_ = file.Close() // The data is no longer needed.
	}
	s.files = nil
	for _, removed := range s.copies {
		if removed != nil {
			s.budget.Release(removed.budgetBytes)
		}
	}
	s.copies = nil
}
