package overlay

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Mount is a reference to one mount of an overlay. It holds one descriptor, and is not safe for concurrent use.
// Only opening its files needs a working lower filesystem.
type Mount struct {
	name Name
	root int
}

// Attach mounts a detached mount on the directory target.
func (m *Mount) Attach(target *os.File) error {
	if err := fd.AttachMount(m.root, int(target.Fd())); err != nil {
		return fmt.Errorf("mount on %s: %w", target.Name(), err)
	}
	return nil
}

// Close drops the reference, and leaves an attached mount in place.
func (m *Mount) Close() {
	if m.IsOpen() {
		fd.Close(m.root)
		m.root = -1
	}
}

// IsOpen is false after Close, and once the mount is removed.
func (m *Mount) IsOpen() bool { return m != nil && m.root >= 0 }

// OpenRoot opens the root directory through a private mount, in which no submount appears.
// The caller closes both descriptors. The root works without the mount's, but each lookup then takes a global lock.
func (m *Mount) OpenRoot() (root, mount int, err error) {
	mount, err = m.cloneMount()
	if err != nil {
		return -1, -1, err
	}
	root, err = fd.OpenDirectory(mount, ".")
	if err != nil {
		fd.Close(mount)
	}
	return root, mount, err
}

// GetDescriptor returns a descriptor of the mount's root, which is valid until Close.
func (m *Mount) GetDescriptor() int { return m.root }

// OpenAttachedRoot opens the root directory in the mount itself.
func (m *Mount) OpenAttachedRoot() (int, error) { return fd.OpenDirectory(m.root, ".") }

func (m *Mount) cloneMount() (int, error) {
	clone, err := unix.OpenTree(m.root, "", unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_EMPTY_PATH)
	return clone, os.NewSyscallError("open_tree", err)
}

// Superblock is the device number of an overlay, or 0 if that is unknown.
type Superblock uint64

// GetSuperblock returns the number by which the superblock can be looked for after m is closed.
func (m *Mount) GetSuperblock() Superblock {
	device, _ := fd.GetIdentity(m.root)
	return Superblock(device)
}

// IsKnownGone is a shortcut for Upper.IsAlive, which writes to the kernel's console.
// False proves nothing: numbers are reused, and some architectures have no ustat.
func (s Superblock) IsKnownGone() bool {
	return s != 0 && errors.Is(unix.Ustat(int(s), &unix.Ustat_t{}), unix.EINVAL)
}

// IsReadOnly reports whether the superblock is read-only.
func (m *Mount) IsReadOnly() (bool, error) {
	var stat unix.Statfs_t
	err := unix.Fstatfs(m.root, &stat)
	return stat.Flags&unix.ST_RDONLY != 0, os.NewSyscallError("fstatfs", err)
}

// SetReadOnly reconfigures the superblock, so that all of its mounts follow.
// Making it read-only fails with EBUSY while a file is open for writing, or is open and unlinked. Otherwise writes
// fail at once, but the call returns only after a sync of the upper filesystem.
func (m *Mount) SetReadOnly(readOnly bool) error {
	if readOnly {
		return fd.Reconfigure(m.root, "ro")
	}
	return fd.Reconfigure(m.root, "rw")
}

// absentAttribute is an extended attribute that no file has.
const absentAttribute = "trusted.tine.absent"

// RejectsWrites is true from the start of a SetReadOnly that will succeed. IsReadOnly is true only from its end.
// The kernel rejects the malformed value after it has taken write access to the mount, but before it consults the BPF
// deadline or locks the root directory. A job can hold that lock while it waits for the lower filesystem.
func (m *Mount) RejectsWrites() bool {
	return errors.Is(unix.Setxattr(fd.GetPath(m.root), "security.capability", []byte{0}, 0), unix.EROFS)
}

// IsFailed reports whether the upper filesystem has been shut down.
func (m *Mount) IsFailed() bool {
	_, err := unix.Getxattr(fd.GetPath(m.root), absentAttribute, nil)
	return errors.Is(err, unix.EIO)
}

// Keep returns another reference to the superblock. If the kernel permits, it does not make m busy.
func (m *Mount) Keep() *Mount {
	if root, err := m.cloneMount(); err == nil {
		return &Mount{name: m.name, root: root}
	}
	return m.Duplicate()
}

// Duplicate is Keep without a wait for the lock of all mount namespaces. The result makes m busy.
func (m *Mount) Duplicate() *Mount {
	root, _ := unix.FcntlInt(uintptr(m.root), unix.F_DUPFD_CLOEXEC, 0) // On a failure the result is not open.
	return &Mount{name: m.name, root: root}
}

// Detach removes the mount from this namespace, whoever uses it, and closes m.
func (m *Mount) Detach() error {
	// EINVAL says that it is already detached.
	if err := unix.Unmount(fd.GetPath(m.root), unix.MNT_DETACH); err != nil && !errors.Is(err, unix.EINVAL) {
		return os.NewSyscallError("umount2", err)
	}
	m.Close()
	return nil
}

// TryDetach removes the mount from this namespace and closes m, or returns errcode.Busy if a process uses it.
// It succeeds if somebody else has detached m. Register the overlay first, or the call may wait for its end.
func (m *Mount) TryDetach() error {
	parent, path, err := m.openParent()
	if err != nil {
		if m.isDetached() {
			m.Close()
			return nil
		}
		return err
	}
	defer fd.Close(parent)
	name := filepath.Base(path)
	m.Close() // The descriptor would make the mount busy.
	if err := unix.Unmount(fd.GetPath(parent)+"/"+name, unix.UMOUNT_NOFOLLOW); err != nil {
		var openErr error
		m.root, openErr = openMountPoint(parent, name)
		const remediation = "stop the processes that use it and remove the mounts below it"
		return errors.Join(errcode.Classify(err).Errorf("unmount %s: %w; %s", path, err, remediation), openErr)
	}
	return nil
}

// isDetached reports whether the mount has left this namespace.
func (m *Mount) isDetached() bool {
	clone, err := m.cloneMount()
	fd.Close(clone)
	return errors.Is(err, unix.EINVAL)
}

// openParent returns the directory that contains the mount point, and the mount point's current path.
func (m *Mount) openParent() (parent int, path string, err error) {
	path, err = os.Readlink(fd.GetPath(m.root))
	if err != nil {
		return -1, "", err
	}
	parent, err = openMountPoint(m.root, "..")
	if err != nil {
		return -1, "", fmt.Errorf("open the parent of %s: %w", path, err)
	}
	if err := checkSameMount(m.root, parent, filepath.Base(path)); err != nil {
		fd.Close(parent)
		return -1, "", errcode.Busy.Errorf("%s was renamed or is covered by another mount: %w", path, err)
	}
	return parent, path, nil
}

func checkSameMount(expected, parent int, name string) error {
	expectedID, err := fd.GetMountID(expected)
	if err != nil {
		return err
	}
	actual, err := openMount(parent, name, expectedID)
	if err == nil {
		fd.Close(actual)
	}
	return err
}

func openMountPoint(parent int, path string) (int, error) {
	return unix.Openat(parent, path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
}

// openMount opens path, and fails unless that leads to the mount with the given ID.
func openMount(parent int, path string, mountID int) (int, error) {
	root, err := openMountPoint(parent, path)
	if err != nil {
		return -1, err
	}
	if actualID, err := fd.GetMountID(root); err != nil || actualID != mountID {
		fd.Close(root)
		return -1, errors.Join(fmt.Errorf("%s is in mount %d, expected %d", path, actualID, mountID), err)
	}
	return root, nil
}

// CreateFile creates a file in the root directory, and returns it open for writing.
func (m *Mount) CreateFile(name string) (int, error) {
	file, err := unix.Openat(m.root, name, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL|unix.O_CLOEXEC, 0o600)
	return file, os.NewSyscallError("openat", err)
}
