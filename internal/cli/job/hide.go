package job

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/job/mountdir"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

const (
	inertMountFlags        = unix.MS_NOSUID | unix.MS_NODEV | unix.MS_NOEXEC
	maxPrepareAttemptCount = 8
)

// maskMountDirectory hides every workspace at a generated path, present or future, with one mount for each path at
// which this namespace has the daemon's mount directory.
func (p *helperPlan) maskMountDirectory() error {
	directory := filepath.Dir(p.MountPath)
	// A directory that is a mount comes first, so that the table no longer has a line for each workspace.
	visible := mounttable.ReadMountAt(directory)
	isMasked := visible != nil
	if isMasked {
		if err := p.maskPath(directory, nil); err != nil {
			return err
		}
	}
	table, err := mounttable.Read("self")
	if err != nil {
		return fmt.Errorf("list the mounts: %w", err)
	}
	if !isMasked {
		visible = table.FindVisible(directory)
	}
	paths := []string{directory}
	if visible != nil {
		paths = append(paths, table.ListPaths(mounttable.GetLocation(visible, directory))...)
	}
	slices.Sort(paths)
	for _, path := range slices.Compact(paths) {
		if isMasked && path == directory {
			continue
		}
		if err := p.maskPath(path, table); err != nil {
			return err
		}
	}
	return nil
}

func (p *helperPlan) maskPath(path string, table mounttable.Table) error {
	err := mountdir.Mask(path, table, p.MountPath, p.Directory)
	// A caller in a container may have no such directory.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("hide the workspaces in %q: %w", path, err)
	}
	return nil
}

// showAtMountPath mounts a copy of fork at its own path too, which the daemon reports and the control socket may be in.
func (p *helperPlan) showAtMountPath(fork int) error {
	if mounttable.IsWithin(p.MountPath, p.Directory) || mounttable.IsWithin(p.Directory, p.MountPath) {
		return nil
	}
	mount, err := fd.CloneMount(fork, "", 0, unix.MS_SLAVE)
	if err != nil {
		return err
	}
	defer fd.Close(mount)
	err = unix.MoveMount(mount, "", unix.AT_FDCWD, p.MountPath, unix.MOVE_MOUNT_F_EMPTY_PATH)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) {
		return nil
	}
	return os.NewSyscallError("move_mount", err)
}

// prepareDirectory hides the workspaces at chosen paths, attaches overlays, and makes Directory exist. It ends by
// hiding those that have arrived meanwhile, which the daemon may have missed, and starts again if one of those is above
// Directory. A workspace that arrives there later goes beneath the result.
func (p *helperPlan) prepareDirectory(overlays []int) error {
	isHidden := map[[2]string]bool{}
	var directoryErr error
	for attempt := range maxPrepareAttemptCount {
		mounts, err := p.listOtherWorkspaces()
		if err != nil {
			return err
		}
		mounts = slices.DeleteFunc(mounts, func(mount *mountinfo.Info) bool {
			// The host's unmount of an overlay removes the cover that has taken the place of its copy.
			return isHidden[[2]string{mount.Source, mount.Mountpoint}] && !isUncovered(mount)
		})
		if err := hideWorkspaces(mounts); err != nil {
			return err
		}
		isReady := attempt > 0 && directoryErr == nil
		for _, mount := range mounts {
			isHidden[[2]string{mount.Source, mount.Mountpoint}] = true
			isReady = isReady && !mounttable.IsWithin(filepath.Dir(p.Directory), mount.Mountpoint)
		}
		if isReady {
			return nil
		}
		failpoint.Pause("job-before-directory")
		// An overlay would keep the workspaces beneath it from being unmounted here, so it follows the first pass.
		if attempt == 0 && p.Isolation != nil {
			if err := p.Isolation.Files.Attach(overlays); err != nil {
				return err
			}
		}
		directoryErr = ensureDirectory(p.Directory)
	}
	return fmt.Errorf("create the directory: %w",
		cmp.Or(directoryErr, errors.New("workspaces keep being mounted above it")))
}

// isUncovered reports whether the mount point of mount leads to its filesystem.
func isUncovered(mount *mountinfo.Info) bool {
	root, err := unix.Open(mount.Mountpoint, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(root)
	device, _ := fd.GetIdentity(root)
	return device == unix.Mkdev(uint32(mount.Major), uint32(mount.Minor))
}

// listOtherWorkspaces returns the overlays and placeholders of this namespace, except for those at generated paths.
func (p *helperPlan) listOtherWorkspaces() ([]*mountinfo.Info, error) {
	mounts, err := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) {
		_, isWorkspace := layer.ParseSource(mount.FSType, mount.Source)
		isWorkspace = isWorkspace || mount.FSType == placeholder.FilesystemType
		return !isWorkspace || filepath.Dir(mount.Mountpoint) == filepath.Dir(p.MountPath), false
	})
	if err != nil {
		return nil, fmt.Errorf("list the mounts: %w", err)
	}
	return mounts, nil
}

// hideWorkspaces replaces each of mounts by an empty, read-only directory. So no path that the fork's files mention
// leads to an ancestor, and this namespace holds no other layer open.
func hideWorkspaces(mounts []*mountinfo.Info) error {
	for _, mount := range mounts {
		// A user namespace cannot unmount what it inherited. That goes when the host removes the directory.
		isUnmounted := unix.Unmount(mount.Mountpoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW) == nil
		err := mountCover(mount.Mountpoint)
		if isUnmounted && err == nil {
			// The host's unmount takes the mount that has replaced its copy, and fails while the job uses that one.
			err = mountCover(mount.Mountpoint)
		}
		// What the helper cannot reach, or what has been removed meanwhile, the command cannot reach either.
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return fmt.Errorf("hide the workspace at %q: %w", mount.Mountpoint, err)
		}
	}
	return nil
}

func mountCover(path string) error {
	return unix.Mount("tine-hidden", path, "tmpfs", inertMountFlags|unix.MS_RDONLY, "mode=555")
}
