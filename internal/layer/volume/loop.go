package volume

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/layer/fd"
)

const (
	loopRetryInterval = time.Millisecond
	loopTimeout       = 30 * time.Second
	// loopAttribute on an image names the device that it was last attached to. It is a hint that saves a search.
	loopAttribute = "trusted.tine.loop"
)

// attachMutex keeps this process's goroutines from racing for one free device.
var attachMutex sync.Mutex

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
			device, err = attachFreeLoop(image)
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

// attachFreeLoop returns nil if another process took the free device first.
func attachFreeLoop(image *os.File) (*os.File, error) {
	attachMutex.Lock()
	defer attachMutex.Unlock()
	control, err := unix.Open("/dev/loop-control", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, errcode.Unsupported.Errorf("open /dev/loop-control: %w; load the loop module, and give a container the host's /dev", err)
	}
	defer fd.Close(control)
	number, err := unix.IoctlRetInt(control, unix.LOOP_CTL_GET_FREE)
	if err != nil {
		return nil, fmt.Errorf("allocate a loop device: %w", err)
	}
	name := fmt.Sprint("loop", number)
	device, err := openDevice(name)
	if errors.Is(err, unix.ENXIO) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	config := unix.LoopConfig{Fd: uint32(image.Fd()), Size: blockSize}
	config.Info.Flags = unix.LO_FLAGS_AUTOCLEAR | unix.LO_FLAGS_DIRECT_IO
	if err := unix.IoctlLoopConfigure(int(device.Fd()), &config); errors.Is(err, unix.EBUSY) {
		return nil, device.Close()
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("attach %s to %s: %w", image.Name(), name, err), device.Close())
	}
	_ = unix.Fsetxattr(int(image.Fd()), loopAttribute, []byte(name), 0) // Without the hint, findLoop searches.
	return device, nil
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
	attached, err := filepath.Glob("/sys/block/loop*/loop")
	for _, path := range attached {
		if device := openIfBackedBy(filepath.Base(filepath.Dir(path)), &stat); device != nil {
			return device, nil
		}
	}
	return nil, err
}

func openIfBackedBy(name string, image *unix.Stat_t) *os.File {
	device, err := openDevice(name)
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
func openDevice(name string) (*os.File, error) {
	path := "/dev/" + name
	device, err := os.OpenFile(path, os.O_RDWR, 0)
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
	return os.OpenFile(path, os.O_RDWR, 0)
}
