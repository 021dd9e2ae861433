package peer

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// The clock of these tests is virtual.

// runHostOfLargeFleet calls test with one host, whose limiter has a window of one request.
func runHostOfLargeFleet(t *testing.T, test func(*testing.T, *host)) {
	runStoppedFleet(t, fleetConfig{hostCount: 1, capacity: &storesim.SmallCapacity}, func(t *testing.T, f *fleet) {
		f.startHosts(1)
		f.hosts[0].limiter.SetHostCount(600)
		f.hosts[0].loader.hasSlowRanges.set(time.Hour) // No range overtakes a load.
		test(t, f.hosts[0])
	})
}

func TestHungPacksThatFillTheWindowFailNoOtherRead(t *testing.T) {
	runHostOfLargeFleet(t, func(t *testing.T, h *host) {
		ctx, cancel := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		defer readers.Wait()
		defer cancel()
		h.keepResident(listPacks(hungWorkspace, minLoadCount))
		for _, extent := range listBlocksOfPacks(hungWorkspace, minLoadCount, 1) {
			readers.Go(func() {
				_, err := h.source.Read(ctx, extent)
				assert.ErrorIs(t, err, errcode.Unavailable)
			})
		}
		time.Sleep(time.Second)
		h.keepResident(listPacks(1, 20))
		extents := append(listBlocksOfPacks(1, 20, 1), listBlocksOfPacks(2, 20, 1)...)
		readWithin(t, limit.ProbedStallTimeout/2, []*host{h}, extents...)
	})
}

func TestReadsFailIfTheStoreRepliesOnlyToProbes(t *testing.T) {
	runHostOfLargeFleet(t, func(t *testing.T, h *host) {
		h.keepResident(listPacks(hungWorkspace, 20))
		start := time.Now()
		var readers sync.WaitGroup
		for _, extent := range listBlocksOfPacks(hungWorkspace, 40, 1) {
			readers.Go(func() {
				_, err := h.source.Read(t.Context(), extent)
				assert.ErrorIs(t, err, errcode.Unavailable)
			})
		}
		readers.Wait()
		require.Less(t, time.Since(start), 2*limit.ProbedStallTimeout)
	})
}

func TestStoreThatRepliesToProbesAndIsLateWithPacksFailsNoRead(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 3, capacity: &storesim.SmallCapacity}, func(t *testing.T, f *fleet) {
		f.startHosts(3)
		f.packDelay.Store(int64(limit.ReadStallTimeout + 2*failoverTimeout))
		readWithin(t, limit.ProbedStallTimeout, f.hosts, listBlocksOfPacks(1, 4, 1)...)
	})
}

func TestReadOfAHungPackHasOneTimeout(t *testing.T) {
	const failure = "each key has had its own timeout"
	if knownbug.ExpectFailure(t, "hung-pack-read-fails-late", failure) {
		return
	}
	runFleet(t, 1, 0, func(t *testing.T, f *fleet) {
		start := time.Now()
		_, err := f.hosts[0].source.Read(t.Context(), listBlocksOfPacks(hungWorkspace, 1, 1)[0])
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Less(t, time.Since(start), limit.ReadStallTimeout+failoverTimeout, failure)
	})
}
