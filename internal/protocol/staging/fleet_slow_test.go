//go:build !race

package staging

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServersThatAreAllSlowGetNoHedges(t *testing.T) {
	t.Parallel()
	result := runFleet(t, fleetConfig{
		serverCount: 5, hostCount: 10, packCount: 50, packsPerSecond: 25, packBytes: 10_000, storePutsPerSecond: 1,
		isStoreLate: true, syncDuration: 2 * maxHedgeDelay,
	})
	totalBytes := 0
	for _, receivedBytes := range result.receivedBytes {
		totalBytes += receivedBytes
	}
	require.Less(t, totalBytes, result.packBytes*37/10)
}
