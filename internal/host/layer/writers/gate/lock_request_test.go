package gate

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// mountTemporaryFilesystem returns the root of a tmpfs, which the caller closes.
func mountTemporaryFilesystem(t *testing.T) *os.File {
	directory := t.TempDir()
	require.NoError(t, unix.Mount("test", directory, "tmpfs", 0, ""))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	root, err := os.Open(directory)
	require.NoError(t, err)
	return root
}

// A lease that is requested just after the check is either rejected or kept, and never broken.
func TestNoWriteLeaseIsGrantedBetweenCheckAndOpen(t *testing.T) {
	root := mountTemporaryFilesystem(t)
	file, err := os.Create(filepath.Join(root.Name(), "file"))
	require.NoError(t, err)
	targets := openUnlessLeased(int(root.Fd()), []string{"absent", "file", "."}, func() bool {
		_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		require.ErrorIs(t, err, unix.EAGAIN)
		return false
	})
	require.Len(t, targets, 1)
	require.Equal(t, "file", targets[0].path)
	require.NoError(t, errors.Join(unix.Close(targets[0].descriptor), file.Close(), root.Close()))
}

func TestWaitingOpenKeepsWriteLease(t *testing.T) {
	root := mountTemporaryFilesystem(t)
	file, err := os.Create(filepath.Join(root.Name(), "file"))
	require.NoError(t, err)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	require.NoError(t, err)
	mayHaveLease := func() bool { return mayHaveWriteLease(int(root.Fd())) }
	require.Empty(t, openUnlessLeased(int(root.Fd()), []string{"file"}, mayHaveLease))
	lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
	require.NoError(t, err)
	require.Equal(t, unix.F_WRLCK, lease)
	require.NoError(t, errors.Join(file.Close(), root.Close()))
}

// Without canUsePaths, this is the behavior before Linux 6.17.
func TestOpenForLockingKeepsWriteLease(t *testing.T) {
	for canUsePaths, expectedPaths := range map[bool][]string{true: {"./", "./file"}, false: {"./"}} {
		root := mountTemporaryFilesystem(t)
		file, err := os.Create(filepath.Join(root.Name(), "file"))
		require.NoError(t, err)
		_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
		require.NoError(t, err)
		var paths []string
		for _, target := range openForLocking(int(root.Fd()), []string{"", "file", "absent"}, canUsePaths) {
			paths = append(paths, target.path)
			fd.Close(target.descriptor)
		}
		require.Equal(t, expectedPaths, paths)
		lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
		require.NoError(t, err)
		require.Equal(t, unix.F_WRLCK, lease)
		require.NoError(t, file.Close())
		require.NoError(t, root.Close())
	}
}

func TestWriteLeaseIsGrantedDuringPauseWithoutFileSetattr(t *testing.T) {
	if knownbug.ExpectFailure(t, "checkpoint-kills-lease-holder", unix.EAGAIN.Error()) {
		return
	}
	root := mountTemporaryFilesystem(t)
	file, err := os.Create(filepath.Join(root.Name(), "file"))
	require.NoError(t, err)
	targets := openForLocking(int(root.Fd()), []string{"file"}, false)
	require.Len(t, targets, 1)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	fd.Close(targets[0].descriptor)
	require.NoError(t, errors.Join(err, file.Close(), root.Close()))
}
