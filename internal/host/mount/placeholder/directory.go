package placeholder

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// ReplaceDirectory replaces the directory beneath p, which is at path, by an equal one with a placeholder of its own.
// The kernel then detaches every mount on the old directory in every namespace, also one that is locked or covered.
// Those namespaces get placeholders too, so that none of them sees the bare directory.
// It returns the placeholder that is at path afterwards, which is p on a failure.
func (p Placeholder) ReplaceDirectory(mountID, path string) (Placeholder, error) {
	parent, err := OpenPath(filepath.Dir(path))
	if err != nil {
		return p, err
	}
	defer parent.Close() //nolint:errcheck // It was opened with O_PATH.
	parentDescriptor := int(parent.Fd())
	name := filepath.Base(path)
	root, err := p.Open(fd.GetPath(parentDescriptor) + "/" + name)
	if err != nil {
		return p, err
	}
	_ = root.Close() // It was opened with O_PATH.
	temporaryName := ".tine-" + rand.Text()
	if err := unix.Mkdirat(parentDescriptor, temporaryName, 0); err != nil {
		return p, os.NewSyscallError("mkdirat", err)
	}
	installed, err := installOnCopy(mountID, parentDescriptor, name, temporaryName)
	if err == nil {
		err = renameMountPoint(parentDescriptor, temporaryName, name)
	}
	if err != nil {
		return p, errors.Join(fmt.Errorf("replace the directory %s: %w", path, err), installed.Remove(path),
			unix.Unlinkat(parentDescriptor, temporaryName, unix.AT_REMOVEDIR))
	}
	return installed, nil
}

// installOnCopy gives the new directory copyName the owner and mode of the mount point name, and a placeholder.
func installOnCopy(mountID string, parent int, name, copyName string) (Placeholder, error) {
	uncovered, err := unix.OpenTree(parent, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	if err != nil {
		return 0, os.NewSyscallError("open_tree", err)
	}
	defer fd.Close(uncovered)
	descriptor, err := fd.OpenDirectory(parent, copyName)
	if err != nil {
		return 0, os.NewSyscallError("openat", err)
	}
	directory := os.NewFile(uintptr(descriptor), copyName)
	defer directory.Close() //nolint:errcheck // It is only read.
	var original, created unix.Stat_t
	err = errors.Join(
		unix.Fstatat(uncovered, name, &original, unix.AT_SYMLINK_NOFOLLOW), unix.Fstat(descriptor, &created),
	)
	if err != nil {
		return 0, err
	} else if created.Uid != 0 || created.Mode&0o777 != 0 {
		return 0, fmt.Errorf("another process has replaced the directory %s", copyName)
	}
	err = errors.Join(
		directory.Chown(int(original.Uid), int(original.Gid)), unix.Fchmod(descriptor, original.Mode&0o7777),
	)
	if err != nil {
		return 0, err
	}
	installed, err := Install(mountID, directory)
	if err != nil {
		return 0, err
	}
	return installed, installInOtherNamespaces(mountID, directory)
}

// renameMountPoint runs in an empty mount namespace, because the kernel protects only the mount points of the caller's.
func renameMountPoint(parent int, oldName, newName string) error {
	return fd.RunOnDisposableThread(func() error {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("unshare", err)
		} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
			return os.NewSyscallError("mount", err) // The unmount would propagate to the host.
		} else if err := unix.Unmount("/", unix.MNT_DETACH); err != nil {
			return os.NewSyscallError("umount2", err)
		}
		return os.NewSyscallError("renameat", unix.Renameat(parent, oldName, parent, newName))
	})
}
