// Package localdir converts between snapshots and directories of the host's filesystems.
// Below the directory that it is given it follows no symlink, and it works on paths of any length.
package localdir

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// openAt opens name, which is not a symlink, in directory.
func openAt(directory *os.File, name string, flags int, mode uint32) (*os.File, error) {
	descriptor, err := fd.RetryWithResult(func() (int, error) {
		// O_NONBLOCK keeps the call from waiting if the name has become a FIFO.
		return unix.Openat(int(directory.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC|unix.O_NONBLOCK, mode)
	})
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: name, Err: err}
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

func openDirectoryAt(directory *os.File, name string) (*os.File, error) {
	return openAt(directory, name, unix.O_RDONLY|unix.O_DIRECTORY, 0)
}

func getModTime(status *unix.Stat_t) tree.Timestamp {
	return tree.Timestamp{Seconds: status.Mtim.Sec, Nanoseconds: uint32(status.Mtim.Nsec)}
}
