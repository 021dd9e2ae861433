// Package fusedev creates the kernel side of the lower filesystem: the mount, its negotiated FUSE connection and the
// shared memory that must live exactly as long as that connection.
package fusedev

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	emptySuffix = "-empty"
	tableName   = "tine-inodes"
	// cloneRequest is the ioctl FUSE_DEV_IOC_CLONE.
	cloneRequest = 0x8004e500
)

// Connection is a mounted FUSE filesystem whose INIT exchange is complete. Any process that inherits Device and
// InodeTable can serve it, one process at a time.
type Connection struct {
	MountPoint string
	// Device is the /dev/fuse descriptor. The kernel aborts the connection when its last copy is closed.
	Device *os.File
	// InodeTable is a memfd, empty until the first server formats it.
	InodeTable *os.File
	// CanResend is false before Linux 6.9, where each server needs its own CloneDevice. Mount and Adopt set it.
	CanResend bool
}

// Mount replaces whatever a crash left at mountPoint by a new read-only mount. Requests wait until a server starts.
func Mount(mountPoint string) (*Connection, error) {
	if os.Geteuid() != 0 {
		return nil, errcode.PermissionDenied.Errorf(
			"mounting %s needs root, but the effective uid is %d: run with sudo", mountPoint, os.Geteuid(),
		)
	}
	if err := Abort(mountPoint); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(mountPoint, 0o700); err != nil {
		return nil, err
	}
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, errcode.Unsupported.Errorf(
			"open /dev/fuse: %w: load the fuse module, and in a container pass the device through", err)
	}
	c := &Connection{MountPoint: mountPoint, Device: os.NewFile(uintptr(device), "/dev/fuse")}
	if err := c.mount(device); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Connection) mount(device int) error {
	table, err := unix.MemfdCreate(tableName, unix.MFD_CLOEXEC)
	if err != nil {
		return fmt.Errorf("create the inode table's memfd: %w", err)
	}
	c.InodeTable = os.NewFile(uintptr(table), tableName)

	options := fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions,max_read=%d",
		device, MaxReplyBytes)
	const flags = unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOATIME
	if err := unix.Mount("tine", c.MountPoint, "fuse.tine", flags, options); err != nil {
		return fmt.Errorf("mount FUSE on %s (needs CAP_SYS_ADMIN): %w", c.MountPoint, err)
	}
	if err := c.negotiate(device); err != nil {
		return err
	}
	if err := os.MkdirAll(c.GetEmptyPath(), 0o700); err != nil {
		return err
	}
	if err := unix.Mount("tine-empty", c.GetEmptyPath(), "tmpfs", flags, "mode=700,size=4k"); err != nil {
		return fmt.Errorf("mount a tmpfs on %s: %w", c.GetEmptyPath(), err)
	}
	_ = c.raiseReadAhead() // Without a writable /sys, as in a container, large files are only slower.
	return nil
}

// CloneDevice returns another descriptor of the connection. When its last copy is closed, the kernel fails the requests
// that were read from it and have no reply with ECONNABORTED. The connection stays.
func (c *Connection) CloneDevice() (*os.File, error) {
	clone, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open /dev/fuse: %w", err)
	}
	file := os.NewFile(uintptr(clone), "/dev/fuse")
	if err := unix.IoctlSetPointerInt(clone, cloneRequest, int(c.Device.Fd())); err != nil {
		return nil, errors.Join(fmt.Errorf("clone the FUSE descriptor: %w", err), file.Close())
	}
	return file, nil
}

// GetEmptyPath returns an empty directory on a filesystem of its own, which is mounted as long as the connection.
func (c *Connection) GetEmptyPath() string { return c.MountPoint + emptySuffix }

// raiseReadAhead sets the window on the mount's own backing device, because INIT can only lower the default of 128 KiB.
func (c *Connection) raiseReadAhead() error {
	var status unix.Statx_t
	if err := unix.Statx(unix.AT_FDCWD, c.MountPoint, unix.AT_STATX_DONT_SYNC, 0, &status); err != nil {
		return err
	}
	path := fmt.Sprintf("/sys/class/bdi/%d:%d/read_ahead_kb", status.Dev_major, status.Dev_minor)
	return os.WriteFile(path, fmt.Append(nil, readAheadBytes>>10), 0)
}

// Close aborts the connection and unmounts it. Overlays that still use it get ENOTCONN for whatever is not cached.
func (c *Connection) Close() error { return errors.Join(Abort(c.MountPoint), c.CloseFiles()) }

// CloseFiles leaves the connection to the other processes that have it open.
func (c *Connection) CloseFiles() error {
	err := c.Device.Close()
	if c.InodeTable != nil {
		err = errors.Join(err, c.InodeTable.Close())
	}
	return err
}

// Abort fails every request of the FUSE mount at mountPoint, if there is one, and detaches the mount.
//
// Closing the device is not always enough: a killed server with a thread inside its own mount cannot exit, so it keeps
// its descriptor open. Call Abort after killing both a supervisor and its worker.
func Abort(mountPoint string) error {
	return errors.Join(detachAll(mountPoint), detachAll(mountPoint+emptySuffix))
}

func detachAll(mountPoint string) error {
	for {
		switch err := unix.Unmount(mountPoint, unix.MNT_FORCE|unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); {
		case errors.Is(err, unix.EINVAL), errors.Is(err, unix.ENOENT):
			return nil
		case err != nil:
			return fmt.Errorf("unmount %s (needs CAP_SYS_ADMIN): %w", mountPoint, err)
		}
	}
}
