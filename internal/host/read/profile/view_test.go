package profile

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestIdleHostSkipsCommitsThatChangeEverything(t *testing.T) {
	fleet := &testFleet{}
	var reads []access
	edits := snapshottest.Files{}
	for index := range maxChangedDirectoryCount + 1 {
		reads = append(reads, listReads(fmt.Sprint("d", index), 1)...)
		edits[reads[index].path] = snapshottest.NewFile(fmt.Sprint("new", index))
	}
	first := fleet.buildSnapshot(t, reads)
	roots := []tree.Entry{first, fleet.commitEdits(t, first, edits)}
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		h := fleet.startHost(t, 1<<30)
		h.preloadTime = 30 * time.Millisecond
		writer := fleet.startHost(t, 1<<30)
		writer.trainTrunk(first, reads...)
		require.Len(t, h.takeReads(), len(reads))

		// The commits are far enough apart for the host to forget its recent loads.
		const commitCount = 21
		for _, root := range slices.Repeat(roots, commitCount)[1:][:commitCount] {
			writer.ObserveHead(describeHead(root))
			time.Sleep(recentLifetime + time.Second)
		}
		loadCount := len(h.takeReads()) / len(reads)
		require.Positive(t, loadCount)
		require.Less(t, loadCount, commitCount/2, "a load takes 1 s")
	})
}
