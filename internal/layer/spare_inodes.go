package layer

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// spareInodeCount exceeds the inodes that the kernel creates in the work directory while it mounts an overlay.
const spareInodeCount = 8

func getSpareName(index int) string { return fmt.Sprint("spare", index) }

// withSpareInodes lets use create spareInodeCount inodes, even if a job has taken all others. No job may be writing.
func (l *Layer) withSpareInodes(use func() error) error {
	usage, err := l.volume.GetUsage()
	if err != nil {
		return err
	}
	root := l.volume.Root()
	if usage.FreeInodeCount < spareInodeCount {
		for index := range spareInodeCount {
			if err := unix.Unlinkat(root, getSpareName(index), 0); err != nil && !errors.Is(err, unix.ENOENT) {
				return os.NewSyscallError("unlinkat", err)
			}
		}
	}
	err = use()
	for index := range spareInodeCount {
		_ = unix.Mknodat(root, getSpareName(index), unix.S_IFREG|0o600, 0) // It usually exists, and only a later mount needs it.
	}
	return err
}
