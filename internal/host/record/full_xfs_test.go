package record

import (
	"crypto/rand"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestDrainAndUnmountsAreRecordedOnAFullXFS(t *testing.T) {
	t.Parallel()
	requireDrainOnFullXFS(t, true)
}

func TestDrainAndUnmountsAreRecordedOnAnXFSThatWasFullAtTheUpgrade(t *testing.T) {
	t.Parallel()
	requireDrainOnFullXFS(t, false)
}

func requireDrainOnFullXFS(t *testing.T, hasReserve bool) {
	image := filepath.Join(t.TempDir(), "image")
	directory := t.TempDir()
	const script = `truncate -s 320M "$0" && mkfs.xfs -q "$0" && mount -o loop "$0" "$1"`
	output, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	defer func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) }()
	store, host, err := Open(directory, "cluster")
	require.NoError(t, err)
	if !hasReserve {
		require.NoError(t, os.Remove(filepath.Join(directory, inactiveMarker)))
		require.NoError(t, os.Remove(store.getReservePath()))
	}
	// Eight such names fill the directory's inode, so that one more needs a block.
	var ids []string
	for range 8 {
		ids = append(ids, rand.Text())
		require.NoError(t, os.WriteFile(store.getStagePath(ids[len(ids)-1], Mounted), nil, 0o600))
	}
	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	defer func() { require.NoError(t, filler.Close()) }()
	var size int64
	fillDisk := func() {
		for step := int64(1 << 26); step >= 1<<12; step /= 4 {
			for unix.Fallocate(int(filler.Fd()), 0, size, step) == nil {
				size += step
			}
		}
	}

	fillDisk()
	require.NoError(t, NewHostState(store, host).SetDraining(true))
	for _, id := range ids {
		fillDisk()
		require.NoError(t, store.SetStage(id, Unmounted))
	}
	_, host, err = Open(directory, "cluster")
	require.NoError(t, err)
	require.True(t, host.IsDraining)
	actual, err := store.ListMounts()
	require.NoError(t, err)
	for _, id := range ids {
		require.Equal(t, Unmounted, actual[id])
		fillDisk()
		require.NoError(t, store.SetStage(id, Removed))
		require.NoFileExists(t, store.getStagePath(id, Mounted))
	}
}
