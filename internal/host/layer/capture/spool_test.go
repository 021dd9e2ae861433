package capture

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/snapshot"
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

func TestSparseOrCompressibleFileIsCopiedWithinTheMemoryBudget(t *testing.T) {
	t.Parallel()
	const budgetBytes = 1 << 20
	tracker, upper := newFullDiskTracker(t, budgetBytes)
	expected := make([]byte, maxMemoryBytes+compressedBlockBytes+1)
	file, err := os.Create(upper + "/table")
	require.NoError(t, err)
	for offset, data := range map[int][]byte{
		100_000: bytes.Repeat([]byte("row "), budgetBytes), 6 << 20: getRandomBytes(200_000), len(expected) - 1: {1},
	} {
		copy(expected[offset:], data)
		_, err := file.WriteAt(data, int64(offset))
		require.NoError(t, err)
	}
	require.NoError(t, file.Close())
	captured, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(upper+"/table", nil, 0o644))

	content, err := captured.openFile(captured.files[0])
	require.NoError(t, err)
	for _, length := range []int{4099, compressedBlockBytes, 1<<20 + 1} {
		buffer := make([]byte, length)
		for offset := 0; offset < len(expected); offset += length {
			readCount, err := content.ReadAt(buffer, int64(offset))
			require.Equal(t, readCount < length, err != nil)
			require.True(t, bytes.Equal(expected[offset:min(offset+length, len(expected))], buffer[:readCount]), offset)
			dataOffset, err := content.(snapshot.SparseContent).FindData(int64(offset))
			require.NoError(t, err)
			require.Equal(t, int(dataOffset)-offset, bytes.Count(expected[offset:dataOffset], []byte{0}))
		}
	}
	captured.Close()
	require.True(t, tracker.config.SpoolMemory.TryAcquire(budgetBytes))
}

func TestRejectedCopyReturnsItsMemory(t *testing.T) {
	t.Parallel()
	const budgetBytes = 1 << 20
	tracker, upper := newFullDiskTracker(t, budgetBytes)
	require.NoError(t, os.WriteFile(upper+"/table", getRandomBytes(maxMemoryBytes+1), 0o644))
	_, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.ErrorIs(t, err, unix.ENOSPC)
	require.True(t, tracker.config.SpoolMemory.TryAcquire(budgetBytes))
}

func getRandomBytes(length int) []byte {
	data := make([]byte, length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // It never fails.
	return data
}

func TestFileBeyondTheMemoryBudgetIsCapturedOnFullDisk(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "full-disk-stops-busy-checkpoint", unix.ENOSPC.Error()) {
		return
	}
	const fileBytes = maxMemoryBytes + 1
	tracker, upper := newFullDiskTracker(t, fileBytes-1)
	require.NoError(t, os.WriteFile(upper+"/table", getRandomBytes(fileBytes), 0o644))
	captured, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	captured.Close()
}

func TestHolesTakeNoMemoryOnFullDisk(t *testing.T) {
	t.Parallel()
	const fileBytes = 2 * maxMemoryBytes
	tracker, upper := newFullDiskTracker(t, fileBytes)
	require.NoError(t, os.WriteFile(upper+"/table", getRandomBytes(64<<10), 0o644))
	require.NoError(t, os.Truncate(upper+"/table", fileBytes))
	captured, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	defer captured.Close()
	require.True(t, tracker.config.SpoolMemory.TryAcquire(fileBytes/2), "the copy holds memory for the file's holes")
}

func TestHolesReserveNoDiskSpace(t *testing.T) {
	t.Parallel()
	const dataBytes = maxMemoryBytes + 1<<20
	tracker, upper := newUnpausedTracker(t, &gate.Gate{})
	var reservedBytes int64
	tracker.config.ReserveSpace = func(byteCount int64) { reservedBytes += byteCount }
	require.NoError(t, os.WriteFile(upper+"/image", getRandomBytes(dataBytes), 0o644))
	require.NoError(t, os.Truncate(upper+"/image", 1<<40))
	captured, err := tracker.Capture(t.Context(), Options{CopyAll: true})
	require.NoError(t, err)
	captured.Close()
	require.GreaterOrEqual(t, reservedBytes, int64(dataBytes))
	require.Less(t, reservedBytes, int64(2*dataBytes))
}
