package volume

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	loopRetryInterval  = time.Millisecond
	loopTimeout        = 30 * time.Second
	maxLoopSearchCount = 4096
	// loopAttribute on an image names the device that it was last attached to. It is a hint that saves a search.
	loopAttribute = "trusted.tine.loop"
)

// openLoop returns the loop device of image. If it has none, openLoop attaches one and sets isNew.
// The lock keeps an image from being attached twice. It differs from the flock that a device of release 0.1.0 keeps.
func openLoop(ctx context.Context, image *os.File) (device *os.File, isNew bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, loopTimeout)
	defer cancel()
	for ; ctx.Err() == nil && device == nil && err == nil; time.Sleep(loopRetryInterval) {
		if unix.FcntlFlock(image.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}) != nil {
			continue
		}
		device, err = findLoop(image)
		isNew = device == nil && err == nil
		if isNew {
			device, err = attachFreeLoop(ctx, image)
		}
		_ = unix.FcntlFlock(image.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_UNLCK}) // This cannot fail.
	}
	if device == nil && err == nil {
		err = errcode.Unavailable.Errorf("no loop device became available for %s: %w", image.Name(), ctx.Err())
	}
	return device, isNew, err
}

// fenceLoop moves a device's offset to the end of its image, after which all of its I/O fails.
func fenceLoop(name string, image *os.File) error {
	device, err := openDevice(name, os.O_RDONLY)
	if err != nil {
		return err
	}
	defer device.Close() //nolint:errcheck // Nothing is written to it.
	status, statusErr := unix.IoctlLoopGetStatus64(int(device.Fd()))
	size, sizeErr := image.Seek(0, io.SeekEnd)
	if err := errors.Join(statusErr, sizeErr); err != nil {
		return err
	}
	status.Offset = uint64(size)
	return os.NewSyscallError("LOOP_SET_STATUS64", unix.IoctlLoopSetStatus64(int(device.Fd()), status))
}

// attachFreeLoop takes the first device that it can. The kernel offers the same free device to everybody until one
// of them has attached it, and attaching flushes the image, so waiting for that device would serialize the flushes.
func attachFreeLoop(ctx context.Context, image *os.File) (device *os.File, err error) {
	control, err := unix.Open("/dev/loop-control", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, errcode.Unsupported.Errorf(
			"open /dev/loop-control: %w; load the loop module, and give a container the host's /dev", err,
		)
	}
	defer fd.Close(control)
	number, err := unix.IoctlRetInt(control, unix.LOOP_CTL_GET_FREE)
	for end := number + maxLoopSearchCount; err == nil && device == nil && number < end && ctx.Err() == nil; number++ {
		name := fmt.Sprint("loop", number)
		if unix.Access("/sys/block/"+name+"/loop", unix.F_OK) == nil {
			continue // It is attached.
		}
		err = unix.IoctlSetInt(control, unix.LOOP_CTL_ADD, number)
		if err == nil || errors.Is(err, unix.EEXIST) {
			device, err = attachLoop(name, image)
		}
		// Somebody else is adding, attaching or detaching it.
		if errors.Is(err, unix.EBUSY) || errors.Is(err, unix.ENXIO) || errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("attach %s to a loop device: %w", image.Name(), err)
	}
	return device, nil
}

func attachLoop(name string, image *os.File) (*os.File, error) {
	device, err := openDevice(name, os.O_RDWR)
	if err != nil {
		return nil, err
	}
	defer device.Close() //nolint:errcheck // Nothing is written to it.
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Size: BlockSize}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &config); err != nil {
		return nil, err
	}
	_ = unix.Fsetxattr(int(image.Fd()), loopAttribute, []byte(name), 0) // Without the hint, findLoop searches.
	// Some kernels do not mount a device that is open for writing.
	return openDevice(name, os.O_RDONLY)
}

// findLoop returns the device that has image and is not fenced, or nil. The open device cannot be detached.
func findLoop(image *os.File) (*os.File, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(image.Fd()), &stat); err != nil {
		return nil, err
	}
	var hint [32]byte
	if length, err := unix.Fgetxattr(int(image.Fd()), loopAttribute, hint[:]); err == nil {
		if device := openIfBackedBy(string(hint[:length]), &stat); device != nil {
			return device, nil
		}
	}
	names, err := ListAttachedDevices()
	for _, name := range names {
		if device := openIfBackedBy(name, &stat); device != nil {
			return device, nil
		}
	}
	return nil, err
}

// ListAttachedDevices returns the names of the machine's loop devices that have an image.
// It avoids sysfs, where listing every device holds a lock for which each mount and unmount of ext4 waits.
func ListAttachedDevices() ([]string, error) {
	table, err := os.ReadFile("/proc/partitions") // It omits a device of size 0.
	return slices.DeleteFunc(strings.Fields(string(table)), func(field string) bool {
		return !strings.HasPrefix(field, "loop")
	}), err
}

func openIfBackedBy(name string, image *unix.Stat_t) *os.File {
	device, err := openDevice(name, os.O_RDONLY)
	if err != nil {
		return nil
	}
	status, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
	if err != nil || status.Device != image.Dev || status.Inode != image.Ino || status.Offset != 0 {
		_ = device.Close() // It is another image's device, and nothing was written.
		return nil
	}
	return device
}

// openDevice opens a block device, and creates its node if neither devtmpfs nor udev did.
func openDevice(name string, flags int) (*os.File, error) {
	path := "/dev/" + name
	device, err := os.OpenFile(path, flags, 0)
	if !errors.Is(err, fs.ErrNotExist) {
		return device, err
	}
	text, err := os.ReadFile("/sys/block/" + name + "/dev")
	if err != nil {
		return nil, err
	}
	var major, minor uint32
	if _, err := fmt.Sscanf(strings.TrimSpace(string(text)), "%d:%d", &major, &minor); err != nil {
		return nil, fmt.Errorf("device number %q of %s: %w", text, name, err)
	}
	deviceNumber := int(unix.Mkdev(major, minor))
	if err := unix.Mknod(path, unix.S_IFBLK|0o600, deviceNumber); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return os.OpenFile(path, flags, 0)
}
