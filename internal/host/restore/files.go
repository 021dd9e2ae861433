package restore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// conflictError rejects a restore because of what a job has done at a path.
type conflictError struct{ error }

func (e conflictError) Unwrap() error { return e.error }

// newConflictError is errcode.Busy for git's own files, whose writer ends by itself.
func newConflictError(path, reason string) error {
	code := errcode.UnsavedChanges
	if getRole(path) == roleGit {
		code = errcode.Busy
	}
	return conflictError{code.Errorf("%q %s, and restore again", path, reason)}
}

func newChangedError(path string) error {
	return newConflictError(path, "has changed since the checkpoint that preceded the restore: stop the writer")
}

func isConflict(err error) bool { return errors.As(err, &conflictError{}) }

// newPathError names path in the error of a system call. A name that came or went is a conflict.
func newPathError(operation, path string, err error) error {
	switch {
	case err == nil:
		return nil
	case fd.IsReplaced(err), errors.Is(err, unix.EEXIST):
		return newChangedError(path)
	case errors.Is(err, unix.EBUSY):
		return newMountPointError(path)
	default:
		return fmt.Errorf("%s %q: %w", operation, path, err)
	}
}

func newMountPointError(path string) error {
	return errcode.Busy.Errorf("%q is a mount point: unmount it, and restore again", path)
}

func getDescriptor(file *os.File) int { return int(file.Fd()) }

// closeFile is for files that were opened read-only.
func closeFile(file *os.File) { _ = file.Close() }

// openBeneath opens a file or directory for reading, and follows no symlink.
func openBeneath(parent *os.File, path string) (*os.File, error) {
	descriptor, err := fd.OpenBeneath(getDescriptor(parent), "./"+path)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// useParent calls use with the directory of path and its last component.
func useParent(root *os.File, path string, use func(parent *os.File, name string) error) error {
	nameIndex := strings.LastIndexByte(path, '/') + 1
	parent, err := openBeneath(root, path[:nameIndex])
	if err != nil {
		return newPathError("open the directory of", path, err)
	}
	defer closeFile(parent)
	return use(parent, path[nameIndex:])
}

// readStatus returns nil if there is no such name.
func readStatus(directory *os.File, name string) (*unix.Stat_t, error) {
	var status unix.Stat_t
	err := unix.Fstatat(getDescriptor(directory), name, &status, unix.AT_SYMLINK_NOFOLLOW)
	if errors.Is(err, unix.ENOENT) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return &status, nil
}

// getType returns 0 for no file, and for a type that snapshots do not store.
func getType(status *unix.Stat_t) tree.Type {
	if status == nil {
		return 0
	}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFREG:
		return tree.File
	case unix.S_IFDIR:
		return tree.Directory
	case unix.S_IFLNK:
		return tree.Symlink
	default:
		return 0
	}
}

func getModTime(status *unix.Stat_t) tree.Timestamp {
	return tree.Timestamp{Seconds: status.Mtim.Sec, Nanoseconds: uint32(status.Mtim.Nsec)}
}

func setModTime(file *os.File, modTime tree.Timestamp) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_OMIT}, {Sec: modTime.Seconds, Nsec: int64(modTime.Nanoseconds)}}
	return setTimesAt(file, "", times, unix.AT_EMPTY_PATH)
}

// copyUp makes the overlay copy name into the layer. Setting the atime does that, and changes nothing that is saved.
func copyUp(directory *os.File, name string) error {
	times := []unix.Timespec{{Nsec: unix.UTIME_NOW}, {Nsec: unix.UTIME_OMIT}}
	return setTimesAt(directory, name, times, unix.AT_SYMLINK_NOFOLLOW)
}

// keepModTime calls change, and then gives file, which may be a directory, its mtime back.
func keepModTime(file *os.File, change func() error) error {
	var status unix.Stat_t
	if err := unix.Fstat(getDescriptor(file), &status); err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	failpoint.Pause("restore-directory-mtime")
	return setModTime(file, getModTime(&status))
}

// repairRootModTime undoes what an earlier process left if it died in keepModTime, while it created or removed the
// staging directory. No journal exists at those times.
func (c *Config) repairRootModTime(storedTime tree.Timestamp) error {
	if !c.NotBefore.IsZero() {
		return c.RootTimeRepair.apply(c.Root)
	}
	status, err := readStatus(c.Root, ".")
	if status == nil || c.Views.GetStoredTime(getModTime(status)) == storedTime {
		return err
	}
	// A root that a job has made immutable must not keep the restore pending.
	if err := setModTime(c.Root, storedTime); !errors.Is(err, unix.EPERM) {
		return err
	}
	return nil
}

func isDirectory(entry *tree.Entry) bool { return entry != nil && entry.Type == tree.Directory }

// Touch changes the ctime of the entry at path, and nothing that is saved. A path that has gone is no error.
func Touch(root *os.File, path string) error {
	return ignoreConflict(useParent(root, path, func(parent *os.File, name string) error {
		return newPathError("touch", path, copyUp(parent, cmp.Or(name, ".")))
	}))
}
