package layer

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/nuvola-labs/tine/internal/layer/backing"
)

var unboundedConfig = Config{PoolSize: DefaultPoolSize, MaxHeadroomBytes: math.MaxInt64, MaxReserveBytes: math.MaxInt64}

func TestBudgetPromisesOnlyAllocatedBlocks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		space := backing.Space{HostTotalBytes: rapid.Int64Range(128, 1<<22).Draw(t, "total") << 20, IsResizable: rapid.Bool().Draw(t, "resizable")}
		space.FreeBytes = rapid.Int64Range(0, space.HostTotalBytes).Draw(t, "free")
		if space.IsResizable {
			space.HostFreeBytes = rapid.Int64Range(0, space.HostTotalBytes-space.FreeBytes).Draw(t, "host free")
		}
		pendingBytes, layerCount := rapid.Int64Range(0, space.FreeBytes).Draw(t, "pending"), rapid.Int64Range(1, 1000).Draw(t, "layers")
		reserved := reserve{layerBytes: rapid.Int64Range(18, 1046).Draw(t, "reserve") << 20, totalBytes: layerCount * rapid.Int64Range(18, 1046).Draw(t, "mean reserve") << 20}
		planned := computeBudget(space, pendingBytes, layerCount, reserved, &unboundedConfig)

		weights := rapid.SliceOfN(rapid.SampledFrom([]int64{0, activeWeight, heavyWeight}), int(layerCount), int(layerCount)).Draw(t, "weights")
		var totalWeight, totalBytes int64
		for _, weight := range weights {
			totalWeight += weight
		}
		for _, weight := range weights {
			totalBytes += planned.getAllowance(weight, totalWeight)
		}
		remainingBytes := space.FreeBytes + min(planned.resizeBytes, 0) - pendingBytes - reserved.totalBytes
		require.LessOrEqual(t, totalBytes, max(remainingBytes, 0))
		require.LessOrEqual(t, planned.admissibleCount*reserved.layerBytes, max(planned.spareBytes, 0))
		require.LessOrEqual(t, planned.resizeBytes, space.HostFreeBytes)
	})
}
