// Package anchor keeps a directory from being removed or renamed, and changes nothing at its path.
//
// The kernel rejects both with EBUSY for a mount point of the caller's mount namespace, through whichever mount of its
// filesystem. So an anchor is a private bind mount of the parent directory, an empty tmpfs on the directory in that
// bind mount, and another that hides the bind mount from everything that walks or deletes the daemon's files.
// The last one anchors the parent too.
package anchor

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Directory is the path of the directory that holds a daemon's anchors, each under its id.
type Directory string

// Add anchors the directory at path. It follows no symlink in the last name of path. The anchors of one id are stacked
// on one mount point. A failure keeps the earlier ones, and perhaps a part of this one, until Remove.
func (d Directory) Add(id, path string) error {
	parent, err := unix.OpenTree(unix.AT_FDCWD, filepath.Dir(path), unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return os.NewSyscallError("open_tree", err)
	}
	defer fd.Close(parent)
	// As a peer of the original, the copy would pass its tmpfs on to path itself.
	err = unix.MountSetattr(parent, "", unix.AT_EMPTY_PATH, &unix.MountAttr{Propagation: unix.MS_PRIVATE})
	if err != nil {
		return os.NewSyscallError("mount_setattr", err)
	}
	mountPoint := filepath.Join(string(d), id)
	err = os.MkdirAll(mountPoint, 0o700)
	if err == nil {
		err = moveMount(parent, unix.AT_FDCWD, mountPoint)
	}
	if err != nil {
		return err
	}
	if err := mountEmpty(unix.AT_FDCWD, mountPoint); err != nil {
		// The copy must not stay visible in the daemon's directory.
		return errors.Join(err, unix.Unmount(mountPoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW))
	}
	return mountEmpty(parent, filepath.Base(path))
}

func mountEmpty(directory int, name string) error {
	empty, err := fd.CreateMount("tmpfs", unix.MOUNT_ATTR_RDONLY, "source=tine-anchor", "mode=500")
	if err != nil {
		return err
	}
	defer fd.Close(empty)
	return moveMount(empty, directory, name)
}

func moveMount(mount, directory int, name string) error {
	return os.NewSyscallError("move_mount", unix.MoveMount(mount, "", directory, name, unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// Remove undoes Add, or as much of it as has happened.
func (d Directory) Remove(id string) error {
	mountPoint := filepath.Join(string(d), id)
	var err error
	for err == nil {
		err = unix.Unmount(mountPoint, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW)
	}
	// This also detaches the copies in other mount namespaces.
	if err := os.Remove(mountPoint); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// List returns the ids of the anchors.
func (d Directory) List() ([]string, error) {
	ids, err := fd.ReadNamesAt(unix.AT_FDCWD, string(d))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return ids, err
}
