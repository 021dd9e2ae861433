package layer

import (
	"errors"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/host/layer/capture"
)

func TestNeighbourCostsNoScan(t *testing.T) {
	f := startMemoryFixture(t, nil)
	neighbour := f.addLayers(1, CreateOptions{})[0]
	f.createFiles("many", 500)
	f.saveCheckpoint()
	neighbour.createFiles("a/b", 2000)
	neighbour.runShell(`cp -al a c; mv c/b d; rm -r a`)
	require.NoError(t, neighbour.layer.Destroy())
	hints := f.layer.subscription.TakeHints()
	require.False(t, hints.Incomplete)
	require.Empty(t, hints.Entries)
	require.LessOrEqual(t, len(hints.Inodes), 1)
}

// A new worker has seen the creation of no directory, and may read an event only after its directory is gone.
func TestEventsInOldDirectoriesReachTheirLayer(t *testing.T) {
	f := startMemoryFixture(t, nil)
	f.runShell(`mkdir -p a/b/c; echo -n 0 > first; for n in $(seq 20); do mkdir $n; ln first $n/link; done`)
	f.reopenLayer()
	f.saveCheckpoint()
	f.writeFile("a/b/c/file", "data")
	f.verifyCheckpoint()
	for index := 1; index <= 20; index++ {
		directory := f.getPath(fmt.Sprint(index))
		require.NoError(t,
			errors.Join(os.WriteFile(directory+"/link", []byte(directory), 0o644), os.RemoveAll(directory)))
		f.saveCheckpoint()
		require.Equal(t, directory, f.readHead()["first"].Data)
	}
}

func TestHeldOpensLeaveNeighbourRunning(t *testing.T) {
	f := startMemoryFixture(t, nil)
	neighbour := f.addLayers(1, CreateOptions{})[0]
	writer := neighbour.startCounter(newChildCommand("write-counters", "rename", neighbour.root, "0s"))
	resume, err := f.layer.startPause(t.Context(), capture.Pause{})
	require.NoError(t, err)
	defer resume()
	first, _ := writer.readProgress()
	second, _ := writer.readProgress()
	require.Greater(t, second, first)
	neighbour.verifyCounters(writer)
}
