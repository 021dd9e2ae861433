package devclustertest

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// hostSlotCount bounds the hosts of all tests on the machine. Root has 128 fanotify groups by default. A host keeps
	// one, another once it has mounted a git import, and takes others briefly. That leaves 24 for those brief uses, and
	// for tests that reserve nothing.
	hostSlotCount = (128 - 24) / 2
	// hostSlotPath does not follow TMPDIR, because the limit is the machine's.
	hostSlotPath     = "/tmp/tine-test-hosts.lock"
	slotPollInterval = 20 * time.Millisecond
)

// ReserveHosts waits until hostCount more hosts can run without using up root's fanotify groups. A host that lacks one
// is correct but slower, which fails the tests that count its work. Close the result once the hosts have stopped.
// The kernel releases the reservation of a process that dies.
func ReserveHosts(hostCount int) (*os.File, error) {
	return reserveSlots(hostSlotPath, min(hostCount, hostSlotCount), hostSlotCount)
}

// reserveSlots locks count of the bytes 1 to capacity of the file at path. Byte 0 is locked meanwhile, so that no two
// callers each hold a part of what they need.
func reserveSlots(path string, count, capacity int) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	setLock := func(command int, kind int16, offset int) error {
		return unix.FcntlFlock(file.Fd(), command, &unix.Flock_t{Type: kind, Start: int64(offset), Len: 1})
	}
	err = fd.Retry(func() error { return setLock(unix.F_OFD_SETLKW, unix.F_WRLCK, 0) })
	for err == nil {
		heldCount := 0
		for offset := 1; offset <= capacity && heldCount < count; offset++ {
			if setLock(unix.F_OFD_SETLK, unix.F_WRLCK, offset) == nil { // It succeeds for a byte that file has locked.
				heldCount++
			}
		}
		if heldCount == count {
			err = setLock(unix.F_OFD_SETLK, unix.F_UNLCK, 0)
			break
		}
		time.Sleep(slotPollInterval)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}
