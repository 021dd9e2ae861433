package heappace

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeadroomFollowsTheRateOfAllocationWithinItsBounds(t *testing.T) {
	const liveBytes = 32 << 20
	var p pacer
	allocateBytes := func(byteCount, liveBytes uint64) int {
		return p.computePercent(p.allocatedBytes+byteCount, liveBytes)
	}
	require.Equal(t, defaultPercent, allocateBytes(1<<20, liveBytes))
	require.Equal(t, 400, allocateBytes(liveBytes, liveBytes))
	require.Equal(t, 100*maxHeadroomBytes/liveBytes, allocateBytes(1<<30, liveBytes))
	require.Equal(t, defaultPercent, allocateBytes(1<<30, maxHeadroomBytes), "a large heap gets no more than before")
	require.Greater(t, allocateBytes(0, liveBytes), 1000, "one quiet second keeps the pages")
	for range 60 {
		allocateBytes(0, liveBytes)
	}
	require.Equal(t, defaultPercent, allocateBytes(0, liveBytes))
}
