package gate

import (
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
)

// HoldOpens makes each open in the filesystem of the directory root wait, until admit is called or this process dies.
// It holds nothing if root is -1, or if no fanotify group is left.
func HoldOpens(root int) (admit func()) {
	// The events are never read, because a read opens the file, and the kernel fails the job's open if that fails.
	group, err := unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
	if err == nil {
		_ = unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_OPEN_PERM, root, ".")
	}
	return func() { go fd.Close(group) } // It admits the opens first, and then waits for a grace period.
}
