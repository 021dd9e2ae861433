package capture

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/knownbug"
	"github.com/nuvola-labs/tine/internal/writers/gate"
)

func newFullDiskTracker(t *testing.T, budgetBytes int64) (tracker *Tracker, upper string) {
	tracker, upper = newUnpausedTracker(t, &gate.Gate{})
	tracker.config.SpoolMemory = semaphore.NewWeighted(budgetBytes)
	tracker.config.SpoolDirectory = t.TempDir()
	require.NoError(t, unix.Mount("spool", tracker.config.SpoolDirectory, "tmpfs", 0, "size=4k"))
	t.Cleanup(func() { require.NoError(t, unix.Unmount(tracker.config.SpoolDirectory, unix.MNT_DETACH)) })
	return tracker, upper
}

func TestLargeFileIsCopiedToMemoryOnFullDisk(t *testing.T) {
	t.Parallel()
	const fileBytes = 65 << 20
	tracker, upper := newFullDiskTracker(t, fileBytes)
	require.NoError(t, os.WriteFile(upper+"/table", bytes.Repeat([]byte{1}, fileBytes), 0o644))
	first, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(upper+"/table", make([]byte, fileBytes), 0o644))
	values, err := readCapturedBytes(first, fileBytes-1)
	require.NoError(t, err)
	require.Equal(t, map[string]byte{"table": 1}, values)

	_, err = tracker.Capture(t.Context(), Options{CopyAll: true})
	require.ErrorIs(t, err, unix.ENOSPC, "the first capture holds the whole budget")
	first.Close()
	second, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	second.Close()
}

func TestFileBeyondTheMemoryBudgetIsCapturedOnFullDisk(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "full-disk-stops-busy-checkpoint", unix.ENOSPC.Error()) {
		return
	}
	const fileBytes = maxMemoryBytes + 1
	tracker, upper := newFullDiskTracker(t, fileBytes-1)
	require.NoError(t, os.WriteFile(upper+"/table", bytes.Repeat([]byte{1}, fileBytes), 0o644))
	captured, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	captured.Close()
}
