package resources

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// createOverlays returns the Mount and the Upper of each of directories, also those that precede an error.
// Only root can make them for any user: in a user namespace overlayfs rejects a directory with a mount below it, and
// cannot copy up a directory of another owner.
func (s *Server) createOverlays(
	peer caller.Peer, runner caller.Process, mountID string, directories []string,
) (descriptors []int, err error) {
	if len(directories) == 0 {
		return nil, nil
	}
	lowers, err := copyDirectories(peer.ProcessID, peer.Identity, directories)
	defer fd.CloseAll(lowers)
	if err != nil {
		return nil, err
	}
	state, err := s.states.create(runner)
	if err != nil {
		return nil, fmt.Errorf("create the directory for the job's private files: %w", err)
	}
	defer fd.Close(state)
	saved := description{Runner: runner, MountID: mountID}
	err = s.template.runInCopy(func() error {
		if err := attachAtRoot(state); err != nil {
			return err
		}
		for index, path := range directories {
			overlay, err := createOverlay(lowers[index:index+1], state, strconv.Itoa(index))
			if errors.Is(err, unix.EINVAL) {
				overlay, err = s.createNestedOverlay(peer, path, lowers[index], state, strconv.Itoa(index))
			}
			if err != nil {
				return fmt.Errorf("create a private view of %q: %w", path, err)
			}
			descriptors = append(descriptors, overlay.Mount, overlay.Upper)
			device, _ := fd.GetIdentity(overlay.Mount)
			saved.Views = append(saved.Views, view{Path: path, Device: device})
		}
		return nil
	})
	return descriptors, errors.Join(err, s.states.describe(saved))
}

// createNestedOverlay is createOverlay for a lower that is the Overlay of an enclosing job. The kernel stacks only two
// overlays, so the new one takes the layers of the enclosing ones as its own lower layers.
func (s *Server) createNestedOverlay(peer caller.Peer, path string, lower, state int, name string) (Overlay, error) {
	var uppers, bases []int
	defer func() { fd.CloseAll(slices.Concat(uppers, bases)) }()
	// The calling thread is in another mount namespace than the daemon.
	err := fd.RunOnDisposableThread(func() error {
		ancestors, _ := peer.ListAncestors() // The layers that are found by then are valid.
		for _, ancestor := range ancestors {
			device, _ := fd.GetIdentity(lower)
			upper, err := s.states.copyUpper(ancestor, view{Path: path, Device: device})
			if err != nil { // ancestor is not the runner that has made lower.
				continue
			}
			uppers = append(uppers, upper)
			beneath, err := copyDirectories(ancestor.ID, peer.Identity, []string{path})
			if err != nil {
				return err
			}
			lower = beneath[0]
			bases = append(bases, lower)
		}
		return nil
	})
	if err != nil {
		return Overlay{}, err
	}
	if len(uppers) == 0 {
		return Overlay{}, errcode.Unsupported.Errorf(
			"overlayfs rejects its filesystem or that of the daemon's data directory, or is nested too deeply there")
	}
	overlay, err := createOverlay(append(slices.Clone(uppers), lower), state, name)
	if errors.Is(err, unix.ELOOP) { // overlayfs rejects a layer that contains another.
		err = errcode.Unsupported.Errorf(
			"it contains the daemon's data directory, so isolated jobs nest only two deep")
	}
	return overlay, err
}

// copyDirectories returns a detached mount of each of a process's directories, also those that precede an error.
func copyDirectories(processID int, identity caller.Identity, paths []string) (mounts []int, err error) {
	root, err := unix.Open(getProcessPath(processID, "root"), unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the root directory of process %d: %w", processID, err)
	}
	defer fd.Close(root)
	err = fd.RunInMountNamespace(strconv.Itoa(processID), func() error {
		for _, path := range paths {
			mount, err := copyDirectory(root, path, identity)
			if err != nil {
				return fmt.Errorf("open %q: %w", path, err)
			}
			mounts = append(mounts, mount)
		}
		return nil
	})
	return mounts, err
}

func copyDirectory(root int, path string, identity caller.Identity) (int, error) {
	directory := -1
	defer func() { fd.Close(directory) }()
	err := identity.Do(func() (err error) {
		directory, err = unix.Openat2(root, path, &unix.OpenHow{
			Flags:   unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC,
			Resolve: unix.RESOLVE_IN_ROOT | unix.RESOLVE_NO_SYMLINKS,
		})
		if err != nil {
			return err
		}
		return unix.Faccessat2(directory, "", unix.W_OK|unix.X_OK, unix.AT_EMPTY_PATH|unix.AT_EACCESS)
	})
	if errors.Is(err, os.ErrPermission) {
		return 0, errcode.PermissionDenied.Errorf("uid %d may not write to it", identity.UID)
	} else if err != nil {
		return 0, err
	}
	return fd.CloneMount(directory, "", 0, unix.MS_PRIVATE)
}

// attachAtRoot stacks a private mount on the root directory, which changes no path of this thread.
func attachAtRoot(mount int) error {
	return os.NewSyscallError("move_mount", unix.MoveMount(mount, "", unix.AT_FDCWD, "/", unix.MOVE_MOUNT_F_EMPTY_PATH))
}

// createOverlay keeps the changes of lowers, topmost first, below name in state. They stay in memory if the first
// and only one is a tmpfs.
func createOverlay(lowers []int, state int, name string) (overlay Overlay, err error) {
	var status unix.Stat_t
	var filesystem unix.Statfs_t
	err = errors.Join(unix.Fstat(lowers[0], &status), unix.Fstatfs(lowers[0], &filesystem))
	var lowerPaths []string
	for _, lower := range lowers {
		err = errors.Join(err, attachAtRoot(lower))
		lowerPaths = append(lowerPaths, fd.GetPath(lower))
	}
	if err != nil {
		return Overlay{}, err
	}
	if filesystem.Type == unix.TMPFS_MAGIC && len(lowers) == 1 {
		size := filesystem.Blocks * uint64(filesystem.Bsize)
		state, err = fd.CreateMount("tmpfs", 0, "mode=700", "size="+strconv.FormatUint(size, 10))
		if err != nil {
			return Overlay{}, err
		}
		defer fd.Close(state)
		if err := attachAtRoot(state); err != nil {
			return Overlay{}, err
		}
	}
	upper := fd.GetPath(state) + "/" + name
	work, err := os.MkdirTemp(fd.GetPath(state), "work") // A failed attempt may have marked an earlier one.
	err = errors.Join(err, os.MkdirAll(upper, 0o700),
		os.Chown(upper, int(status.Uid), int(status.Gid)), unix.Chmod(upper, status.Mode&0o7777))
	if err != nil {
		return Overlay{}, err
	}
	// Without redirects and metadata-only copies, upper holds each changed file whole, at its own path.
	// Nothing reads it after a crash, so it is volatile. Otherwise each unmount would sync its filesystem.
	overlay.Mount, err = fd.CreateMount("overlay", 0, "source=tine-private",
		"lowerdir="+strings.Join(lowerPaths, ":"), "upperdir="+upper, "workdir="+work,
		"redirect_dir=nofollow", "metacopy=off", "index=off", "xino=auto", "volatile")
	if err != nil {
		return Overlay{}, err
	}
	overlay.Upper, err = fd.OpenDirectory(state, name)
	if err != nil {
		fd.Close(overlay.Mount)
	}
	return overlay, err
}
