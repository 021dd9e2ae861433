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
