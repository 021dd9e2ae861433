package record

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDrainIsRecordedOnADiskThatWasFullAtTheUpgrade(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, unix.Mount("small", directory, "tmpfs", 0, "size=256k,nr_inodes=16"))
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	_, _, err := Open(directory, "cluster")
	require.NoError(t, err)
	for _, name := range []string{inactiveMarker, "reserve"} { // Release 0.2.0 has neither.
		require.NoError(t, os.RemoveAll(filepath.Join(directory, name)))
	}
	filler, err := os.MkdirTemp(directory, "")
	for err == nil {
		_, err = os.MkdirTemp(filler, "")
	}
	require.ErrorIs(t, err, unix.ENOSPC)
	setDraining := func(isDraining bool) {
		store, host, err := Open(directory, "cluster")
		require.NoError(t, err)
		require.NoError(t, NewHostState(store, host).SetDraining(isDraining), "the drain failed")
		_, host, err = Open(directory, "cluster")
		require.NoError(t, err)
		require.Equal(t, isDraining, host.IsDraining)
	}
	for _, isDraining := range []bool{true, true, false, false, true} {
		setDraining(isDraining)
	}
	require.NoError(t, os.RemoveAll(filler))
	setDraining(true)
	setDraining(false)
}
