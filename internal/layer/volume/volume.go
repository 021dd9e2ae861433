// Package volume keeps a journaled ext4 filesystem in a sparse image on a loop device.
//
// A volume is in no mount namespace. Only descriptors and overlays refer to it, and when the last of them is gone
// the kernel unmounts it and detaches its device. A crash therefore leaks nothing, and no container inherits it.
package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/fd"
)

// Requests of linux/fs.h and linux/ext4.h that x/sys/unix lacks.
const (
	ioctlFreeze        = 0xC0045877
	ioctlThaw          = 0xC0045878
	ioctlTrim          = 0xC0185879
	ioctlShutdown      = 0x8004587D
	shutdownNoLogFlush = 2
)

// ErrNotFrozen is the error of Thaw on a volume that is not frozen.
var ErrNotFrozen = errors.New("volume is not frozen")

// Volume is a mounted image. It holds two descriptors.
type Volume struct {
	deviceName string
	options    []string
	// mount stays open because, once it is closed, every path lookup in the volume takes the kernel's global mount lock.
	mount, root int
	// WasAttached is true if the filesystem was already mounted at Open, so that an overlay may be using it.
	WasAttached bool

	// maskMutex is held while the mask is measured or resized, and guards isFrozen.
	maskMutex sync.Mutex
	isFrozen  bool
}

// Open mounts the image of a layer at path, or shares its filesystem if that is already mounted.
func Open(ctx context.Context, path string) (*Volume, error) {
	opened, err := OpenUnconfigured(ctx, path)
	if err != nil {
		return nil, err
	}
	if err = opened.Configure(); err == nil && !opened.WasAttached {
		err = opened.SetReserve(0) // ext4's default can exceed the unmasked blocks.
	}
	if err != nil {
		opened.Close()
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return opened, nil
}

// OpenUnconfigured is Open without Configure, so it does not wait for the lock of sysfs if the image is mounted.
func OpenUnconfigured(ctx context.Context, path string) (*Volume, error) {
	// The first option keeps the image from outgrowing the volume's usage, and the second keeps it compact.
	// With delayed allocation, ext4 accepts a write without the blocks for its extent tree, and drops the data if the
	// volume is at its limit by writeback. See journal/delayed-allocation.md.
	return OpenWithOptions(ctx, path, "discard", "mb_optimize_scan=0", "nodelalloc")
}

// Configure applies the settings that have no mount option. WasAttached does not mean that they are in force,
// because a loop device outlives its filesystem while another process has it open.
func (v *Volume) Configure() error {
	return errors.Join(
		v.writeSetting("mb_group_prealloc", 0),     // Small files are then not spread over one range per CPU.
		v.writeSetting("mb_prefetch", 1),           // The first allocation would initialize the bitmaps of a whole flex group.
		v.writeSetting("extent_max_zeroout_kb", 0), // A loop device writes zeros by punching a hole in its image.
	)
}

// OpenWithOptions is OpenUnconfigured for any image, with further mount options of ext4.
func OpenWithOptions(ctx context.Context, path string, options ...string) (*Volume, error) {
	device, isNew, err := openLoop(ctx, path)
	if err != nil {
		return nil, err
	}
	defer device.Close() //nolint:errcheck // The filesystem holds the device from here on.
	volume := &Volume{deviceName: filepath.Base(device.Name()), options: options, WasAttached: !isNew}
	if isNew && volume.HasDirtyLimit() { // A process that was killed left it.
		_ = volume.SetDirtyLimit(0) // A failure only costs speed.
	}
	if volume.mount, err = volume.CreateMount(); err != nil {
		return nil, fmt.Errorf("mount %s: %w", path, err)
	}
	if volume.root, err = fd.OpenDirectory(volume.mount, "."); err != nil {
		fd.Close(volume.mount)
		return nil, fmt.Errorf("open %s: %w", path, err)
	}
	return volume, nil
}

// CreateMount returns the descriptor of a new detached mount of the volume.
func (v *Volume) CreateMount() (int, error) {
	// Holes read as zeros, so inode tables need no initialization. Prefetched bitmaps would cost 8 KiB per group.
	// After a failed write the volume stops at its last commit, instead of going on with zeros in place of the data.
	return fd.CreateMount("ext4", unix.MOUNT_ATTR_NOATIME, append([]string{
		"source=/dev/" + v.deviceName, "errors=remount-ro", "data_err=abort", "noinit_itable", "no_prefetch_block_bitmaps",
	}, v.options...)...)
}

// Root returns the descriptor of the root directory, which is valid until Close.
func (v *Volume) Root() int { return v.root }

// Close drops this reference. If it is the last, Close waits for the unmount.
func (v *Volume) Close() {
	fd.Close(v.root)
	fd.Close(v.mount)
}

// Sync makes every completed write durable.
func (v *Volume) Sync() error { return os.NewSyscallError("syncfs", unix.Syncfs(v.root)) }

// Commit makes the metadata durable, and the data that was written back before the last change to it.
func (v *Volume) Commit() error { return os.NewSyscallError("fsync", unix.Fsync(v.root)) }

// Freeze blocks all writers, waits for those in progress, and write-protects every mapped page.
// The freeze outlives this process.
func (v *Volume) Freeze() error {
	v.setFrozen(true)
	err := unix.IoctlSetInt(v.root, ioctlFreeze, 0)
	v.setFrozen(err == nil)
	return os.NewSyscallError("FIFREEZE", err)
}

// Thaw ends a freeze, or returns ErrNotFrozen.
func (v *Volume) Thaw() error {
	err := unix.IoctlSetInt(v.root, ioctlThaw, 0)
	v.setFrozen(false)
	if errors.Is(err, unix.EINVAL) {
		return ErrNotFrozen
	}
	return os.NewSyscallError("FITHAW", err)
}

// Shutdown stops all I/O at once, as a power loss does. Processes that use the volume get EIO.
func (v *Volume) Shutdown() error {
	return os.NewSyscallError("EXT4_IOC_SHUTDOWN", unix.IoctlSetPointerInt(v.root, ioctlShutdown, shutdownNoLogFlush))
}
