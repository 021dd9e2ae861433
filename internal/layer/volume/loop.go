package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/layer/fd"
)

const (
	loopRetryInterval  = time.Millisecond
	loopTimeout        = 30 * time.Second
	maxLoopSearchCount = 4096
	// loopAttribute on an image names the device that it was last attached to. It is a hint that saves a search.
	loopAttribute = "trusted.tine.loop"
)

// openLoop returns the loop device of the image at path. If it has none, openLoop attaches one and sets isNew.
//
// A loop device keeps the open file description that it was given, and so its flock. The lock is therefore held
// exactly while a device has the image, and no image is ever attached twice.
func openLoop(ctx context.Context, path string) (device *os.File, isNew bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, loopTimeout)
	defer cancel()
	image, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, false, err
	}
	defer image.Close() //nolint:errcheck // Only the loop device writes to it.
	for ctx.Err() == nil {
		err = unix.Flock(int(image.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if isNew = err == nil; isNew {
			device, err = attachFreeLoop(ctx, image)
		} else if errors.Is(err, unix.EWOULDBLOCK) {
			device, err = findLoop(image)
		}
		if device != nil || err != nil {
			return device, isNew, err
		}
		time.Sleep(loopRetryInterval)
	}
	return nil, false, errcode.Unavailable.Errorf("no loop device became available for %s: %w", path, ctx.Err())
}

// attachFreeLoop takes the first device that it can. The kernel offers the same free device to everybody until one
// of them has attached it, and attaching flushes the image, so waiting for that device would serialize the flushes.
func attachFreeLoop(ctx context.Context, image *os.File) (device *os.File, err error) {
	control, err := unix.Open("/dev/loop-control", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, errcode.Unsupported.Errorf("open /dev/loop-control: %w; load the loop module, and give a container the host's /dev", err)
	}
	defer fd.Close(control)
	number, err := unix.IoctlRetInt(control, unix.LOOP_CTL_GET_FREE)
	for end := number + maxLoopSearchCount; err == nil && device == nil && number < end && ctx.Err() == nil; number++ {
		name := fmt.Sprint("loop", number)
		if unix.Access("/sys/block/"+name+"/loop", unix.F_OK) == nil {
			continue // It is attached.
		}
		if err = unix.IoctlSetInt(control, unix.LOOP_CTL_ADD, number); err == nil || errors.Is(err, unix.EEXIST) {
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
	// Some kernels refuse to mount a device that is open for writing.
	return openDevice(name, os.O_RDONLY)
}

// findLoop returns the device that has image, or nil. The open device cannot be detached.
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
	return slices.DeleteFunc(strings.Fields(string(table)), func(field string) bool { return !strings.HasPrefix(field, "loop") }), err
}

func openIfBackedBy(name string, image *unix.Stat_t) *os.File {
	device, err := openDevice(name, os.O_RDONLY)
	if err != nil {
		return nil
	}
	status, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
	if err != nil || status.Device != image.Dev || status.Inode != image.Ino {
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
	if err := unix.Mknod(path, unix.S_IFBLK|0o600, int(unix.Mkdev(major, minor))); err != nil && !errors.Is(err, unix.EEXIST) {
		return nil, fmt.Errorf("create %s: %w", path, err)
	}
	return os.OpenFile(path, flags, 0)
}

// IsAttached reports whether a loop device may have the image at path.
func IsAttached(path string) bool {
	image, err := os.Open(path)
	if err != nil {
		return true
	}
	defer image.Close() //nolint:errcheck // Nothing is written to it.
	return unix.Flock(int(image.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil
}
