package localdir

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// removeTree removes the entry name of parent with everything below it, whatever the modes of its directories.
// It follows no symlink and enters no other mount. It goes on after a failure, and returns the first one.
func removeTree(parent int, name string) error {
	err := unix.Unlinkat(parent, name, 0)
	if errors.Is(err, unix.EISDIR) {
		err = removeDirectoryTree(parent, name)
	}
	if errors.Is(err, unix.ENOENT) {
		return nil
	}
	return err
}

func removeDirectoryTree(parent int, name string) error {
	directory, err := unix.Openat2(parent, name, &unix.OpenHow{
		Flags:   unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC,
		Resolve: unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	})
	if err != nil {
		return fmt.Errorf("remove directory %q: %w", name, err)
	}
	defer fd.Close(directory)
	_ = unix.Chmod(fd.GetPath(directory), 0o700) // The following calls fail if this was needed.
	children, firstErr := fd.ReadNamesAt(directory, ".")
	for _, child := range children {
		if err := removeTree(directory, child); firstErr == nil {
			firstErr = err
		}
	}
	if firstErr != nil {
		return firstErr
	}
	return os.NewSyscallError("rmdir", unix.Unlinkat(parent, name, unix.AT_REMOVEDIR))
}
