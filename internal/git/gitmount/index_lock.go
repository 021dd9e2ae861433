package gitmount

import (
	"crypto/rand"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// The daemon's index lock is a symlink, so one system call both takes it and names its holder.
const lockTargetPrefix = "tine-worker-"

var getLockTarget = sync.OnceValue(func() string { return lockTargetPrefix + rand.Text() })

// removeStaleIndexLock deletes the lock of a worker that died. After a failure the next git command tries again.
func (m *Monitor) removeStaleIndexLock(root *os.File) {
	git, err := openBeneath(root, gitDirectoryName, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return
	}
	defer closeFile(git)
	m.staleLockMutex.Lock()
	defer m.staleLockMutex.Unlock()
	buffer := make([]byte, len(getLockTarget()))
	_, err = unix.Readlinkat(int(git.Fd()), indexLockName, buffer)
	target := string(buffer)
	if err == nil && strings.HasPrefix(target, lockTargetPrefix) && target != getLockTarget() {
		_ = editGitDirectory(root, func(*os.File) error { return unix.Unlinkat(int(git.Fd()), indexLockName, 0) })
	}
}
