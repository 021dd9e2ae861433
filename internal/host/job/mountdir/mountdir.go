// Package mountdir keeps the workspaces at generated paths out of the mount namespaces of jobs, at a cost that does not
// depend on the number of either.
//
// The daemon makes its mount directory a mount with a peer group of its own. A new job detaches that one mount, and
// with it every workspace, and no later one propagates to the job. It puts a read-only tmpfs there, so the daemon need
// not visit it. In a user namespace, which cannot detach what it inherited, the workspaces stay beneath that tmpfs.
//
// A job must see the workspaces that it mounts itself. Those go into the subdirectory NestedName, which every job
// keeps, and are hidden from the others one by one, like those at chosen paths.
package mountdir

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

// NestedName is no valid name of a workspace.
const NestedName = ".nested"

// Prepare makes directory a mount point, unless it is one or has mounts below it, which that would hide. Jobs are
// correct without it. markerPath is a file that tells release, also that of a later process, whose mount it is.
// release keeps the mount while it has a placeholder.
func Prepare(directory, markerPath string) (release func(), err error) {
	directory, err = filepath.EvalSymlinks(directory)
	release = func() {
		if _, err := os.Lstat(markerPath); err == nil && unix.Unmount(directory, unix.UMOUNT_NOFOLLOW) == nil {
			_ = os.Remove(markerPath) // The next Prepare writes it again.
		}
	}
	if err != nil {
		return release, err
	}
	if err := os.MkdirAll(filepath.Join(directory, NestedName), 0o755); err != nil {
		return release, err
	}
	mounts, err := mountinfo.GetMounts(mountinfo.PrefixFilter(directory))
	if err != nil || len(mounts) > 0 {
		return release, err
	}
	// If the parent is shared, attaching a private mount gives it a new peer group, which other namespaces follow.
	mount, err := fd.CloneMount(unix.AT_FDCWD, directory, 0, unix.MS_PRIVATE)
	if err != nil {
		return release, err
	}
	defer fd.Close(mount)
	if err := os.WriteFile(markerPath, nil, 0o600); err != nil {
		return release, err
	}
	return release, attachMount(mount, unix.AT_FDCWD, directory)
}

func attachMount(mount, directory int, path string) error {
	return os.NewSyscallError("move_mount", unix.MoveMount(mount, "", directory, path, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// Mask runs in a job's new namespace, whose mounts are slaves and are listed in table. It replaces directory by one
// that has only NestedName, and an empty directory for each of mountPoints that lies below it.
// table may be nil if directory is a mount point.
func Mask(directory string, table mounttable.Table, mountPoints ...string) error {
	mask, err := fd.CreateMount("tmpfs", 0, "source=tine-hidden", "mode=755")
	if err != nil {
		return err
	}
	defer fd.Close(mask)
	nestedPath := filepath.Join(directory, NestedName)
	if err := createMountPoints(mask, directory, append(mountPoints, nestedPath)); err != nil {
		return err
	}
	nested, err := fd.CloneMount(unix.AT_FDCWD, nestedPath, unix.AT_RECURSIVE, unix.MS_SLAVE)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	defer fd.Close(nested)
	detachWorkspaces(directory, table)
	if err := attachMount(mask, unix.AT_FDCWD, directory); err != nil || nested < 0 {
		return err
	}
	return attachMount(nested, mask, NestedName)
}

// createMountPoints creates those of paths that lie below directory in mask, and makes mask read-only.
func createMountPoints(mask int, directory string, paths []string) error {
	defer unix.Umask(unix.Umask(0))
	for _, path := range paths {
		if rest, isBelow := strings.CutPrefix(path, directory+"/"); isBelow {
			if err := os.MkdirAll(fd.GetPath(mask)+"/"+rest, 0o755); err != nil {
				return err
			}
		}
	}
	readOnly := &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}
	return os.NewSyscallError("mount_setattr", unix.MountSetattr(mask, "", unix.AT_EMPTY_PATH, readOnly))
}

// detachWorkspaces detaches what it may, so that this namespace holds no other layer open.
func detachWorkspaces(directory string, table mounttable.Table) {
	const flags = unix.MNT_DETACH | unix.UMOUNT_NOFOLLOW
	if fd.IsMountPoint(directory) {
		for unix.Unmount(directory, flags) == nil { // Mounts may be stacked.
		}
		return
	}
	for _, mount := range slices.Backward(table) {
		if mounttable.IsWithin(mount.Mountpoint, directory) {
			_ = unix.Unmount(mount.Mountpoint, flags) // The rest goes when the host removes its directory.
		}
	}
}
