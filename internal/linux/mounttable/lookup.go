package mounttable

import (
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// LookUpVisible is FindVisible, but asks the kernel which mount is on top, for the process whose root directory is at
// rootPath. A table is not read at one instant, so its parent ids are inconsistent after a mount has come or gone in
// the middle of a stack. The lookup ends at a mount point, and so calls no filesystem that is mounted there.
func (t Table) LookUpVisible(rootPath, path string) *mountinfo.Info {
	root, err := unix.Open(rootPath, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	defer fd.Close(root)
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS}
	for _, mount := range slices.Backward(t.listEnclosing(path)) {
		directory, err := unix.Openat2(root, mount.Mountpoint, &how)
		if err != nil {
			continue // Another mount hides this one.
		}
		id, _ := fd.GetMountID(directory) // No mount has the id 0.
		fd.Close(directory)
		if visible := t.FindByID(id); visible != nil && IsWithin(path, visible.Mountpoint) {
			return visible
		}
		break
	}
	return nil
}

// ReadMountAt returns the top mount whose mount point is path, or nil. It reads this process's table only up to that
// mount, which in a new namespace precedes the mounts below it.
func ReadMountAt(path string) *mountinfo.Info {
	var status unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW|unix.AT_STATX_DONT_SYNC, unix.STATX_MNT_ID, &status)
	if err != nil || status.Attributes&unix.STATX_ATTR_MOUNT_ROOT == 0 {
		return nil
	}
	mounts, _ := mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) { // It has none after an error.
		isFound := uint64(mount.ID) == status.Mnt_id
		return !isFound, isFound
	})
	if len(mounts) == 0 || mounts[0].Mountpoint != path {
		return nil
	}
	return mounts[0]
}
