package mounttable

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestLookUpVisibleIgnoresOutdatedParents(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	for _, source := range []string{"parent", "fork"} {
		require.NoError(t, unix.Mount(source, path, "tmpfs", 0, ""))
		defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	}
	table, err := Read("self")
	require.NoError(t, err)
	// The line of the fork was read before its parent was mounted beneath it.
	fork := table.FindVisible(path)
	fork.Parent = -1
	require.Equal(t, "parent", table.FindVisible(path).Source)
	require.Same(t, fork, table.LookUpVisible("/", path+"/missing"))
}

func TestReadMountAtFindsOnlyTheTopMountOfAMountPoint(t *testing.T) {
	t.Parallel()
	path := t.TempDir()
	require.Nil(t, ReadMountAt(path))
	for _, source := range []string{"lower", "upper"} {
		require.NoError(t, unix.Mount(source, path, "tmpfs", 0, ""))
		defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	}
	require.Equal(t, "upper", ReadMountAt(path).Source)
	require.NoError(t, unix.Symlink(filepath.Dir(path), path+"/link"))
	for _, name := range []string{"missing", "link", "link/" + filepath.Base(path)} {
		require.Nil(t, ReadMountAt(path+"/"+name), name)
	}
}
