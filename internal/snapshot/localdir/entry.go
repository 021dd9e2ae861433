package localdir

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// newEntryChange returns the change for name in directory, without the children of a directory.
// The change's Open has the rights of identity, and must not be called inside identity.Do.
func newEntryChange(
	identity caller.Identity, directory int, name string, status *unix.Stat_t,
) (snapshot.Change, error) {
	change := snapshot.Change{Name: name, Mode: status.Mode & tree.ModeMask, ModTime: getModTime(status)}
	switch status.Mode & unix.S_IFMT {
	case unix.S_IFDIR:
		change.Type = tree.Directory
	case unix.S_IFREG:
		expected := getSignature(status)
		change.Type = tree.File
		change.Size = status.Size
		change.Open = func() (snapshot.Content, error) { return openFile(identity, directory, name, expected) }
	case unix.S_IFLNK:
		target := make([]byte, tree.MaxSymlinkLength+1)
		length, err := unix.Readlinkat(directory, name, target)
		if err != nil {
			return change, fmt.Errorf("read symlink %q: %w", name, err)
		}
		change.Type = tree.Symlink
		change.Size = int64(length)
		change.Open = snapshot.OpenBytes(target[:length])
	default:
		return change, errcode.InvalidArgument.Errorf(
			"%q is a special file, which a snapshot cannot hold: remove or exclude it", name,
		)
	}
	return change, nil
}

// signature differs after any change to a file's content.
type signature struct {
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

func getSignature(status *unix.Stat_t) signature {
	return signature{inode: status.Ino, size: status.Size, changeTime: status.Ctim}
}

// fileContent uses a bare descriptor, which spares the system calls that os.File makes to register with the poller.
type fileContent struct {
	descriptor int
	expected   signature
}

func openFile(identity caller.Identity, directory int, name string, expected signature) (snapshot.Content, error) {
	content := &fileContent{expected: expected}
	return content, identity.Do(func() (err error) {
		content.descriptor, err = unix.Openat(
			directory, name, unix.O_RDONLY|unix.O_NOFOLLOW|unix.O_CLOEXEC|unix.O_NONBLOCK, 0,
		)
		return os.NewSyscallError("open", err)
	})
}

func (c *fileContent) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := fd.ReadAt(c.descriptor, buffer, offset)
	return count, explainReadError(err)
}

// explainReadError gives EIO from the source a class and its likely causes. It returns any other err unchanged.
func explainReadError(err error) error {
	if !errors.Is(err, unix.EIO) {
		return err
	}
	return errcode.FailedPrecondition.Errorf("%w; the source's disk is failing or, if it is a Tine mount, the store "+
		"is down or has lost data of its snapshot, which `tine verify` shows", err)
}

func (c *fileContent) FindData(offset int64) (int64, error) {
	dataOffset, err := unix.Seek(c.descriptor, offset, unix.SEEK_DATA)
	if errors.Is(err, unix.ENXIO) {
		return c.expected.size, nil
	}
	return dataOffset, os.NewSyscallError("lseek", err)
}

func (c *fileContent) Close() error {
	var status unix.Stat_t
	err := unix.Fstat(c.descriptor, &status)
	if err == nil && getSignature(&status) != c.expected {
		err = snapshot.ErrChanged
	}
	return errors.Join(err, unix.Close(c.descriptor))
}
