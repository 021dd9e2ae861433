package manager

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

func TestLookupsOfAnOutageAndItsDrainGrowLinearly(t *testing.T) {
	const packCount, packsPerPass = 50_000, 500
	staged := stagedSet{}
	logged := map[pack.ID]bool{}
	var publishedCount, storedCount uint64
	lookupCount := 0
	runPass := func() {
		for _, id := range staged.selectUnknown(slices.Collect(maps.Keys(logged)), publishedCount-storedCount) {
			lookupCount++
			if id.Attempt < storedCount {
				delete(logged, id)
			} else {
				staged[id] = struct{}{}
			}
		}
	}
	for publishedCount < packCount {
		for range packsPerPass {
			logged[pack.ID{Attempt: publishedCount}] = true
			publishedCount++
		}
		runPass()
	}
	require.Less(t, lookupCount, packCount+2*minRememberedCount)
	for storedCount < packCount {
		storedCount += packsPerPass
		runPass()
		stagedCount := int(publishedCount - storedCount)
		require.LessOrEqual(t, len(logged), stagedCount+stagedCount/staleDivisor)
	}
	require.Less(t, lookupCount, (staleDivisor+3)*packCount)
}
