package gc

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/packstore"
)

func TestSmallPacksDoNotEvictTheBlocksOfATrunk(t *testing.T) {
	const smallPackCount = 2 * maxFullBlockCount
	trunkID := pack.NewID(1, 1, 1)
	trunkReadCount := 0
	c := &Collector{pacer: newPacer(1e9), config: Config{
		ReadRecentPack: func(_ context.Context, extent pack.Extent) ([]byte, bool) {
			if extent.Pack != trunkID {
				return make([]byte, 100), true
			}
			trunkReadCount++
			return make([]byte, packstore.BlockSize), true
		},
	}}
	source, err := c.newTreeSource()
	require.NoError(t, err)
	for attempt := range uint64(smallPackCount) {
		for _, id := range []pack.ID{trunkID, pack.NewID(2, 1, attempt)} {
			_, err := source.Read(t.Context(), pack.Extent{Pack: id, Length: 100})
			require.NoError(t, err)
		}
	}
	require.Equal(t, 1, trunkReadCount)
}
