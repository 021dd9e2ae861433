package placeholder

import (
	"crypto/rand"
	"errors"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// RemoveOrphans unmounts the placeholders and dead overlays that isOrphan selects, and returns their number.
// It leaves an overlay that any daemon still serves, and whatever is beneath that.
func RemoveOrphans(isOrphan func(mountID, path string) bool) (removedCount int) {
	mounts, _ := mountinfo.GetMounts(mountinfo.FSTypeFilter(FilesystemType, "overlay")) // Then nothing is removed.
	mounts = slices.DeleteFunc(mounts, func(mount *mountinfo.Info) bool {
		mountID, hasPrefix := strings.CutPrefix(mount.Source, sourcePrefix)
		return !hasPrefix || !isOrphan(mountID, mount.Mountpoint)
	})
	orphanCount := len(mounts)
	for range 2 { // A placeholder can be beneath its overlay.
		mounts = slices.DeleteFunc(mounts, unmountIfDead)
	}
	return orphanCount - len(mounts)
}

func unmountIfDead(mount *mountinfo.Info) (isUnmounted bool) {
	root, err := Placeholder(mount.ID).Open(mount.Mountpoint)
	if err != nil {
		return false
	}
	defer root.Close() //nolint:errcheck // It was opened with O_PATH.
	path := fd.GetPath(int(root.Fd()))
	// No cache has a random name, so its lookup reaches the FUSE connection.
	return errors.Is(unix.Access(path+"/"+rand.Text(), unix.F_OK), unix.ENOTCONN) &&
		unix.Unmount(path, unix.MNT_DETACH) == nil
}
