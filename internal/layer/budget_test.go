package layer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/internal/layer/backing"
)

func TestBudgetPromisesOnlyAllocatedBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		space := backing.Space{HostTotalBytes: rapid.Int64Range(128, 1<<22).Draw(t, "total") << 20, IsResizable: rapid.Bool().Draw(t, "resizable")}
		space.FreeBytes = rapid.Int64Range(0, space.HostTotalBytes).Draw(t, "free")
		if space.IsResizable {
			space.HostFreeBytes = rapid.Int64Range(0, space.HostTotalBytes-space.FreeBytes).Draw(t, "host free")
		}
		pendingBytes, layerCount := rapid.Int64Range(0, space.FreeBytes).Draw(t, "pending"), rapid.Int64Range(1, 1000).Draw(t, "layers")
		planned := computeBudget(space, pendingBytes, layerCount, math.MaxInt64)

		writerCount := layerCount
		if planned.missingBytes <= 0 {
			writerCount = min(layerCount, burstCount)
		}
		remainingBytes := space.FreeBytes + min(planned.resizeBytes, 0) - pendingBytes
		require.LessOrEqual(t, writerCount*planned.allowanceBytes, remainingBytes)
		require.LessOrEqual(t, planned.resizeBytes, space.HostFreeBytes)
	})
}

func TestBurstOfForksLeavesAnAllowance(t *testing.T) {
	idle := backing.Space{FreeBytes: idleHeadroomBytes, HostFreeBytes: 100 << 30, HostTotalBytes: 200 << 30, IsResizable: true}
	require.Greater(t, computeBudget(idle, 0, 100, math.MaxInt64).allowanceBytes, int64(8<<20))
}
