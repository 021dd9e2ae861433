package layer

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestOnlyAChangedWritableMappingNeedsAFreeze(t *testing.T) {
	const fileBytes = 64 << 10
	f := startMemoryFixture(t, nil)
	file, err := os.Create(f.getPath("table"))
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	writeTable := func() {
		_, err := file.WriteAt(make([]byte, fileBytes), 0)
		require.NoError(t, err)
	}
	mapTable := func(protection int) []byte {
		mapping, err := unix.Mmap(int(file.Fd()), 0, fileBytes, protection, unix.MAP_SHARED)
		require.NoError(t, err)
		require.NoError(t, unix.Madvise(mapping, unix.MADV_POPULATE_READ))
		return mapping
	}
	writeTable()
	require.False(t, f.saveCheckpoint().WasPaused, "a file with no mapping")

	mapping := mapTable(unix.PROT_READ)
	writeTable()
	require.False(t, f.saveCheckpoint().WasPaused, "a read-only mapping")
	require.NoError(t, unix.Munmap(mapping))

	mapping = mapTable(unix.PROT_READ | unix.PROT_WRITE)
	defer func() { require.NoError(t, unix.Munmap(mapping)) }()
	mapping[0] = 1
	mapping[fileBytes-1] = 1
	require.True(t, f.saveCheckpoint().WasPaused, "a changed, writable mapping")
	for range 2 {
		require.False(t, f.saveCheckpoint().WasPaused, "a writable mapping that has not changed since a freeze")
	}
	f.requireHeadEqualsMount()
}

func TestMappedLockTableNeedsNoFreeze(t *testing.T) {
	const fileBytes = 32 << 10
	f := startMemoryFixture(t, nil)
	f.writeFile("db-shm", walIndexHeader+string(make([]byte, fileBytes-lockHeaderBytes)))
	mapping := f.mapFile("db-shm", fileBytes)
	for range 2 {
		mapping[lockHeaderBytes]++
		mapping[fileBytes-1]++
		require.False(t, f.saveCheckpoint().WasPaused)
		f.requireHeadEqualsMount()
	}
}
