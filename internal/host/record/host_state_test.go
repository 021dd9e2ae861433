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
