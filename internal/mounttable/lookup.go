package mounttable

import (
	"slices"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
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
