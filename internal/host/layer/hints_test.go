package layer

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMappingInDirectoryCreatedDuringScanIsSaved(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell("touch first; mkdir second")
	// The scan checks its context after each name, so this runs when it has seen first and has not listed second.
	createFile := sync.OnceFunc(func() { f.writeFile("second/new/file", "0") })
	captured, err := f.layer.Capture(stallingContext{t.Context(), createFile}, CaptureOptions{NeverFreeze: true})
	require.NoError(t, err)
	captured.Close()
	memory := f.mapFile("second/new/file", 1)
	f.saveCheckpoint()
	memory[0] = '1'
	f.saveCheckpoint()
	require.Equal(t, "1", f.readHead()["second/new/file"].Data)
}

// The creation of each new directory is reported in a parent that is gone, and that the new manager has never seen.
func TestDirectoryWithReusedInodeNumberLosesItsOldEntries(t *testing.T) {
	const packageCount = 20
	f := startMemoryFixture(t, nil)
	for index := range packageCount {
		require.NoError(t, os.MkdirAll(f.getPath(fmt.Sprint(index, "/tmp")), 0o755))
		f.createFiles(fmt.Sprint(index, "/out"), 3)
	}
	f.reopenLayer()
	f.saveCheckpoint()
	for index := packageCount - 1; index >= 0; index-- { // ext4 allocates the lowest free number.
		directory := f.getPath(fmt.Sprint(index))
		require.NoError(t, errors.Join(
			os.RemoveAll(directory+"/out"),
			os.Mkdir(directory+"/tmp/out", 0o755),
			os.Rename(directory+"/tmp/out", directory+"/out"),
			os.Remove(directory+"/tmp"),
		))
	}
	f.verifyCheckpoint()
}

func TestIndependentCaptureFindsWhatTheTrackerHasLost(t *testing.T) {
	f := startMemoryFixture(t, map[string]string{"directory/deleted": "base"})
	f.runShell("echo data > created; rm directory/deleted")
	f.takeCapture(CaptureOptions{}).Commit() // The head does not move.
	require.Nil(t, f.takeCapture(CaptureOptions{FullScan: true}).Change)
	require.NoError(t, f.publishCapture(f.takeCapture(CaptureOptions{IsIndependent: true})))
	f.requireHeadEqualsMount()
}

// Each round starts with a manager that has no directory in its cache, and creates directories while others are
// deleted, so that ext4 reuses their inode numbers.
func TestHintedScansEqualFullScansUnderLoadAndRestarts(t *testing.T) {
	runSeeds(t, func(t *testing.T, seed uint64) {
		f, mutator := startModel(t, seed*6)
		for range 3 {
			f.reopenLayer()
			f.saveCheckpoint()
			done := make(chan struct{})
			go func() {
				defer close(done)
				for range 200 {
					mutator.mutate()
					mutator.replaceDirectory()
				}
			}()
			var err error
			for !isClosed(done) {
				err = errors.Join(err, f.layer.tracker.VerifyHints(t.Context()))
			}
			require.NoError(t, err)
			f.verifyCheckpoint()
		}
	})
}

// replaceDirectory sometimes deletes a tree, and moves a directory that has one of its inode numbers to its name.
func (m *mutator) replaceDirectory() {
	path := m.choosePath()
	if path = filepath.Dir(path); path != m.root && m.random.IntN(8) == 0 {
		temporary := m.root + "/temporary"
		_ = errors.Join(os.Mkdir(temporary, 0o755), os.RemoveAll(path), os.Mkdir(temporary+"/new", 0o755),
			os.Rename(temporary+"/new", path), os.Remove(temporary))
	}
}
