package gate

import (
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// HoldOpens makes each open in the filesystems of the directories roots wait, until admit is called or this process
// dies. It skips a root of -1, and holds nothing if no fanotify group is left.
func HoldOpens(roots ...int) (admit func()) {
	group, _ := createHoldGroup() // A failure gives -1.
	for _, root := range roots {
		_ = unix.FanotifyMark(group, unix.FAN_MARK_ADD|unix.FAN_MARK_FILESYSTEM, unix.FAN_OPEN_PERM, root, ".")
	}
	return func() { closeHoldGroup(group) }
}

// createHoldGroup returns a group whose events are never read. A read opens the file, and the kernel fails the job's
// open if that fails.
func createHoldGroup() (int, error) {
	return unix.FanotifyInit(unix.FAN_CLASS_CONTENT|unix.FAN_CLOEXEC, unix.O_RDONLY)
}

// closeHoldGroup does not wait, because the kernel admits the opens first, and then waits for a grace period.
func closeHoldGroup(group int) { go fd.Close(group) }
