package localdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// maxSymlinkCount is the kernel's limit for one path.
const maxSymlinkCount = 40

// errProcPath rejects a path through /proc, where "self" and the rights to a process's links are the daemon's.
var errProcPath = errcode.PermissionDenied.Errorf(
	"the daemon uses no path through /proc: give the directory's own path")

// DirectoryID is the device and inode number of a directory.
type DirectoryID struct{ Device, Inode uint64 }

// GetDirectoryID sends no request to a FUSE server.
func GetDirectoryID(directory *os.File) DirectoryID {
	device, inode := fd.GetIdentity(int(directory.Fd()))
	return DirectoryID{Device: device, Inode: inode}
}

// FindDirectoryID is GetDirectoryID for a path without symlinks, with the rights of identity.
func FindDirectoryID(path string, identity caller.Identity) (id DirectoryID, err error) {
	err = identity.Do(func() error {
		directory, err := openResolvedPath(path, false)
		if err != nil {
			return err
		}
		id = GetDirectoryID(directory)
		return directory.Close()
	})
	return id, err
}

// Resolver resolves absolute paths as the kernel does for a process, except that their end need not exist.
type Resolver struct {
	// Root is a path by which this process reaches the root directory of that process.
	Root     string
	Identity caller.Identity
	// IsFinal, if not nil, ends the resolution at a path without ".." that needs no further lookup.
	IsFinal func(path string) bool
}

// Resolution is the result of a Resolver.
type Resolution struct {
	// Directory is the last directory that the resolution entered, with no symlink. Rest is relative to it.
	Directory, Rest string
	// ID is that of Directory, and ParentID that of its parent, or zero if the last step was not down from there.
	ID, ParentID DirectoryID
}

// GetPath returns the whole resolved path.
func (r Resolution) GetPath() string { return filepath.Join(r.Directory, r.Rest) }

// Resolve follows the symlinks and ".." in path, up to the first name that is missing or is no directory.
func (r Resolver) Resolve(path string) (Resolution, error) {
	if !filepath.IsAbs(path) {
		return Resolution{}, errcode.InvalidArgument.Errorf("path %q is not absolute", path)
	}
	root, err := os.OpenFile(r.Root, unix.O_PATH|unix.O_DIRECTORY, 0)
	if err != nil {
		return Resolution{}, err
	}
	defer func() { _ = root.Close() }() // It was opened with O_PATH.
	walk := &pathWalk{root: root, directory: root, names: splitPath(path), result: Resolution{Directory: "/"}}
	defer walk.enterDirectory(root, "/")
	if err := r.Identity.Do(func() error { return walk.run(r.IsFinal) }); err != nil {
		return Resolution{}, fmt.Errorf("resolve %q as uid %d: %w", path, r.Identity.UID, err)
	}
	walk.result.ID = GetDirectoryID(walk.directory)
	walk.result.Rest = filepath.Join(walk.names...)
	return walk.result, nil
}

// HasDotDot reports whether a component of path is "..", so that filepath.Clean may change its meaning.
func HasDotDot(path string) bool { return slices.Contains(splitPath(path), "..") }

func splitPath(path string) []string {
	return slices.DeleteFunc(strings.Split(path, "/"), func(name string) bool { return name == "" || name == "." })
}

// pathWalk is the state of one resolution. names is what remains to be looked up in directory.
type pathWalk struct {
	root, directory *os.File
	names           []string
	symlinkCount    int
	result          Resolution
}

func (w *pathWalk) run(isFinal func(path string) bool) error {
	for len(w.names) > 0 {
		hasDotDot := slices.Contains(w.names, "..")
		if !hasDotDot && isFinal != nil && isFinal(filepath.Join(w.result.Directory, filepath.Join(w.names...))) {
			return nil
		}
		switch err := w.lookUpName(w.names[0]); {
		case !hasDotDot && (errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR)):
			return nil
		case errors.Is(err, unix.ENOTDIR), errors.Is(err, unix.ELOOP), errors.Is(err, unix.ENAMETOOLONG):
			return errcode.InvalidArgument.Errorf("%w", err)
		case errors.Is(err, unix.ENOTCONN):
			return errcode.Unavailable.Errorf("%w", err)
		case err != nil:
			return err
		}
	}
	return nil
}

func (w *pathWalk) lookUpName(name string) error {
	if name == ".." && w.result.Directory == "/" {
		w.names = w.names[1:]
		return nil
	}
	child, err := openAt(w.directory, name, unix.O_PATH|unix.O_DIRECTORY, 0)
	if errors.Is(err, unix.ENOTDIR) {
		return w.followSymlink(name)
	} else if err != nil {
		return err
	}
	parentID := GetDirectoryID(w.directory)
	w.enterDirectory(child, filepath.Join(w.result.Directory, name))
	if name != ".." {
		w.result.ParentID = parentID
	}
	w.names = w.names[1:]
	return nil
}

// followSymlink returns ENOTDIR if name is no symlink.
func (w *pathWalk) followSymlink(name string) error {
	descriptor := int(w.directory.Fd())
	target := make([]byte, unix.PathMax)
	length, err := fd.RetryWithResult(func() (int, error) { return unix.Readlinkat(descriptor, name, target) })
	if errors.Is(err, unix.EINVAL) {
		return unix.ENOTDIR
	} else if err != nil {
		return err
	}
	if isInProc(w.directory) {
		return errProcPath
	}
	// The kernel applies fs.protected_symlinks before it rejects the symlink with ELOOP.
	how := unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_SYMLINKS}
	if replaced, err := unix.Openat2(descriptor, name, &how); err == nil {
		fd.Close(replaced)
	} else if errors.Is(err, unix.EACCES) {
		return err
	}
	w.symlinkCount++
	if w.symlinkCount > maxSymlinkCount {
		return unix.ELOOP
	}
	w.names = append(splitPath(string(target[:length])), w.names[1:]...)
	if len(w.names) > unix.PathMax/2 {
		return unix.ENAMETOOLONG
	}
	if target[0] == '/' {
		w.enterDirectory(w.root, "/")
	}
	return nil
}

func (w *pathWalk) enterDirectory(directory *os.File, path string) {
	if w.directory != w.root {
		_ = w.directory.Close() // It was opened with O_PATH.
	}
	w.directory = directory
	w.result = Resolution{Directory: path}
}

func isInProc(directory *os.File) bool {
	var filesystem unix.Statfs_t
	return unix.Fstatfs(int(directory.Fd()), &filesystem) == nil && filesystem.Type == unix.PROC_SUPER_MAGIC
}

// openCallerDirectory opens a directory that a caller has named, for reading. It follows ordinary symlinks only.
func openCallerDirectory(path string) (*os.File, error) {
	how := unix.OpenHow{Flags: unix.O_RDONLY | unix.O_DIRECTORY | unix.O_CLOEXEC, Resolve: unix.RESOLVE_NO_MAGICLINKS}
	descriptor, err := fd.RetryWithResult(func() (int, error) { return unix.Openat2(unix.AT_FDCWD, path, &how) })
	if errors.Is(err, unix.ELOOP) {
		return nil, errcode.PermissionDenied.Errorf("path %q has a link of /proc, or a loop of symlinks", path)
	} else if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	directory := os.NewFile(uintptr(descriptor), path)
	if isInProc(directory) {
		return nil, errors.Join(fmt.Errorf("path %q: %w", path, errProcPath), directory.Close())
	}
	return directory, nil
}
