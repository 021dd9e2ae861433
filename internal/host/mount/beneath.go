package mount

import (
	"cmp"
	"context"
	"io"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

// keepDirectoryBeneath keeps the directory that the overlay covers open, for checkNothingBeneath.
// It is the entry name of parent.
func (m *Mount) keepDirectoryBeneath(parent int, name string) error {
	descriptor, err := fd.OpenDirectory(parent, name)
	if err != nil {
		return err
	}
	directory := os.NewFile(uintptr(descriptor), m.record.Path)
	m.beneath = directory
	context.AfterFunc(m.lifetime, func() { _ = directory.Close() }) // releasePath may have closed it.
	return nil
}

// findDirectoryBeneath is keepDirectoryBeneath for a recovered mount, through a copy of the parent with no submount.
func (m *Mount) findDirectoryBeneath() error {
	return localdir.UseResolvedPath(m.record.Path, caller.Identity{}, func(pinnedPath string) error {
		parent, err := unix.OpenTree(unix.AT_FDCWD, filepath.Dir(pinnedPath),
			unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		if err != nil {
			return os.NewSyscallError("open_tree", err)
		}
		defer fd.Close(parent)
		return m.keepDirectoryBeneath(parent, filepath.Base(pinnedPath))
	})
}

// checkNothingBeneath fails if a process that does not see the overlay has created a file at the mount's path.
// It needs operationLock.
func (m *Mount) checkNothingBeneath() error {
	if m.beneath != nil && isDeleted(m.beneath) {
		_ = m.beneath.Close() // removeUnusedCopies has replaced the directory.
		m.beneath = nil
	}
	if m.beneath == nil && m.findDirectoryBeneath() != nil {
		return nil // The parent is unbindable, or denies root. Checkpoints matter more than this check.
	}
	failpoint.Pause("check-directory-beneath")
	names, err := listOpenDirectory(m.beneath)
	if err != nil {
		return cmp.Or(m.lifetime.Err(), err)
	}
	if len(names) == 0 {
		return m.lifetime.Err()
	}
	return errcode.FailedPrecondition.Errorf(
		"the files beneath the mount at %q, such as %q, are outside workspace %q, because their writer's mount "+
			"namespace lacks that mount: move them elsewhere, from that namespace or after `unshare --mount` and "+
			"`umount --lazy` of the path", m.record.Path, names[0], m.getName())
}

func isDeleted(directory *os.File) bool {
	info, err := directory.Stat()
	return err == nil && info.Sys().(*syscall.Stat_t).Nlink == 0
}

// listOpenDirectory may run beside a Close of directory, as at the end of a mount's lifetime. Readdirnames may not.
func listOpenDirectory(directory *os.File) (names []string, err error) {
	connection, err := directory.SyscallConn()
	if err != nil {
		return nil, err
	}
	controlErr := connection.Control(func(descriptor uintptr) {
		if _, err = unix.Seek(int(descriptor), 0, io.SeekStart); err == nil {
			names, _ = fd.ReadNames(int(descriptor)) // A deleted directory gives an error, and has no names.
		}
	})
	return names, cmp.Or(controlErr, err)
}
