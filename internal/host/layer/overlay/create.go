// Package overlay creates, finds, reconfigures and removes the kernel overlay of one layer.
package overlay

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The top-level directories of a layer.
const (
	UpperDirectory = "upper"
	WorkDirectory  = "work"
)

// VolatileDirectory is what an overlay with Lower.IsVolatile leaves in its layer.
const VolatileDirectory = WorkDirectory + "/work/incompat"

// Upper is the directory that has an overlay's UpperDirectory and WorkDirectory.
type Upper struct {
	Volume *volume.Volume
	// Path is relative to the volume's root.
	Path string
	// StagingDirectory, if set, is where the volume is attached while an overlay is created.
	// Kernels before 6.15 reject a layer on a detached mount.
	StagingDirectory string
	// Owner, if set, gives the overlay its Name.Owner.
	Owner *OwnerLink
}

// Lower is what an overlay shows below its upper directory.
type Lower struct {
	Path string
	// EmptyPath, if set, is an empty directory on a third filesystem. The kernel puts the number of a file's filesystem
	// into the top bits of st_ino: with two filesystems that sets bit 63 for the lower one, and with three bit 62.
	EmptyPath string
	// HasLinks makes the names of a hard link stay one file when it is copied up, for one more lookup per file.
	// The kernel then copies a hard link up before it removes a name.
	HasLinks bool
	// IsVolatile omits every sync of the upper directory: those of a copy-up and of the overlay's end, and the job's.
	IsVolatile bool
}

// Create returns a new, detached mount. The source appears in mountinfo, and must be unique for u.Owner.
func (u Upper) Create(source string, lower Lower, readOnly bool) (*Mount, error) {
	// A descriptor's path is short and has no character that the option parser would split on.
	var lowerPaths []string
	for _, path := range []string{lower.Path, lower.EmptyPath} {
		if path == "" {
			continue
		}
		descriptor, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
		if err != nil {
			return nil, fmt.Errorf("open lower directory %s: %w", path, err)
		}
		defer fd.Close(descriptor)
		lowerPaths = append(lowerPaths, fd.GetPath(descriptor))
	}
	root, release, err := u.mountVolume()
	if err != nil {
		return nil, err
	}
	defer release()
	onOff := map[bool]string{true: "on", false: "off"}
	if lower.HasLinks {
		if err := removeRootOrigin(root + UpperDirectory); err != nil {
			return nil, err
		}
		if err := holdIndex(root); err != nil {
			return nil, errors.Join(err, releaseIndex(root))
		}
	}
	name := Name{Source: source}
	workPath := root + WorkDirectory
	if u.Owner != nil {
		name.Owner = u.Owner.owner
		workPath = u.Owner.getPath(workPath)
	}
	// xino gives all files one st_dev, and directories a stable st_ino, as ext4 does.
	// With metacopy an open would change a file's mtime, and link and rename could fail with EXDEV.
	options := []string{
		"source=" + source, "lowerdir=" + strings.Join(lowerPaths, ":"), "upperdir=" + root + UpperDirectory,
		"workdir=" + workPath, "redirect_dir=on", "nfs_export=off", "xino=on",
		"index=" + onOff[lower.HasLinks], "metacopy=off",
	}
	if readOnly {
		options = append(options, "ro")
	}
	if lower.IsVolatile {
		options = append(options, "volatile")
	}
	mount, err := fd.CreateMount("overlay", 0, options...)
	if lower.HasLinks {
		if releaseErr := releaseIndex(root); releaseErr != nil && err == nil {
			fd.Close(mount)
			return nil, releaseErr
		}
	}
	if err != nil {
		return nil, err
	}
	return &Mount{name: name, root: mount}, nil
}

// HasWorkDirectories follows Create on the layer whose directory is root. It is false if the kernel could not make its
// own directories. That overlay can never be writable, and shows the lower file for a hard link that was changed.
func HasWorkDirectories(root int, lower Lower) bool {
	return unix.Faccessat(root, WorkDirectory+"/work", unix.F_OK, 0) == nil &&
		(!lower.HasLinks || unix.Faccessat(root, IndexDirectory, unix.F_OK, 0) == nil)
}

// mountVolume returns a path, with a final "/", that the kernel accepts as the parent of an upper directory.
func (u Upper) mountVolume() (root string, release func(), err error) {
	if u.StagingDirectory == "" || !u.Volume.IsImage() {
		return fd.GetPath(u.Volume.Root()) + "/" + u.Path + "/", func() {}, nil
	}
	mount, err := u.Volume.CreateMount()
	if err != nil {
		return "", nil, err
	}
	defer fd.Close(mount)
	path, err := os.MkdirTemp(u.StagingDirectory, "staging-")
	if err != nil {
		return "", nil, err
	}
	// This also detaches copies that other namespaces made meanwhile. A leftover is removed at start-up.
	detach := func() { _ = RemoveMountPoint(path) }
	var descriptor int
	err = unix.MoveMount(mount, "", unix.AT_FDCWD, path, unix.MOVE_MOUNT_F_EMPTY_PATH)
	if err == nil {
		descriptor, err = fd.OpenDirectory(mount, u.Path)
	}
	if err != nil {
		detach()
		return "", nil, fmt.Errorf("attach the volume at %s: %w", path, err)
	}
	return fd.GetPath(descriptor) + "/", func() {
		fd.Close(descriptor)
		detach()
	}, nil
}

// RemoveMountPoint detaches whatever is mounted at path, and then removes path.
func RemoveMountPoint(path string) error {
	if err := unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil && !errors.Is(err, unix.EINVAL) {
		return fmt.Errorf("detach %s: %w", path, err)
	}
	return os.RemoveAll(path)
}

// IsAlive reports whether the superblock of an overlay on the layer still exists,
// whether in a mount namespace or not.
//
// The kernel locks an upper directory for the life of its overlay. With index=on, a second overlay fails on that
// lock with EBUSY. Without the lock it fails one step later, before any write, because workdir contains upperdir.
func (u Upper) IsAlive() (bool, error) {
	root, release, err := u.mountVolume()
	if err != nil {
		return false, err
	}
	defer release()
	mount, err := fd.CreateMount(
		"overlay", 0, "lowerdir="+root+WorkDirectory, "upperdir="+root+UpperDirectory, "workdir="+root, "index=on",
	)
	switch {
	case errors.Is(err, unix.EBUSY):
		return true, nil
	case errors.Is(err, unix.EINVAL):
		return false, nil
	case err == nil:
		fd.Close(mount)
		return false, errors.New("the kernel accepted an overlay whose workdir contains its upperdir")
	default:
		return false, fmt.Errorf("test for a live overlay: %w", err)
	}
}
