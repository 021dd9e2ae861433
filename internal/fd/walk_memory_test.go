package fd

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/knownbug"
)

func measureHeapBytes() int64 {
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestWalkDoesNotHoldAllNamesOfADirectory(t *testing.T) {
	if knownbug.ExpectFailure(t, "layer-walk-holds-all-names", "the walk holds all names") {
		return
	}
	const nameCount, nameBytes = 30_000, 255
	root := t.TempDir()
	require.NoError(t, os.WriteFile(root+"/file", nil, 0o644))
	for index := range nameCount {
		require.NoError(t, os.Link(root+"/file", fmt.Sprintf("%s/%0*d", root, nameBytes, index)))
	}
	initialBytes := measureHeapBytes()
	measureOnce := sync.OnceValue(measureHeapBytes)
	walker := Walker{Visit: func(Entry) error {
		measureOnce()
		return nil
	}}
	require.NoError(t, walker.Walk(t.Context(), unix.AT_FDCWD, root))
	require.Less(t, measureOnce()-initialBytes, int64(nameCount*nameBytes/2), "the walk holds all names")
}
