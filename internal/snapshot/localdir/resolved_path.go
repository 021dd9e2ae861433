package localdir

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// ReopenOwnedDirectory is OpenOwnedDirectory for a path that had no symlink when it was chosen. It rejects one now:
// a job that can write to a parent would otherwise choose where root mounts. The result has O_PATH.
func ReopenOwnedDirectory(path string, identity caller.Identity) (directory *os.File, err error) {
	err = identity.Do(func() (err error) {
		directory, err = openResolvedPath(path, true)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := checkOwner(directory, identity); err != nil {
		return nil, errors.Join(err, directory.Close())
	}
	return directory, nil
}

// RemoveDirectory removes the empty directory at path, which must have no symlink, with the rights of identity.
func RemoveDirectory(path string, identity caller.Identity) error {
	return UseResolvedPath(path, identity, func(pinnedPath string) error {
		return os.NewSyscallError("rmdir", unix.Rmdir(pinnedPath))
	})
}

// UseResolvedPath calls use with the rights of identity, unless a parent of the absolute path is a symlink.
// pinnedPath names the same entry whatever happens to the parents, and is short enough for a socket address.
func UseResolvedPath(path string, identity caller.Identity, use func(pinnedPath string) error) error {
	return identity.Do(func() error {
		parent, err := openResolvedPath(filepath.Dir(path), false)
		if err != nil {
			return err
		}
		defer func() { _ = parent.Close() }()
		return use(filepath.Join(GetDescriptorPath(parent), filepath.Base(path)))
	})
}

// ResolveParents resolves the symlinks in those parents of path that exist, with the rights of identity.
func ResolveParents(path string, identity caller.Identity) (string, error) {
	if !filepath.IsAbs(path) {
		return "", errcode.InvalidArgument.Errorf("path %q is not absolute", path)
	}
	parent, name := filepath.Split("/" + strings.Trim(path, "/"))
	resolved, err := ResolvePath(parent, identity)
	return filepath.Join(resolved, name), err
}

// ResolvePath is ResolveParents that also resolves the last name of path, if it exists.
func ResolvePath(path string, identity caller.Identity) (string, error) {
	resolution, err := Resolver{Root: "/", Identity: identity}.Resolve(path)
	return resolution.GetPath(), err
}

// openResolvedPath opens the directory at an absolute path one component at a time, and follows no symlink.
func openResolvedPath(path string, createsMissing bool) (*os.File, error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY
	directory, err := os.OpenFile("/", flags, 0)
	for name := range strings.SplitSeq(path, "/") {
		if err != nil || name == "" {
			continue
		}
		parent := directory
		directory, err = openAt(parent, name, flags, 0)
		if createsMissing && errors.Is(err, fs.ErrNotExist) {
			err = unix.Mkdirat(int(parent.Fd()), name, 0o755)
			if err == nil || errors.Is(err, unix.EEXIST) {
				directory, err = openAt(parent, name, flags, 0)
			}
		}
		_ = parent.Close() // It was opened with O_PATH.
	}
	if errors.Is(err, unix.ENOTDIR) {
		return nil, errcode.FailedPrecondition.Errorf(
			"a directory of the path %q is now a symlink or a file: remove that", path,
		)
	} else if err != nil {
		return nil, fmt.Errorf("directory %q: %w", path, err)
	}
	return directory, nil
}
