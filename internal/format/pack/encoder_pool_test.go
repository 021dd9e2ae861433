package pack

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncoderPoolIsABoundedStackThatSurvivesGarbageCollection(t *testing.T) {
	var pool encoderPool
	maxIdleCount := runtime.GOMAXPROCS(0)
	acquired := make([]*frameEncoder, maxIdleCount+1)
	for index := range acquired {
		acquired[index] = pool.acquireEncoder()
	}
	for _, encoder := range acquired {
		pool.releaseEncoder(encoder)
	}
	runtime.GC()
	runtime.GC()
	for index := maxIdleCount - 1; index >= 0; index-- {
		require.Same(t, acquired[index], pool.acquireEncoder())
	}
	require.Empty(t, pool.idle)
}
