package processors

import (
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRaiseCountAddsProcessorsThatEstimatesIgnore(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(0))
	for _, test := range []struct{ coreCount, expectedCount, expectedParallelism int }{
		{1, 8, 1}, {2, 8, 2}, {4, 8, 4}, {12, 16, 12}, {32, 32, 32},
	} {
		raiseOnce = sync.Once{}
		parallelism.Store(0)
		runtime.GOMAXPROCS(test.coreCount)
		require.Equal(t, test.coreCount, GetParallelism())
		for range 2 {
			RaiseCount()
			require.Equal(t, test.expectedCount, runtime.GOMAXPROCS(0), "%d cores", test.coreCount)
			require.Equal(t, test.expectedParallelism, GetParallelism(), "%d cores", test.coreCount)
		}
	}
}
