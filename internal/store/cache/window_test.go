package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPrefetchWindowGrowsOnlyWithoutQueueing(t *testing.T) {
	// runBacklog returns the final window and latency on a link with a round trip of 25 ms.
	runBacklog := func(bytesPerSecond, backlogBytes int) (int, time.Duration) {
		var window prefetchWindow
		var latency time.Duration
		for range 1000 {
			latency = max(
				25*time.Millisecond, time.Duration(window.getBytes(true))*time.Second/time.Duration(bytesPerSecond),
			)
			window.recordFetch(StripeSize, latency, backlogBytes)
		}
		return window.getBytes(true), latency
	}
	windowBytes, _ := runBacklog(1250e6, 100<<20)
	require.Equal(t, yieldingWindowBytes+maxExtraWindowBytes, windowBytes, "10 Gbit/s")
	_, latency := runBacklog(125e6, 100<<20)
	require.Less(t, latency, 41*time.Millisecond, "1 Gbit/s")
	windowBytes, _ = runBacklog(1250e6, 1<<20)
	require.Equal(t, yieldingWindowBytes, windowBytes, "no backlog")
}
