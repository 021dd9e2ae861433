package layer

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// No freeze can start behind the neighbour's write, so the inode locks alone must hold the job.
func TestBusyWriterIsSavedBesideStalledWrite(t *testing.T) {
	t.Parallel()
	for method := range counterMethods {
		t.Run(method, func(t *testing.T) {
			if method == "mapping" {
				verifyMappingIsSavedBesideStalledWrite(t)
				return
			}
			f := startMemoryFixture(t, nil)
			defer f.addLayers(1, CreateOptions{})[0].startStalledWrite()()
			f.verifyCountersWithPause(f.startCounter(newChildCommand("write-counters", method, f.root, "0s")))
		})
	}
}

func verifyMappingIsSavedBesideStalledWrite(t *testing.T) {
	if knownbug.ExpectFailure(t, "stalled-write-fails-busy-checkpoints", "to the layers' filesystem is stalled") {
		return
	}
	f := startMemoryFixture(t, nil)
	defer f.addLayers(1, CreateOptions{})[0].startStalledWrite()()
	f.startCounter(newChildCommand("write-counters", "mapping", f.root, "0s"))
	// With each of its steps delayed, a capture finds no gap between two writes.
	ctx := stallingContext{t.Context(), func() { time.Sleep(5 * time.Millisecond) }}
	for deadline := time.Now().Add(conditionTimeout); time.Now().Before(deadline); {
		captured, err := f.layer.Capture(ctx, CaptureOptions{})
		require.NoError(t, err)
		captured.Close()
	}
}

func TestWriteThatStallsAsFreezeStartsHoldsNoNeighbour(t *testing.T) {
	t.Parallel()
	if knownbug.ExpectFailure(t, "late-stall-holds-freeze", "the freeze has outlasted its timeout") {
		return
	}
	const maxPauseDuration = 10 * time.Second
	f := startMemoryFixture(t, nil)
	root, err := os.Open(fd.GetPath(f.layer.root))
	require.NoError(t, err)
	defer func() { require.NoError(t, root.Close()) }()
	endWrite := f.startStalledWrite()
	// The worker starts this helper after its search for stalled writes. With no input, it thaws as soon as it can.
	helper := &exec.Cmd{Path: "/proc/self/exe", Args: []string{"layer-freezer"}, ExtraFiles: []*os.File{root}}
	require.NoError(t, helper.Start())
	timer := time.AfterFunc(maxPauseDuration+time.Second, endWrite)
	require.NoError(t, helper.Wait())
	require.True(t, timer.Stop(), "the freeze has outlasted its timeout")
	endWrite()
}
