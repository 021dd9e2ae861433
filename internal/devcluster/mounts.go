package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/lowerfs/fusedev"
)

// ioctlThaw is FITHAW, which package unix lacks.
const ioctlThaw = 0xc0045878

// DetachMounts removes the mounts and loop devices that a killed host left, as a reboot would, except that its
// layers are written out first. It deletes nothing.
func (c *Cluster) DetachMounts(ctx context.Context, name string) error {
	node, processes, err := c.findNodeProcesses(name)
	if err != nil {
		return err
	}
	if len(processes) > 0 {
		return errcode.Busy.Errorf("%s still runs; kill it before detaching its mounts", name)
	}
	return detachMounts(ctx, node.Directory+"/")
}

// detachMounts removes everything that depends on a path that starts with prefix.
func detachMounts(ctx context.Context, prefix string) error {
	var unmountErr error
	err := waitUntil(ctx, func() (bool, error) {
		mounts, err := findMounts(prefix)
		if err != nil {
			return false, err
		}
		for _, mount := range mounts {
			thawLayer(mount)
		}
		unmountErr = nil
		for _, mount := range slices.Backward(mounts) {
			// A process that still uses the mount keeps it alive, out of sight, until that process ends.
			if err := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
				unmountErr = fmt.Errorf("unmount %q: %w", mount.Mountpoint, err)
			}
		}
		return len(mounts) == 0, nil
	})
	return errors.Join(err, unmountErr, detachLoopDevices(prefix))
}

// findMounts returns the mounts below prefix, the overlays whose layers are there, and bind mounts of those.
func findMounts(prefix string) ([]*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return nil, fmt.Errorf("list mounts: %w", err)
	}
	type device struct{ major, minor int }
	ownDevices := map[device]bool{}
	escapedPrefix := strings.NewReplacer(`\`, `\134`, " ", `\040`, "\t", `\011`, "\n", `\012`, ",", `\054`, "=", `\075`).Replace(prefix)
	for _, mount := range mounts {
		isOwnOverlay := mount.FSType == "overlay" && strings.Contains(mount.VFSOptions, "="+escapedPrefix)
		isOwnFUSE := strings.HasPrefix(mount.FSType, "fuse") && strings.HasPrefix(mount.Mountpoint, prefix)
		if isOwnOverlay || isOwnFUSE {
			ownDevices[device{mount.Major, mount.Minor}] = true
		}
	}
	return slices.DeleteFunc(mounts, func(mount *mountinfo.Info) bool {
		return !strings.HasPrefix(mount.Mountpoint, prefix) && !ownDevices[device{mount.Major, mount.Minor}]
	}), nil
}

// releaseBlockedThreads lets a killed host exit, although a thread of it waits for its own FUSE mount or a frozen layer.
func releaseBlockedThreads(prefix string) error {
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(filepath.Clean(prefix)))
	for _, mount := range mounts {
		thawLayer(mount)
		if strings.HasPrefix(mount.FSType, "fuse") && mount.Root == "/" {
			err = errors.Join(err, fusedev.Abort(mount.Mountpoint))
		}
	}
	return err
}

// thawLayer ends a freeze that a kill interrupted. A frozen filesystem would outlive its unmount.
func thawLayer(mount *mountinfo.Info) {
	if !strings.HasPrefix(mount.Source, "/dev/loop") {
		return
	}
	if descriptor, err := unix.Open(mount.Mountpoint, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0); err == nil {
		_ = unix.IoctlSetInt(descriptor, ioctlThaw, 0) // EINVAL means that it was not frozen.
		_ = unix.Close(descriptor)
	}
}

func detachLoopDevices(prefix string) error {
	attributePaths, err := filepath.Glob("/sys/block/loop*/loop/backing_file")
	for _, attributePath := range attributePaths {
		isOwn := func() bool {
			backingFile, _ := os.ReadFile(attributePath) // A device that was just detached has none.
			return strings.HasPrefix(string(backingFile), prefix)
		}
		if !isOwn() {
			continue
		}
		devicePath := "/dev/" + filepath.Base(filepath.Dir(filepath.Dir(attributePath)))
		descriptor, openErr := unix.Open(devicePath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if openErr != nil {
			continue // It is being detached.
		}
		// While it is open, the device cannot pass to another file.
		if isOwn() {
			if clearErr := unix.IoctlSetInt(descriptor, unix.LOOP_CLR_FD, 0); clearErr != nil && !errors.Is(clearErr, unix.ENXIO) {
				err = errors.Join(err, fmt.Errorf("detach %s: %w", devicePath, clearErr))
			}
		}
		_ = unix.Close(descriptor)
	}
	return err
}
