package peer

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// The clock of these tests is virtual.

func TestReaderAvoidsASlowOwnerUntilItRecovers(t *testing.T) {
	t.Parallel()
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		stripe := pack.Extent{Pack: pack.ID{Workspace: 1}, Length: cache.StripeSize}
		f.packSizes = map[pack.ID]uint32{stripe.Pack: stripe.Length}
		f.hosts[0].importPacks([]pack.Extent{stripe})
		time.Sleep(2 * planInterval)
		ranked := f.rankHosts(stripe)
		slowOwner := ranked[0]
		reader := ranked[len(ranked)-1]
		countServedBlocks := func(blockIndex uint32) float64 {
			before := testutil.ToFloat64(slowOwner.metrics.servedBytes)
			reader.checkRead(pack.Extent{Pack: stripe.Pack, Offset: blockIndex * cache.BlockSize, Length: 1})
			time.Sleep(time.Second)
			return (testutil.ToFloat64(slowOwner.metrics.servedBytes) - before) / cache.BlockSize
		}
		slowOwner.network.slowdown.Store(&slowdown{bytesPerSecond: linkBytesPerSecond, delay: 100 * time.Millisecond})
		require.EqualValues(t, 1, countServedBlocks(0))
		require.Zero(t, countServedBlocks(1))
		slowOwner.network.slowdown.Store(nil)
		time.Sleep(10 * time.Second)
		require.EqualValues(t, 1, countServedBlocks(2))
		require.Zero(t, f.storeCount.Load())
	})
}

func TestBackupLoaderReadsAPackOnlyIfTheFirstLoaderIsMuchSlower(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		loaderBytesPerSecond float64
		storeDelay           time.Duration
		expectedLoadCount    int
	}{
		"slow loader": {loaderBytesPerSecond: 1e6, storeDelay: storeLatency, expectedLoadCount: 2},
		"slow store":  {loaderBytesPerSecond: linkBytesPerSecond, storeDelay: 3 * time.Second, expectedLoadCount: 1},
	} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
				whole := pack.Extent{Pack: pack.ID{Workspace: 1}, Length: packSize}
				loaders := f.rankLoaders(whole)
				loaders[0].network.slowdown.Store(&slowdown{bytesPerSecond: test.loaderBytesPerSecond})
				f.storeDelay.Store(int64(test.storeDelay))
				loaders[1].loader.lastReadTime.Store(int64(test.storeDelay))
				loaders[2].keepResident([]pack.Extent{whole})
				go loaders[2].fillStripes(t.Context(), whole)
				time.Sleep(4 * time.Second)
				require.Equal(t, test.expectedLoadCount == 2, loaders[1].config.Disk.Has(whole))
				time.Sleep(time.Minute)
				requireCopies(t, f.hosts, []pack.Extent{whole}, copyCount)
				require.Equal(t, test.expectedLoadCount, f.sumCounters(getPackLoads))
			})
		})
	}
}

func TestOnlyAMinorityOfALargeFleetCountsAsOverloaded(t *testing.T) {
	t.Parallel()
	runFleet(t, copyCount*minorityRatio, 0, func(t *testing.T, f *fleet) {
		observer := f.hosts[0]
		for index, expectedCount := range []int64{1, 2, 0} {
			f.hosts[1+index].network.slowdown.Store(&slowdown{bytesPerSecond: linkBytesPerSecond, delay: time.Second})
			observer.membership.Load().pingOwners(0)
			time.Sleep(1100 * time.Millisecond)
			require.Equal(t, expectedCount, observer.countOwners(observer.isOverloaded))
		}
	})
}

func TestBackgroundFetchIsSlowerWithoutIdleProcessors(t *testing.T) {
	runFleet(t, 2, 0, func(t *testing.T, f *fleet) {
		for lacksCPU, factor := range map[bool]float64{false: 1, true: busyPauseFactor} {
			f.hosts[0].lacksCPU.Store(lacksCPU)
			start := time.Now()
			f.hosts[0].PaceBackgroundFetch(t.Context(), backgroundBytesPerSecond)
			require.Equal(t, factor, time.Since(start).Seconds())
		}
	})
}
