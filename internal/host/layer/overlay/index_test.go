package overlay

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestIndexEntryHasASecondNameOnlyWhileHeld(t *testing.T) {
	root := t.TempDir() + "/"
	require.NoError(t, holdIndex(root), "a new layer has no index")
	require.NoError(t, os.MkdirAll(root+IndexDirectory+"/#1", 0o700))
	path := root + IndexDirectory + "/" + strings.Repeat("00", handleBytes)
	require.NoError(t, os.WriteFile(path, nil, 0o600))
	countNames := func() int {
		var stat unix.Stat_t
		require.NoError(t, unix.Lstat(path, &stat))
		return int(stat.Nlink)
	}
	for range 2 { // The second call finds what a crash left.
		require.NoError(t, holdIndex(root))
		require.Equal(t, 2, countNames())
	}
	require.NoError(t, releaseIndex(root))
	require.Equal(t, 1, countNames())
}

func TestHoldFailsUnlessEveryEntryGetsASecondName(t *testing.T) {
	root := t.TempDir() + "/"
	// On tmpfs each name counts as an inode: the root, three directories and the entry leave none.
	require.NoError(t, unix.Mount("layer", root, "tmpfs", 0, "nr_inodes=5"))
	defer func() { require.NoError(t, unix.Unmount(root, 0)) }()
	require.NoError(t, os.MkdirAll(root+IndexDirectory, 0o700))
	require.NoError(t, os.WriteFile(root+IndexDirectory+"/"+strings.Repeat("00", handleBytes), nil, 0o600))
	require.ErrorIs(t, holdIndex(root), unix.ENOSPC)
}
