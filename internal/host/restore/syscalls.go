package restore

import (
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Each of these calls can copy up, and overlayfs waits for the lock of a copy-up interruptibly.

func renameAt(fromParent *os.File, fromName string, toParent *os.File, toName string, flags uint) error {
	return fd.Retry(func() error {
		return unix.Renameat2(getDescriptor(fromParent), fromName, getDescriptor(toParent), toName, flags)
	})
}

func unlinkAt(parent *os.File, name string, flags int) error {
	return fd.Retry(func() error { return unix.Unlinkat(getDescriptor(parent), name, flags) })
}

func setTimesAt(parent *os.File, name string, times []unix.Timespec, flags int) error {
	return fd.Retry(func() error { return unix.UtimesNanoAt(getDescriptor(parent), name, times, flags) })
}
