package mount

import (
	"cmp"
	"context"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/localdir"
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
	var stat unix.Stat_t
	if m.beneath != nil && unix.Fstat(int(m.beneath.Fd()), &stat) == nil && stat.Nlink == 0 {
		_ = m.beneath.Close() // removeUnusedCopies has replaced the directory.
		m.beneath = nil
	}
	if m.beneath == nil && m.findDirectoryBeneath() != nil {
		return nil // The parent is unbindable, or denies root. Checkpoints matter more than this check.
	}
	failpoint.Pause("check-directory-beneath")
	// The end of the mount's lifetime closes the directory at any time.
	if _, err := m.beneath.Seek(0, 0); err != nil {
		return cmp.Or(m.lifetime.Err(), err)
	}
	names, _ := m.beneath.Readdirnames(1) // An empty directory gives an error too.
	if len(names) == 0 {
		return m.lifetime.Err()
	}
	return errcode.FailedPrecondition.Errorf(
		"the files beneath the mount at %q, such as %q, are outside workspace %q, because their writer's mount "+
			"namespace lacks that mount: move them elsewhere, from that namespace or after `unshare --mount` and "+
			"`umount --lazy` of the path", m.record.Path, names[0], m.getName())
}
