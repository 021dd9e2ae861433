package localdir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// GetDescriptorPath returns a path that names file itself, whatever happens to the path by which it was opened.
func GetDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// OpenOwnedDirectory opens the directory at path with the rights of identity, and creates it if it is missing.
// It must belong to identity unless that is root.
func OpenOwnedDirectory(path string, identity caller.Identity) (directory *os.File, isCreated bool, err error) {
	if !filepath.IsAbs(path) {
		return nil, false, errcode.InvalidArgument.Errorf("path %q is not absolute", path)
	}
	open := func() (err error) {
		directory, err = openCallerDirectory(path)
		return err
	}
	err = identity.Do(open)
	isCreated = errors.Is(err, fs.ErrNotExist)
	if isCreated {
		err = createDirectory(path, identity)
		if err == nil {
			err = identity.Do(open)
		}
	}
	if errors.Is(err, unix.ENOTDIR) {
		return nil, false, errcode.InvalidArgument.Errorf("%q is not a directory: give a new or empty directory", path)
	} else if err != nil {
		return nil, false, fmt.Errorf("%w; give a directory that uid %d can create or owns", err, identity.UID)
	}
	if err := checkOwner(directory, identity); err != nil {
		return nil, false, errors.Join(err, directory.Close())
	}
	return directory, isCreated, nil
}

// createDirectory is os.MkdirAll with the rights of identity. It follows no link of /proc.
func createDirectory(path string, identity caller.Identity) error {
	resolved, err := ResolvePath(path, identity)
	if err != nil {
		return err
	}
	return identity.Do(func() error {
		created, err := openResolvedPath(resolved, true)
		if err != nil {
			return err
		}
		return created.Close()
	})
}

func checkOwner(directory *os.File, identity caller.Identity) error {
	var status unix.Stat_t
	if err := unix.Fstat(int(directory.Fd()), &status); err != nil {
		return err
	}
	if !identity.IsRoot() && status.Uid != identity.UID {
		return errcode.PermissionDenied.Errorf(
			"directory %q belongs to uid %d: give one that uid %d owns", directory.Name(), status.Uid, identity.UID,
		)
	}
	return nil
}

// OpenEmptyDirectory is OpenOwnedDirectory for a directory that must also be empty.
func OpenEmptyDirectory(path string, identity caller.Identity) (directory *os.File, isCreated bool, err error) {
	directory, isCreated, err = OpenOwnedDirectory(path, identity)
	if err != nil {
		return nil, false, err
	}
	if err := checkEmpty(directory); err != nil {
		return nil, false, errors.Join(err, directory.Close())
	}
	return directory, isCreated, nil
}

// checkEmpty needs a directory that has not been read yet.
func checkEmpty(directory *os.File) error {
	names, err := directory.Readdirnames(1)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	return newNotEmptyError(directory, names[0])
}

func newNotEmptyError(directory *os.File, name string) error {
	return errcode.AlreadyExists.Errorf(
		"directory %q is not empty, it holds %q: give a new or empty directory", directory.Name(), name)
}
