package userstate

import (
	"errors"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	// lockTimeout bounds the wait for a runner that is stopped, or for another program's lock on the directory.
	lockTimeout       = time.Minute
	maxLockRetryDelay = 50 * time.Millisecond
)

// lockDirectory excludes other write-backs from the host's directory at path until unlock. One job's private directory
// may lie in another's, so it first takes a shared lock on each ancestor, from the top. isLocked is false after
// lockTimeout, or if the directory cannot be locked at all.
func lockDirectory(path string) (unlock func(), isLocked bool) {
	deadline := time.Now().Add(lockTimeout)
	var descriptors []int
	prefix, hasTimedOut := "", false
	for name := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		prefix += "/" + name
		operation := unix.LOCK_SH
		if prefix == path {
			operation = unix.LOCK_EX
		}
		directory, err := unix.Open(prefix, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err == nil {
			descriptors = append(descriptors, directory)
			err = waitForLock(directory, operation, deadline)
		}
		hasTimedOut = hasTimedOut || errors.Is(err, unix.EWOULDBLOCK)
		isLocked = err == nil && !hasTimedOut
	}
	return func() { fd.CloseAll(descriptors) }, isLocked
}

// waitForLock polls, because a blocking flock has no timeout.
func waitForLock(descriptor, operation int, deadline time.Time) error {
	for delay := time.Millisecond; ; delay = min(2*delay, maxLockRetryDelay) {
		err := unix.Flock(descriptor, operation|unix.LOCK_NB)
		if !errors.Is(err, unix.EWOULDBLOCK) || time.Now().After(deadline) {
			return err
		}
		time.Sleep(delay)
	}
}
