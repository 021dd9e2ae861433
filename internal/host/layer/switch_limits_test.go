package layer

import (
	"encoding/binary"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// The first words of SQLite's WAL index and of LMDB's lock file.
var (
	walIndexHeader = string(binary.NativeEndian.AppendUint32(nil, 3007000))
	lmdbLockHeader = string(binary.NativeEndian.AppendUint32(nil, 0xBEEFC0DE))
)

const lockHeaderBytes = 4

// mapLockTable maps the byte that follows the header of a lock table.
func (f *fixture) mapLockTable(path string) []byte {
	return f.mapFile(path, lockHeaderBytes+1)[lockHeaderBytes:]
}

func TestOnlyRealLockTablesTakeStoresInAReadOnlyLayer(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"source": "1"})
	cases := []struct {
		name, content string
		takesStore    bool
	}{
		{"db-shm", walIndexHeader + "0", true},
		{"new-shm", string(make([]byte, 32<<10)), true},
		{"lock.mdb", lmdbLockHeader + "0", true},
		{"db-lock", lmdbLockHeader + "0", true},
		{"ring-shm", "data0", false},
		{"zero-shm", string(make([]byte, 4<<10)), false},
		{"queue-lock", walIndexHeader + "0", false},
		{"data", walIndexHeader + "0", false},
		{"__db.003", "page0", false},
	}
	memories := map[string][]byte{}
	for _, c := range cases {
		f.writeFile(c.name, c.content)
		memories[c.name] = f.mapLockTable(c.name)
	}
	source := f.openFile("source", os.O_RDONLY)
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	for _, c := range cases {
		_, _ = source.ReadAt(memories[c.name], 0) // The kernel makes the store, so a fault gives EFAULT, not SIGBUS.
		require.Equal(t, c.takesStore, memories[c.name][0] == '1', c.name)
	}
}

func TestStoreToAnUnlinkedFileChangesNoCapture(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.writeFile("unlinked", "0")
	memory := f.mapFile("unlinked", 1)
	f.runShell("rm unlinked")
	require.NoError(t, f.layer.SetReadOnly(t.Context()))
	f.verifyCheckpoint()
	memory[0] = '1' // SIGBUS would end the test binary.
	f.requireNoChange()
	require.NotContains(t, f.readHead(), "unlinked")
}

// holdFlag keeps the file at path from being flagged during run, as a million other files would.
func (f *fixture) holdFlag(path string, run func()) {
	held, err := fd.OpenBeneath(f.layer.root, "upper/"+path)
	require.NoError(f, err)
	defer fd.Close(held)
	require.NoError(f, f.manager.gate.TestWriters(held, func(bool) error {
		run()
		return nil
	}))
}

func TestLargeLayerReportsItsUnflaggedFiles(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.createFiles("many", maxAwaitedFileCount+1)
	f.openFile("open", os.O_WRONLY|os.O_CREATE)
	require.NotNil(t, f.layer.subscription)
	f.holdFlag("many/7", func() {
		require.NoError(t, f.layer.SetReadOnly(t.Context()))
		require.True(t, f.layer.HasUnflaggedFiles())
	})
	require.Eventually(t, func() bool { return !f.layer.HasUnflaggedFiles() }, conditionTimeout, time.Millisecond)
	require.ErrorIs(t, os.Chmod(f.getPath("many/7"), 0o600), unix.EPERM)
}

func TestWalkIsEstimatedByTheLayersOwnFiles(t *testing.T) {
	f := startMemoryFixture(t, nil)
	other := f.addLayers(1, CreateOptions{})[0]
	f.createFiles("many", minCountedInodeCount)
	_, walk := f.layer.EstimateReadOnlyDuration()
	require.GreaterOrEqual(t, walk, minCountedInodeCount*switchCostPerInode)
	_, walk = other.layer.EstimateReadOnlyDuration()
	require.Less(t, walk, 10*switchCostPerInode)
}
