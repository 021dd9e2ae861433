package gate

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/knownbug"
)

// Without canUsePaths, this is the behavior before Linux 6.17.
func TestOpenForLockingKeepsWriteLease(t *testing.T) {
	for canUsePaths, expectedPaths := range map[bool][]string{true: {"./", "./file"}, false: {"./"}} {
		root, err := os.Open(t.TempDir())
		require.NoError(t, err)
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
	root, err := os.Open(t.TempDir())
	require.NoError(t, err)
	file, err := os.Create(filepath.Join(root.Name(), "file"))
	require.NoError(t, err)
	targets := openForLocking(int(root.Fd()), []string{"file"}, false)
	require.Len(t, targets, 1)
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_WRLCK)
	fd.Close(targets[0].descriptor)
	require.NoError(t, errors.Join(err, file.Close(), root.Close()))
}
