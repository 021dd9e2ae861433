package layer

import (
	"errors"
	"fmt"
	"os"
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
