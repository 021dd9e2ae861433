// Package placeholder keeps a mount's path from being a bare directory while its overlay is away. There, a job would
// find its files missing, and root would write outside the workspace.
//
// A placeholder is a FUSE mount whose connection is closed. Every access fails with ENOTCONN, for root too, and it
// needs no process. The overlay returns on top of it, so the directory never shows in between.
package placeholder

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/mounttable"
)

const (
	subtype = "tine-unavailable"
	// FilesystemType is that of a placeholder in mountinfo.
	FilesystemType = "fuse." + subtype
	// sourcePrefix precedes the mount's id, as in the source of its overlay.
	sourcePrefix = "tine:"
	// moveMountBeneath is MOVE_MOUNT_BENEATH of Linux 6.5, which package unix lacks.
	moveMountBeneath = 0x200
)

// Placeholder is the kernel's id of a placeholder mount, or 0 for none.
type Placeholder int

// Install mounts a placeholder for the mount with mountID on the directory target.
func Install(mountID string, target *os.File) (Placeholder, error) {
	return install(mountID, target, 0)
}

// CanInstallBeneath is false before Linux 6.5. A kernel checks the flags of move_mount before its descriptors.
var CanInstallBeneath = sync.OnceValue(func() bool {
	return !errors.Is(moveMount(-1, -1, moveMountBeneath), unix.EINVAL)
})

// InstallBeneath is Install under the overlay with the device number overlayDevice, whose root target must be.
// It fails before Linux 6.5.
func InstallBeneath(mountID string, target *os.File, overlayDevice uint64) (Placeholder, error) {
	if device, _ := fd.GetIdentity(int(target.Fd())); device == 0 || device != overlayDevice {
		return 0, fmt.Errorf("the overlay of mount %s is not at its path", mountID)
	}
	return install(mountID, target, moveMountBeneath)
}

// ReplaceCopy puts a placeholder in the place of a copy of a detached overlay, which has the descriptor root and is in
// the mount namespace of process. It needs Linux 6.5, and cannot change a user namespace's.
func ReplaceCopy(mountID, process string, root int) error {
	mount, err := createMount(mountID)
	if err != nil {
		return err
	}
	defer fd.Close(mount)
	return fd.RunInMountNamespace(process, func() error {
		if err := unix.Fchdir(root); err != nil {
			return os.NewSyscallError("fchdir", err)
		}
		if err := moveMount(mount, root, moveMountBeneath); err != nil {
			return err
		}
		return os.NewSyscallError("umount2", unix.Unmount(".", unix.MNT_DETACH))
	})
}

func install(mountID string, target *os.File, flags int) (Placeholder, error) {
	mount, err := createMount(mountID)
	if err != nil {
		return 0, err
	}
	defer fd.Close(mount)
	id, err := fd.GetMountID(mount)
	if err == nil {
		err = moveMount(mount, int(target.Fd()), flags)
	}
	if err != nil {
		return 0, err
	}
	return Placeholder(id), nil
}

func createMount(mountID string) (int, error) {
	device, err := unix.Open("/dev/fuse", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return -1, fmt.Errorf("open /dev/fuse: %w", err)
	}
	defer fd.Close(device)
	return fd.CreateMount("fuse", 0, "source="+sourcePrefix+mountID, "subtype="+subtype,
		"fd="+strconv.Itoa(device), "rootmode=40000", "user_id=0", "group_id=0", "allow_other")
}

func moveMount(mount, target, flags int) error {
	flags |= unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_EMPTY_PATH
	return os.NewSyscallError("move_mount", unix.MoveMount(mount, "", target, "", flags))
}

// tableReader reads the mount table of this namespace.
var tableReader = mounttable.SharedReader[*mountinfo.Info]{
	Read: func(isSelected func(*mountinfo.Info) bool) ([]*mountinfo.Info, error) {
		return mountinfo.GetMounts(func(mount *mountinfo.Info) (skip, stop bool) { return !isSelected(mount), false })
	},
}

func listMounts() ([]*mountinfo.Info, error) {
	return tableReader.List(func(mount *mountinfo.Info) bool { return mount.FSType == FilesystemType })
}

// Candidates are the placeholders with the id of one mount, oldest first. Propagation makes copies of a placeholder,
// and a daemon on a copy of the data directory has the same ids.
type Candidates []*mountinfo.Info

// List returns the placeholders of this mount namespace, by the id of their mount.
func List() (map[string]Candidates, error) {
	mounts, err := listMounts()
	placeholders := map[string]Candidates{}
	for _, mount := range mounts {
		id := strings.TrimPrefix(mount.Source, sourcePrefix)
		placeholders[id] = append(placeholders[id], mount)
	}
	return placeholders, err
}

// Choose returns the placeholder of the mount that was made at path, or 0.
func (c Candidates) Choose(path string) Placeholder {
	for _, mount := range c {
		if mount.Mountpoint == path {
			return Placeholder(mount.ID)
		}
	}
	if len(c) == 0 {
		return 0
	}
	// Only a rename of a parent takes a placeholder elsewhere, and the directory goes with it.
	directory, err := OpenPath(path)
	if err != nil {
		return Placeholder(c[0].ID)
	}
	_ = directory.Close() // It was opened with O_PATH.
	return 0
}

// ErrNotAtPath means that a placeholder has been unmounted, covered, or moved by the rename of a parent.
// After any other error of Open or Remove it may still be at its path.
var ErrNotAtPath = errors.New("the placeholder is not at its path")

// Open returns the root of p with O_PATH. It fails unless p is the top mount at path.
func (p Placeholder) Open(path string) (*os.File, error) {
	root, err := OpenPath(path)
	if errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP) {
		return nil, fmt.Errorf("%w: %w", ErrNotAtPath, err)
	} else if err != nil {
		return nil, err
	}
	id, err := fd.GetMountID(int(root.Fd()))
	if err == nil && Placeholder(id) != p {
		err = fmt.Errorf("%w: %s is in mount %d, expected %d", ErrNotAtPath, path, id, p)
	}
	if err != nil {
		return nil, errors.Join(err, root.Close())
	}
	return root, nil
}

// OpenPath opens path with O_PATH, which sends no request to a filesystem that is mounted there.
func OpenPath(path string) (*os.File, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// Remove unmounts p, which was installed at path, wherever a rename has taken it. It does nothing if p is 0 or has been
// unmounted. path may be empty.
func (p Placeholder) Remove(path string) error {
	if p == 0 {
		return nil
	}
	root, err := p.openAnywhere(path)
	if root == nil {
		return err
	}
	err = unix.Unmount(fd.GetPath(int(root.Fd())), unix.MNT_DETACH)
	return errors.Join(os.NewSyscallError("umount2", err), root.Close())
}

// openAnywhere reads the mount table only if p has left path. It returns nil and no error if p has been unmounted.
func (p Placeholder) openAnywhere(path string) (*os.File, error) {
	if root, err := p.Open(path); err == nil {
		// The kernel reuses the id of an unmounted placeholder.
		if errors.Is(unix.Fstatfs(int(root.Fd()), &unix.Statfs_t{}), unix.ENOTCONN) {
			return root, nil
		}
		_ = root.Close() // It was opened with O_PATH.
	}
	mounts, err := listMounts()
	index := slices.IndexFunc(mounts, func(mount *mountinfo.Info) bool { return Placeholder(mount.ID) == p })
	if index < 0 {
		return nil, err
	}
	return p.Open(mounts[index].Mountpoint)
}
