package record

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDrainIsRecordedOnAFullDisk(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, unix.Mount("small", directory, "tmpfs", 0, "size=256k"))
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	openState := func() *HostState {
		store, host, err := Open(directory, "cluster")
		require.NoError(t, err)
		return NewHostState(store, host)
	}
	state := openState()
	require.ErrorIs(t, os.WriteFile(directory+"/filler", make([]byte, 1<<20), 0o600), unix.ENOSPC)
	require.NoError(t, state.SetDraining(true))
	require.True(t, state.Get().IsDraining)
	require.True(t, openState().Get().IsDraining)

	require.NoError(t, os.Remove(directory+"/filler"))
	require.NoError(t, openState().SetDraining(false))
	require.False(t, openState().Get().IsDraining)
}

func TestDrainAndResumeAreRecordedWithNoFreeInode(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	require.NoError(t, unix.Mount("small", directory, "tmpfs", 0, "size=256k,nr_inodes=16"))
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	openState := func() *HostState {
		store, host, err := Open(directory, "cluster")
		require.NoError(t, err)
		return NewHostState(store, host)
	}
	for _, isInitiallyDraining := range []bool{false, true} {
		require.NoError(t, openState().SetDraining(isInitiallyDraining))
		require.Equal(t, isInitiallyDraining, openState().Get().IsDraining)
		filler, err := os.MkdirTemp(directory, "")
		for err == nil {
			_, err = os.MkdirTemp(filler, "")
		}
		require.ErrorIs(t, err, unix.ENOSPC)
		for _, isDraining := range []bool{true, true, false, true, false} {
			require.NoError(t, openState().SetDraining(isDraining))
			require.Equal(t, isDraining, openState().Get().IsDraining)
		}
		require.NoError(t, os.RemoveAll(filler))
	}
}
