package gitmount

import (
	"errors"
	"io/fs"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/git/gitindex"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// openBeneath opens path without following a symlink, leaving the directory's mount, or waiting on a FIFO.
func openBeneath(directory *os.File, path string, flags int) (*os.File, error) {
	how := unix.OpenHow{
		Flags:   uint64(flags | unix.O_CLOEXEC | unix.O_NOFOLLOW),
		Resolve: unix.RESOLVE_BENEATH | unix.RESOLVE_NO_SYMLINKS | unix.RESOLVE_NO_XDEV,
	}
	if flags&unix.O_PATH == 0 {
		how.Flags |= unix.O_NONBLOCK
	}
	if flags&unix.O_CREAT != 0 {
		how.Mode = 0o600
	}
	descriptor, err := fd.OpenConfined(int(directory.Fd()), path, &how)
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(descriptor), path), nil
}

// isAbsent reports whether openBeneath failed because the path is not a plain name of the expected type.
func isAbsent(err error) bool {
	return errors.Is(err, unix.ENOENT) || errors.Is(err, unix.ENOTDIR) || errors.Is(err, unix.ELOOP)
}

// getDescriptorPath returns the link that stands for a descriptor of this process.
func getDescriptorPath(descriptor int) string { return "/proc/self/fd/" + strconv.Itoa(descriptor) }

// closeFile closes a file that holds no unwritten data.
func closeFile(file *os.File) { _ = file.Close() }

// openIndex is a mount's .git/index.
type openIndex struct {
	*gitindex.File
	content *os.File
	stat    unix.Stat_t
}

func openMountIndex(root *os.File) (*openIndex, error) {
	content, err := openBeneath(root, indexPath, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	index := &openIndex{content: content}
	err = unix.Fstat(int(content.Fd()), &index.stat)
	if err == nil {
		index.File, err = gitindex.Open(content, index.stat.Size)
	}
	if err != nil {
		closeFile(content)
		return nil, err
	}
	return index, nil
}

// fileID identifies a file among all mounts.
type fileID struct{ device, inode uint64 }

func getFileID(stat *unix.Stat_t) fileID { return fileID{stat.Dev, stat.Ino} }
