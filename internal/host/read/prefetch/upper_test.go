package prefetch_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

func TestJobInTwoUpperDirectoriesFetchesTheOthers(t *testing.T) {
	const upperCount, groupsPerUpper, filesPerGroup = 14, 3, 800
	packs := &snapshottest.Packs{}
	files := snapshottest.Files{}
	random := rand.NewChaCha8([32]byte{})
	for index := range upperCount * groupsPerUpper * filesPerGroup {
		data := make([]byte, 400) // The long names make few files enough for large nodes.
		_, _ = random.Read(data)
		path := fmt.Sprintf("upper%d/group%d/%x", index%upperCount, index%groupsPerUpper, data[:120])
		files[path] = snapshottest.NewFile(string(data))
	}
	root := buildSnapshot(t, packs, files.GetChange(), nil).Root
	require.Greater(t, pack.SumLengths(root.Layout.Trees), int64(4<<20), "a mount would fetch less whole")
	runOnColdHost(t, packs, root, func(h *host) {
		countRoundTrips := func(upper int) int {
			h.waitForFetchedBytes()
			start := time.Now()
			h.resolvePath(fmt.Sprintf("upper%d/group0", upper))
			return int(time.Since(start) / roundTripTime)
		}
		require.Equal(t, 1, countRoundTrips(0))
		require.Equal(t, 1, countRoundTrips(1), "one upper directory predicts nothing")
		for upper := 2; upper < upperCount; upper++ {
			require.Zero(t, countRoundTrips(upper))
		}
		require.Less(t, h.waitForFetchedBytes(), pack.SumLengths(root.Layout.Trees)/8)
	})
}
