package fusedev

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The descriptors of a Holder, which has inherited the result of DuplicateFiles after its standard ones.
const (
	heldDeviceDescriptor = 3 + iota
	heldTableDescriptor
)

// Holder describes a process that only keeps a connection open, so that Adopt can resume that after a crash.
type Holder struct {
	PID int `json:"pid"`
	// MountDevice is the device number of the FUSE mount, and TableInode the inode number of Connection.InodeTable.
	MountDevice uint64 `json:"mount_device"`
	TableInode  uint64 `json:"table_inode"`
	CanResend   bool   `json:"can_resend"`
}

// DuplicateFiles returns the exec.Cmd.ExtraFiles of a holder, and its description without the PID.
func (c *Connection) DuplicateFiles() (files []*os.File, holder Holder, err error) {
	for _, file := range []*os.File{c.Device, c.InodeTable} {
		descriptor, err := unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			return files, holder, os.NewSyscallError("fcntl", err)
		}
		files = append(files, os.NewFile(uintptr(descriptor), file.Name()))
	}
	holder = Holder{MountDevice: readMountDevice(c.MountPoint), CanResend: c.CanResend}
	_, holder.TableInode = fd.GetIdentity(int(c.InodeTable.Fd()))
	return files, holder, nil
}

// ReleaseHeldConnection is called once, by the holder. It closes the held files, after which no Adopt succeeds, and
// aborts the connection at mountPoint unless isInUse then reports that it was adopted or replaced.
// Closing is not enough: a killed server with a thread inside its own mount cannot exit, and keeps its descriptor.
func ReleaseHeldConnection(mountPoint string, isInUse func() bool) {
	fd.Close(heldDeviceDescriptor)
	fd.Close(heldTableDescriptor)
	// The descriptor precedes the check, so it is never that of a mount which is made afterwards.
	root, err := unix.Open(mountPoint, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer fd.Close(root)
	if !isInUse() {
		_ = unix.Unmount(fd.GetPath(root), unix.MNT_FORCE) // It aborts the connection, and then fails with EBUSY.
	}
}

// readMountDevice returns 0 unless path is the root of a mount. It sends no FUSE request.
func readMountDevice(path string) uint64 {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_SYMLINK_NOFOLLOW, 0, &status)
	if err != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return 0
	}
	return unix.Mkdev(status.Dev_major, status.Dev_minor)
}

// Adopt copies the descriptors of holder, which may be stopped. It fails unless their connection is alive, and is
// still mounted at mountPoint in this mount namespace.
func Adopt(mountPoint string, holder Holder) (*Connection, error) {
	c := &Connection{MountPoint: mountPoint, CanResend: holder.CanResend}
	if readMountDevice(mountPoint) != holder.MountDevice || readMountDevice(c.GetEmptyPath()) == 0 {
		return nil, fmt.Errorf("%s no longer has the mount with device number %d", mountPoint, holder.MountDevice)
	}
	process, err := unix.PidfdOpen(holder.PID, 0)
	if err != nil {
		return nil, fmt.Errorf("open process %d: %w", holder.PID, err)
	}
	defer fd.Close(process)
	// The pid may have been reused. Closing a copy of another program's file can block, so the name is checked first.
	name, _ := os.Readlink(fmt.Sprintf("/proc/%d/fd/%d", holder.PID, heldTableDescriptor)) // No name is empty.
	if name != "/memfd:"+tableName+" (deleted)" {
		return nil, fmt.Errorf("process %d holds no inode table", holder.PID)
	}
	c.Device, err = copyFile(process, heldDeviceDescriptor, "/dev/fuse")
	if err != nil {
		return nil, err
	}
	c.InodeTable, err = copyFile(process, heldTableDescriptor, tableName)
	if err == nil {
		err = c.checkAlive(holder.TableInode)
	}
	if err != nil {
		return nil, errors.Join(err, c.CloseFiles())
	}
	return c, nil
}

func copyFile(process, descriptor int, name string) (*os.File, error) {
	copied, err := unix.PidfdGetfd(process, descriptor, 0)
	if err != nil {
		return nil, fmt.Errorf("copy the descriptor of %s: %w", name, err)
	}
	// os.NewFile would add a descriptor that a server left non-blocking to the runtime's poller.
	_ = unix.SetNonblock(copied, false) // It fails only for an invalid descriptor.
	return os.NewFile(uintptr(copied), name), nil
}

// checkAlive fails if the connection has been aborted, or its table does not have the inode number tableInode.
func (c *Connection) checkAlive(tableInode uint64) error {
	device := int(c.Device.Fd())
	if _, inode := fd.GetIdentity(int(c.InodeTable.Fd())); inode != tableInode {
		return fmt.Errorf("the inode table has inode number %d, expected %d", inode, tableInode)
	}
	if name, _ := os.Readlink(fd.GetPath(device)); name != "/dev/fuse" { // No name is empty.
		return fmt.Errorf("the held descriptor is %q, expected /dev/fuse", name)
	}
	polled := []unix.PollFd{{Fd: int32(device)}}
	_, _ = unix.Poll(polled, 0) // It fails only if there is no event.
	if polled[0].Revents != 0 {
		return errors.New("the FUSE connection has been aborted")
	}
	return nil
}
