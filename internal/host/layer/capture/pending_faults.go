package capture

import (
	"context"
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/locktable"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// excludePendingFaults returns snapshot.ErrChanged, and asks for a freeze, if page faults may be in progress on files.
//
// ext4 sets the ctime at the start of a write fault. If the fault then stalls until after protectOpenFile, its page
// takes stores under the same signature. With one such page, two equal reads are still the state of an instant. With
// two, a job that changes values and changes them back can make them a state that never existed. Only a freeze waits
// for faults. It stalls the whole volume, so the capture first tries two proofs that no fault is pending:
//
//   - A fault holds a reference to its page, so it cannot be pending on a page that the kernel evicts.
//   - A fault needs a shared, writable mapping, which /proc shows. That search is slower.
func (c *Capture) excludePendingFaults(files []changedFile) error {
	// A lookup in the overlay could wait for the pause's own locks.
	if c.mayHaveTwoFaults(files) && c.searchAccess == nil && !c.isPaused {
		c.inspectFiles(files)
	}
	if c.mayHaveTwoFaults(files) {
		c.needsFreeze = true
		return snapshot.ErrChanged
	}
	return nil
}

func (c *Capture) mayHaveTwoFaults(files []changedFile) bool {
	var pageCount int
	for _, file := range files {
		if known := c.openFiles[file.node.inode]; !c.hasNoFault(file.node.signature, known) {
			pageCount += known.heldPageCount
		}
	}
	return pageCount >= 2
}

// hasNoFault reports whether a freeze, or a search that found no mapping, came after the ctime of version was set.
func (c *Capture) hasNoFault(version signature, known *openFile) bool {
	if c.isFrozen || c.previous.wasFrozen(version) || known.wasFrozenAt(version) {
		return true
	}
	return known.inspected == version && known.access.isUnmapped()
}

// countHeldPages sets known.heldPageCount.
func (c *Capture) countHeldPages(_ context.Context, file changedFile, known *openFile) error {
	pageBytes := int64(os.Getpagesize())
	known.heldPageCount = int((file.node.size + pageBytes - 1) / pageBytes)
	switch {
	case c.tracker.isLockTable(file):
		known.heldPageCount = 0 // No later mount uses its bytes, so they need not be those of an instant.
		return nil
	case file.node.size == 0, known.access == MappedAccess, c.hasNoFault(file.node.signature, known):
		return nil
	case c.needsPauseToRead(file.node.signature, known):
		return snapshot.ErrChanged
	}
	content, err := c.tracker.openUnchecked(file)
	if err != nil {
		return err
	}
	defer fd.Close(content.descriptor)
	if err := c.tracker.checkSignature(content.descriptor, file); err != nil {
		return err
	}
	if _, err := content.FindData(0); err != nil { // SEEK_DATA waits for a buffered write.
		return err
	}
	if known.heldPageCount, err = evictPages(content.descriptor, known.heldPageCount); err != nil {
		return err
	}
	return c.tracker.checkSignature(content.descriptor, file)
}

func (t *Tracker) isLockTable(file changedFile) bool {
	if !locktable.MatchesPath("/" + file.path) {
		return false
	}
	content, err := t.openUnchecked(file)
	if err != nil {
		return false
	}
	defer fd.Close(content.descriptor)
	return locktable.MatchesFile(content.descriptor)
}

// evictPages drops the first pageCount pages of a file from the page cache, and returns how many of them stay.
func evictPages(file, pageCount int) (residentCount int, err error) {
	err = errors.Join(
		unix.SyncFileRange(file, 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT),
		unix.Fadvise(file, 0, 0, unix.FADV_DONTNEED),
	)
	if err != nil {
		return 0, err
	}
	mapping, err := unix.Mmap(file, 0, pageCount*os.Getpagesize(), unix.PROT_NONE, unix.MAP_SHARED)
	if err != nil {
		return 0, os.NewSyscallError("mmap", err)
	}
	defer unix.Munmap(mapping) //nolint:errcheck // It fails only for an invalid range.
	states := make([]byte, pageCount)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&mapping[0])), uintptr(len(mapping)), uintptr(unsafe.Pointer(&states[0])))
	if errno != 0 {
		return 0, os.NewSyscallError("mincore", errno)
	}
	for _, state := range states {
		residentCount += int(state & 1)
	}
	return residentCount, nil
}
