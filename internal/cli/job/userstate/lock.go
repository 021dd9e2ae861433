package userstate

import (
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// lockTimeout bounds the wait for a runner that is stopped.
	lockTimeout       = time.Minute
	maxLockRetryDelay = 50 * time.Millisecond

	// A read lock on a directory's byte at ownerOffset announces a write-back of that directory, and one at
	// descendantOffset a write-back of a directory below it.
	ownerOffset      = 0
	descendantOffset = 1
)

// directoryLock has the descriptors of a directory and of its readable ancestors. It uses record locks, because other
// programs take flock on directories for their own purposes. A directory admits only read locks, so a write-back first
// announces itself and then looks for others. Of two that do so together, at least one withdraws.
type directoryLock struct {
	directory int
	// ancestors matter because one job's private directory may lie in another's.
	ancestors []int
}

// lockDirectory excludes other write-backs from the host's directory at path until unlock. isLocked is false after
// lockTimeout, or if the directory cannot be locked at all.
func lockDirectory(path string) (unlock func(), isLocked bool) {
	const flags = unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC
	directory, err := unix.Open(path, flags, 0)
	if err != nil {
		return func() {}, false
	}
	lock := directoryLock{directory: directory}
	for end := strings.LastIndexByte(path, '/'); end > 0; end = strings.LastIndexByte(path[:end], '/') {
		if ancestor, err := unix.Open(path[:end], flags, 0); err == nil {
			lock.ancestors = append(lock.ancestors, ancestor)
		}
	}
	return func() { fd.CloseAll(append(lock.ancestors, directory)) }, lock.acquire()
}

// acquire leaves the announcement in place after lockTimeout, so that later write-backs still wait for this one.
func (l directoryLock) acquire() (isLocked bool) {
	deadline := time.Now().Add(lockTimeout)
	for delay := time.Millisecond; time.Now().Before(deadline); delay = min(2*delay, maxLockRetryDelay) {
		if !l.hasOtherHolder() {
			if err := l.setAnnouncement(unix.F_RDLCK); err != nil || !l.hasOtherHolder() {
				return err == nil
			}
			_ = l.setAnnouncement(unix.F_UNLCK) // One that stays only delays others.
		}
		time.Sleep(delay/2 + rand.N(delay/2))
	}
	_ = l.setAnnouncement(unix.F_RDLCK) // The result is false in any case.
	return false
}

// setAnnouncement takes F_RDLCK or F_UNLCK. An ancestor without locks is skipped, like one that is not readable.
func (l directoryLock) setAnnouncement(lockType int16) error {
	for _, ancestor := range l.ancestors {
		lock := unix.Flock_t{Type: lockType, Start: descendantOffset, Len: 1}
		_ = unix.FcntlFlock(uintptr(ancestor), unix.F_OFD_SETLK, &lock)
	}
	lock := unix.Flock_t{Type: lockType, Start: ownerOffset, Len: 1}
	return unix.FcntlFlock(uintptr(l.directory), unix.F_OFD_SETLK, &lock)
}

func (l directoryLock) hasOtherHolder() bool {
	return isByteLocked(l.directory, ownerOffset) || isByteLocked(l.directory, descendantOffset) ||
		slices.ContainsFunc(l.ancestors, func(ancestor int) bool { return isByteLocked(ancestor, ownerOffset) })
}

// isByteLocked ignores the locks of descriptor itself.
func isByteLocked(descriptor int, offset int64) bool {
	lock := unix.Flock_t{Type: unix.F_WRLCK, Start: offset, Len: 1}
	return unix.FcntlFlock(uintptr(descriptor), unix.F_OFD_GETLK, &lock) == nil && lock.Type != unix.F_UNLCK
}
