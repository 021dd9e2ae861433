package job

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// ensureDirectory makes path exist in this namespace. The daemon has created it if the caller may do so, unless the
// caller has another filesystem there. If the caller cannot write to its deepest ancestor, a read-only stand-in for
// that ancestor loses nothing.
func ensureDirectory(path string) error {
	defer unix.Umask(unix.Umask(0))
	ancestor := path
	for {
		// Unlike stat, this accepts a placeholder that has just propagated here.
		descriptor, err := unix.Open(ancestor, unix.O_PATH|unix.O_CLOEXEC, 0)
		if err == nil {
			defer fd.Close(descriptor)
			if ancestor == path || createBelow(descriptor, strings.TrimPrefix(path, ancestor)) {
				return nil
			}
			break
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return err
		}
		ancestor = filepath.Dir(ancestor)
	}
	standIn, err := replaceDirectory(ancestor)
	if err != nil {
		return fmt.Errorf("replace %q: %w", ancestor, err)
	}
	if ancestor == "/" { // A mount on the root directory has no effect on a process's own root.
		if err := errors.Join(unix.Fchdir(standIn), unix.Chroot(".")); err != nil {
			return err
		}
	}
	err = os.MkdirAll(path, 0o755)
	readOnly := &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}
	return errors.Join(err, unix.MountSetattr(standIn, "", unix.AT_EMPTY_PATH, readOnly))
}

// createBelow creates relativePath in the directory ancestor, unless that would change a workspace.
func createBelow(ancestor int, relativePath string) (isCreated bool) {
	kernelMountID, err := fd.GetMountID(ancestor)
	if _, isWorkspace := findWorkspace(uint64(kernelMountID)); err != nil || isWorkspace {
		return false
	}
	// An empty directory can be the mount point of a workspace that this namespace does not show, and must stay empty.
	// A sticky one is for temporary files.
	var status unix.Stat_t
	names, _ := fd.ReadNamesAt(ancestor, ".")
	if len(names) == 0 && (unix.Fstat(ancestor, &status) != nil || status.Mode&unix.S_ISVTX == 0) {
		return false
	}
	root, err := os.OpenRoot(fd.GetPath(ancestor))
	if err != nil {
		return false
	}
	defer root.Close() //nolint:errcheck // It was opened read-only.
	return root.MkdirAll(strings.TrimPrefix(relativePath, "/"), 0o755) == nil
}

// replaceDirectory mounts a tmpfs on path that shows each of path's entries, and returns its descriptor.
func replaceDirectory(path string) (standIn int, err error) {
	entries, err := os.ReadDir(path)
	if errors.Is(err, fs.ErrPermission) && pathExists(path+"/.") {
		return 0, fmt.Errorf("the caller may search it but not list it, so the command would lose its entries: %w", err)
	} else if err != nil && !errors.Is(err, fs.ErrPermission) {
		return 0, err
	}
	original, err := unix.Open(path, unix.O_PATH|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, err
	}
	standIn, err = fd.CreateMount("tmpfs", 0, "mode=755")
	if err != nil {
		return 0, err
	}
	const flags = unix.MOVE_MOUNT_F_EMPTY_PATH | unix.MOVE_MOUNT_T_EMPTY_PATH
	if err := unix.MoveMount(standIn, "", original, "", flags); err != nil {
		return 0, err
	}
	for _, entry := range entries {
		err := showEntry(original, standIn, entry)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) {
			return 0, fmt.Errorf("show %q: %w", entry.Name(), err)
		}
	}
	return standIn, nil
}

// showEntry makes an entry of the directory source appear in the directory target.
func showEntry(source, target int, entry fs.DirEntry) error {
	name := entry.Name()
	if entry.Type() == fs.ModeSymlink {
		text := make([]byte, unix.PathMax)
		length, err := unix.Readlinkat(source, name, text)
		if err != nil {
			return err
		}
		return unix.Symlinkat(string(text[:length]), target, name)
	}
	tree, err := unix.OpenTree(source, name, unix.OPEN_TREE_CLONE|unix.AT_RECURSIVE|unix.AT_NO_AUTOMOUNT)
	if err != nil {
		return err
	}
	defer fd.Close(tree)
	if entry.IsDir() {
		err = unix.Mkdirat(target, name, 0)
	} else {
		err = unix.Mknodat(target, name, unix.S_IFREG, 0)
	}
	if err != nil {
		return err
	}
	return unix.MoveMount(tree, "", target, name, unix.MOVE_MOUNT_F_EMPTY_PATH)
}
