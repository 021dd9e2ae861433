// Package volume provides the journaled ext4 filesystems that hold layers: a device that the operator has mounted, or
// an image on a loop device.
//
// An image is in no mount namespace. Only descriptors and overlays refer to it, and when the last of them is gone
// the kernel unmounts it and detaches its device. A crash therefore leaks nothing, and no container inherits it.
package volume

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/writers/freeze"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Volume is a mounted filesystem. It is safe for concurrent use, until Close.
type Volume struct {
	deviceName string
	identity   string
	// mount stays open because, once it is closed, every path lookup in the volume takes the
	// kernel's global mount lock.
	mount, root int
	// WasMounted is true if the filesystem was already mounted at Open, so that an overlay may be using it.
	WasMounted bool
	// Host is the volume that holds the image, if that is not the host's own filesystem. Set it before Configure.
	Host *Volume
	// SpareInodeCount, if set, raises the number of inodes that CreateSpareInodes sets aside.
	SpareInodeCount int
	// image and reservation are nil for a device. See space.go.
	image, reservation *os.File

	// spaceMutex serializes the changes of the reservation file and of the reserve, and precedes that of Host.
	spaceMutex   sync.Mutex
	isAllocated  atomic.Bool
	isCommitting atomic.Bool
	limitBytes   atomic.Int64
	health       health
	// hasLargeInodes is set by Configure.
	hasLargeInodes atomic.Bool
}

// Open mounts the image at path, or shares and thaws its filesystem if that is already mounted. It uses no sysfs.
func Open(ctx context.Context, path string) (*Volume, error) { return openImage(ctx, path, false) }

// openImage records an abort of the journal for FindEvidence, unless isAbortHarmless.
func openImage(ctx context.Context, path string, isAbortHarmless bool) (*Volume, error) {
	image, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	v := &Volume{identity: formatIdentity(int(image.Fd())), image: image, mount: -1, root: -1}
	device, isNew, err := openLoop(ctx, image)
	var hasAborted bool
	if err == nil {
		defer device.Close() //nolint:errcheck // The filesystem holds the device from here on.
		v.deviceName = filepath.Base(device.Name())
		v.WasMounted = !isNew
		hasAborted = isNew && !isAbortHarmless && hasHiddenAbort(device)
		v.mount, err = v.CreateMount()
		if errors.Is(err, unix.EBUSY) { // Before Linux 6.15, an error makes the superblock read-only.
			v.mount, err = v.CreateMount("ro")
		}
	}
	if err == nil {
		v.root, err = fd.OpenDirectory(v.mount, ".")
	}
	if err == nil && v.WasMounted {
		err = freeze.Thaw(v.root)
	}
	if err == nil && hasAborted {
		err = v.invalidateErrorChecksum()
	}
	if err != nil {
		v.Close()
		return nil, fmt.Errorf("mount %s: %w", path, err)
	}
	return v, nil
}

// OpenDevice opens the filesystem that is mounted at directory.
func OpenDevice(directory string) (*Volume, error) {
	root, err := fd.OpenDirectory(unix.AT_FDCWD, directory+"/.")
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	device, _ := fd.GetIdentity(root)
	target, _ := os.Readlink(fmt.Sprintf("/sys/dev/block/%d:%d", unix.Major(device), unix.Minor(device)))
	return &Volume{
		deviceName: filepath.Base(target), identity: formatIdentity(root), mount: -1, root: root, WasMounted: true,
	}, nil
}

func formatIdentity(descriptor int) string {
	device, inode := fd.GetIdentity(descriptor)
	return fmt.Sprintf("%d-%d", device, inode)
}

// GetIdentity returns a string that differs for a copy of the volume, and stays the same after a rename or a Remount.
// The kernel reuses its numbers only once no overlay has the volume.
func (v *Volume) GetIdentity() string { return v.identity }

// ReadIdentity returns the result of GetIdentity for the image or the device's directory at path.
func ReadIdentity(path string) (string, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return "", os.NewSyscallError("open", err)
	}
	defer fd.Close(descriptor)
	return formatIdentity(descriptor), nil
}

// IsCurrent is false once the image has been deleted or replaced, or any process has called Remount.
func (v *Volume) IsCurrent() bool {
	var stat unix.Stat_t
	if unix.Stat(v.image.Name(), &stat) != nil {
		return false
	}
	device := openIfBackedBy(v.deviceName, &stat)
	_ = device.Close() // Nothing is written to it, and it may be nil.
	return device != nil
}

// IsJournaledExt4 reports whether a device can hold layers directly.
func (v *Volume) IsJournaledExt4() bool {
	task, err := os.ReadFile(v.getSettingPath("journal_task"))
	return err == nil && string(task) != "<none>\n"
}

// IsImage is false for a device.
func (v *Volume) IsImage() bool { return v.image != nil }

// CreateMount returns the descriptor of a new detached mount of an image.
func (v *Volume) CreateMount(options ...string) (int, error) {
	// Holes read as zeros, so inode tables need no initialization. Prefetched bitmaps would cost 8 KiB per group.
	// After a failed write the volume stops at its last commit, instead of going on with zeros in place of the data.
	return fd.CreateMount("ext4", unix.MOUNT_ATTR_NOATIME, append(options, "source=/dev/"+v.deviceName,
		"errors=remount-ro", "data_err=abort", "noinit_itable", "no_prefetch_block_bitmaps", "nodiscard")...)
}

// Configure must precede any call but Root, GetPath, CreateMount, Sync and Close. limitBytes is as in SetLimit.
func (v *Volume) Configure(limitBytes int64) (err error) {
	if v.IsImage() {
		v.reservation, err = os.OpenFile(v.GetPath(reservationName), os.O_RDWR|os.O_CREATE, 0o600)
		// A loop device writes zeros by punching a hole in its image.
		err = errors.Join(err, v.writeSetting("extent_max_zeroout_kb", 0))
		// An allocation that misses its goal visits this many groups twice, and by default eight flex groups of 1,024.
		err = errors.Join(err, v.writeSetting("mb_prefetch", 1))
	}
	if err := errors.Join(err, v.disableUnsafeConversion()); err != nil {
		return err
	}
	v.hasLargeInodes.Store(v.readInodeSize() >= InodeSize)
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	v.limitBytes.Store(limitBytes)
	_ = v.allocateUnreserved() // On a full disk the reserve rejects every write, and Resize tries again.
	return v.applyReserve(0)
}

// ReserveFreeBlocks keeps the free blocks of an image of release 0.1.0 from being written. They are holes, for which
// that release no longer kept space.
func (v *Volume) ReserveFreeBlocks() error { return v.reserveFreeBlocks(minReserveBytes / 2) }

// Root returns the descriptor of the root directory, which is valid until Close.
func (v *Volume) Root() int { return v.root }

// GetPath returns a path below the root, which other processes can use too until Close.
func (v *Volume) GetPath(elements ...string) string {
	return filepath.Join(fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), v.root), filepath.Join(elements...))
}

// Close drops this reference. If it is the last, Close waits for the unmount.
func (v *Volume) Close() {
	v.spaceMutex.Lock()
	defer v.spaceMutex.Unlock()
	for _, file := range []*os.File{v.image, v.reservation, v.health.warnings, v.health.messages} {
		_ = file.Close() // None has buffered data, and each may be nil.
	}
	fd.Close(v.root)
	fd.Close(v.mount)
}

// Sync makes every completed write of every layer in the volume durable.
func (v *Volume) Sync() error {
	return v.noteFailure(os.NewSyscallError("syncfs", unix.Syncfs(v.root)))
}

// Commit makes the metadata durable, and the data that was written back before the last change to it.
func (v *Volume) Commit() error {
	return v.noteFailure(os.NewSyscallError("fsync", unix.Fsync(v.root)))
}

func (v *Volume) getSettingPath(name string) string {
	return "/sys/fs/ext4/" + v.deviceName + "/" + name
}

func (v *Volume) writeSetting(name string, value int64) error {
	if err := os.WriteFile(v.getSettingPath(name), strconv.AppendInt(nil, value, 10), 0); err != nil {
		return fmt.Errorf("configure the layers' filesystem, which needs /sys mounted read-write: %w", err)
	}
	return nil
}
