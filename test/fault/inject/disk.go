package inject

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/volume"
)

const (
	diskBytes      = 6 << 30
	refillInterval = 2 * time.Millisecond
	// These are FIFREEZE, FITHAW, EXT4_IOC_SHUTDOWN and EXT4_GOING_FLAGS_NOLOGFLUSH, which package unix lacks.
	ioctlFreeze   = 0xc0045877
	ioctlThaw     = 0xc0045878
	ioctlShutdown = 0x8004587d
	noLogFlush    = 2
)

// disk is an ext4 filesystem in a sparse image.
type disk struct{ image, path string }

func (d *disk) format() error {
	err := errors.Join(os.MkdirAll(d.path, 0o755), os.WriteFile(d.image, nil, 0o600), os.Truncate(d.image, diskBytes))
	if err != nil {
		return err
	}
	return runCommand(
		"", "mkfs.ext4", "-q", "-m", "0", "-J", "size=32", "-E", "lazy_itable_init=1,lazy_journal_init=1", d.image,
	)
}

func (d *disk) mount() error {
	return runCommand("", "mount", "-o", "loop,discard,noinit_itable", d.image, d.path)
}

// unmount returns once the kernel has let go of the image, so that the next mount sees only what reached it.
func (d *disk) unmount() error {
	if isMounted, _ := mountinfo.Mounted(d.path); isMounted { // A missing path is not mounted.
		if err := unix.Unmount(d.path, unix.MNT_DETACH); err != nil {
			return fmt.Errorf("unmount %s: %w", d.path, err)
		}
	}
	if !waitUntil(recoveryTimeout, func() bool { return !d.isAttached() }) {
		return fmt.Errorf("%s is still in use %s after its unmount", d.image, recoveryTimeout)
	}
	return nil
}

func (d *disk) isAttached() bool {
	names, err := volume.ListAttachedDevices()
	return err != nil || slices.ContainsFunc(names, func(name string) bool {
		// The device may have been detached meanwhile.
		image, _ := os.ReadFile("/sys/block/" + name + "/loop/backing_file")
		return strings.TrimSpace(string(image)) == d.image
	})
}

// useRoot calls use with a descriptor of the disk's root.
// It rejects a plain directory, whose filesystem is the machine's.
func (d *disk) useRoot(use func(descriptor int) error) error {
	if isMounted, err := mountinfo.Mounted(d.path); !isMounted {
		return errors.Join(fmt.Errorf("%s is not a mount point", d.path), err)
	}
	root, err := os.Open(d.path)
	if err != nil {
		return err
	}
	return errors.Join(use(int(root.Fd())), root.Close())
}

// cutPower stops the filesystem without writing its journal or its dirty pages.
func (d *disk) cutPower() error {
	return d.useRoot(func(root int) error { return unix.IoctlSetPointerInt(root, ioctlShutdown, noLogFlush) })
}

func (d *disk) getCopyPath() string { return d.image + ".old" }

// saveCopy takes a snapshot of the running disk.
func (d *disk) saveCopy() error {
	return d.freezeDuring(func() error { return runCommand("", "cp", "--sparse=always", d.image, d.getCopyPath()) })
}

// freezeDuring blocks every write to the disk until during returns.
func (d *disk) freezeDuring(during func() error) error {
	return d.useRoot(func(root int) error {
		if err := unix.IoctlSetInt(root, ioctlFreeze, 0); err != nil {
			return fmt.Errorf("freeze %s: %w", d.path, err)
		}
		return errors.Join(during(), unix.IoctlSetInt(root, ioctlThaw, 0))
	})
}

func (d *disk) restoreCopy() error { return os.Rename(d.getCopyPath(), d.image) }

// fill takes every free block at once, and each that becomes free later. It returns the function that gives them back.
func (d *disk) fill() (release func() error, err error) {
	var filler int
	err = d.useRoot(func(root int) (err error) {
		filler, err = unix.Openat(root, ".", unix.O_TMPFILE|unix.O_WRONLY|unix.O_CLOEXEC, 0o600)
		return err
	})
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	var refills sync.WaitGroup
	release = func() error {
		stop()
		refills.Wait()
		return errors.Join(unix.Ftruncate(filler, 0), unix.Close(filler))
	}
	// ext4 keeps the blocks that it allocated before it ran out.
	if err := unix.Fallocate(filler, 0, 0, diskBytes); !errors.Is(err, unix.ENOSPC) {
		return nil, errors.Join(fmt.Errorf("fill %s: expected ENOSPC: %w", d.path, err), release())
	}
	refills.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(refillInterval) {
			_ = unix.Fallocate(filler, 0, 0, diskBytes) // It always ends in ENOSPC.
		}
	})
	return release, nil
}
