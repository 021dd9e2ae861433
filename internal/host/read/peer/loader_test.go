package peer

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// readEachStripe has each host read one block of each stripe of a pack, all at once.
func readEachStripe(hosts []*host, id pack.ID) {
	var readers sync.WaitGroup
	for stripe := range cache.SplitExtent(pack.Extent{Pack: id, Length: packSize}) {
		readers.Go(func() { checkReadOnAll(hosts, pack.Extent{Pack: id, Offset: stripe.Offset, Length: 1000}) })
	}
	readers.Wait()
}

func TestLoaderThatWaitsForASlowStoreIsNotBypassed(t *testing.T) {
	runFleet(t, 12, 0, func(t *testing.T, f *fleet) {
		f.storeDelay.Store(int64(3 * time.Minute))
		checkReadOnAll(f.hosts, getBlock(0))
		require.EqualValues(t, 1, f.storeCount.Load())
		require.Zero(t, f.sumCounters(getHedges)+f.sumCounters(getFallbacks))
	})
}

func TestPressureMakesOneHostLoadTheWholePack(t *testing.T) {
	runFleet(t, 12, 0, func(t *testing.T, f *fleet) {
		readEachStripe(f.hosts, pack.ID{Nonce: 1})
		require.Zero(t, f.sumCounters(getPackLoads), "an idle store serves ranges")

		f.isUnderPressure.Store(true)
		f.storeDelay.Store(int64(time.Second))
		f.hosts[0].checkRead(pack.Extent{Pack: pack.ID{Nonce: 2}, Length: 1000})
		require.Zero(t, f.sumCounters(getPackLoads), "one miss does not justify a load")

		getCount := f.storeCount.Load()
		storeBytes := f.storeBytes.Load()
		readEachStripe(f.hosts, pack.ID{Nonce: 2})
		f.hosts[1].checkRead(pack.Extent{Pack: pack.ID{Nonce: 2}, Length: packSize})
		require.EqualValues(t, maxRangeCount, f.storeCount.Load()-getCount, "one more range, and the load")
		require.EqualValues(t, packSize+cache.BlockSize, f.storeBytes.Load()-storeBytes)
	})
}

func TestLoadSkipsTheStripesThatRangesAreReading(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		whole := pack.Extent{Pack: pack.ID{Nonce: 1}, Length: packSize}
		f.storeDelay.Store(int64(time.Second))
		f.hosts[0].source.Prefetch(pack.Extent{Pack: whole.Pack, Length: 8 * cache.StripeSize})
		time.Sleep(time.Second / 2)
		f.hosts[0].keepResident([]pack.Extent{whole})
		f.waitUntilResident()
		requireCopies(t, f.hosts, []pack.Extent{whole}, copyCount)
		require.EqualValues(t, packSize, f.storeBytes.Load())
	})
}

func TestCacheWithoutRoomForAPackReadsOnlyRanges(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 4, cacheBytes: packSize}, func(t *testing.T, f *fleet) {
		f.startHosts(4)
		f.isUnderPressure.Store(true)
		readEachStripe(f.hosts, pack.ID{Nonce: 1})
		require.Less(t, f.storeBytes.Load(), int64(packSize/8))
	})
}

func TestLoadersThatDisagreeReadAPackOnce(t *testing.T) {
	lags := map[string]time.Duration{"simultaneous": 0, "during": time.Second / 2, "after": 5 * time.Second}
	for name, lag := range lags {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
				whole := pack.Extent{Pack: pack.ID{Nonce: 1}, Length: packSize}
				f.storeDelay.Store(int64(time.Second))
				var loads sync.WaitGroup
				for index, h := range f.hosts {
					loads.Go(func() {
						if index > 0 {
							time.Sleep(lag)
						}
						data, err := h.loader.fetch(t.Context(), cache.GetStripe(whole), transport.KindLoadResident)
						assert.NoError(t, err)
						assert.True(t, slices.Equal(getPackBytes(cache.GetStripe(whole)), data))
						assert.True(t, h.config.Disk.Has(whole))
					})
				}
				loads.Wait()
				require.EqualValues(t, 1, f.storeCount.Load())
			})
		})
	}
}

func TestAwaitedLoadWaitsOnlyForAMajorityOfABusyFleet(t *testing.T) {
	runFleet(t, 12, 0, func(t *testing.T, f *fleet) {
		h := f.hosts[0]
		for range 100 {
			h.latency.Observe(maxHedgeDelay)
		}
		defer f.hosts[1].network.pause()()
		start := time.Now()
		stripe := pack.Extent{Pack: pack.ID{Nonce: 1}, Length: cache.StripeSize}
		_, err := h.loader.fetch(t.Context(), stripe, transport.KindLoadAwaited)
		require.NoError(t, err)
		require.Less(t, time.Since(start), maxHedgeDelay)
	})
}

func TestLoadThatNobodyAwaitsFindsThePackBehindASlowOrFailedLink(t *testing.T) {
	stripe := pack.Extent{Pack: pack.ID{Nonce: 1}, Length: cache.StripeSize}
	loadOnce := func(t *testing.T, h *host) {
		_, err := h.loader.fetch(t.Context(), stripe, transport.KindLoadResident)
		require.NoError(t, err)
		require.EqualValues(t, 1, h.fleet.storeCount.Load())
	}
	runFleet(t, 3, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHostsByKey(gateKey)
		loadOnce(t, ranked[1])
		time.AfterFunc(idleTimeout/2, ranked[1].network.pause())
		loadOnce(t, ranked[0])
	})
	runStoppedFleet(t, fleetConfig{hostCount: 2}, func(t *testing.T, f *fleet) {
		f.startHost(0).setPeers(f.peers)
		time.Sleep(time.Minute)
		f.hosts[0].membership.Load().owners[1].stop() // The first host never reconnects.
		f.startHost(1).setPeers(f.peers)
		loadOnce(t, f.hosts[1])
		loadOnce(t, f.hosts[0])
	})
}

func TestLoaderFindsThePackAtAHostThatIsNoOwnerAnyMore(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 5, maxOwners: 3}, func(t *testing.T, f *fleet) {
		stripe := pack.Extent{Pack: pack.ID{Nonce: 1}, Length: cache.StripeSize}
		for _, step := range []struct{ first, end, loader int }{{2, 5, 4}, {0, 2, 0}} {
			for index := step.first; index < step.end; index++ {
				f.startHost(index)
			}
			f.setPeers(f.peers[step.first:])
			time.Sleep(time.Second)
			_, err := f.hosts[step.loader].loader.fetch(t.Context(), stripe, transport.KindLoadResident)
			require.NoError(t, err)
			require.EqualValues(t, 1, f.storeCount.Load())
		}
	})
}

func TestCopyOfAPackOutlastsTheDisplacementOfItsSource(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 5, maxOwners: 4}, func(t *testing.T, f *fleet) {
		stripe := pack.Extent{Pack: pack.ID{Nonce: 1}, Length: cache.StripeSize}
		for index := range f.hosts {
			f.startHost(index)
		}
		f.setPeers(f.peers[1:])
		f.storeDelay.Store(int64(5 * time.Second))
		var loads sync.WaitGroup
		for _, h := range []*host{f.hosts[4], f.hosts[1]} {
			time.Sleep(time.Second)
			loads.Go(func() {
				_, err := h.loader.fetch(t.Context(), stripe, transport.KindLoadResident)
				assert.NoError(t, err)
			})
		}
		time.Sleep(time.Second)
		f.setPeers(f.peers)
		loads.Wait()
		require.EqualValues(t, 1, f.storeCount.Load())
	})
}

func TestUnresponsiveLoaderIsHedgedOnlyWhileTheStoreIsIdle(t *testing.T) {
	for _, isUnderPressure := range []bool{false, true} {
		runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
			loaders := f.rankLoaders(getBlock(0))
			f.isUnderPressure.Store(isUnderPressure)
			loaders[0].pause()
			latency := checkReadOnAll(loaders[1:], getBlock(0))
			require.Equal(t, isUnderPressure, latency >= idleTimeout, "latency %v", latency)
			require.Less(t, latency, idleTimeout+time.Second)
			require.EqualValues(t, 1, f.storeCount.Load())
		})
	}
}

func TestLoaderThatStallsBrieflyCausesFewDuplicateReads(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		loaders := f.rankLoaders(getBlock(0))
		time.AfterFunc(700*time.Millisecond, loaders[0].network.pause())
		loaders[1].checkRead(pack.Extent{Pack: getBlock(0).Pack, Length: packSize})
		time.Sleep(idleTimeout)
		require.LessOrEqual(t, f.storeBytes.Load(), int64(packSize+usualExtentLength))
	})
}

func TestOwnersThatStallBrieflyCauseNoReadOfAResidentPack(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		for nonce := range uint64(8) {
			block := pack.Extent{Pack: pack.ID{Nonce: 1 + nonce}, Length: 1000}
			f.hosts[0].importPacks([]pack.Extent{{Pack: block.Pack, Length: cache.StripeSize}})
			f.waitUntilResident()
			hosts := f.rankHosts(block)
			for index, h := range hosts {
				if index < copyCount {
					time.AfterFunc(700*time.Millisecond, h.network.pause())
				} else {
					h.config.Disk.Drop(block)
				}
			}
			getCount := f.storeCount.Load()
			hosts[copyCount].checkRead(block)
			time.Sleep(idleTimeout)
			require.Equal(t, getCount, f.storeCount.Load())
		}
	})
}

func TestLoaderWhoseFirstPacketIsLateIsAwaitedUnderPressure(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 8}, func(t *testing.T, f *fleet) {
		f.isUnderPressure.Store(true)
		for index := range f.hosts {
			f.startHost(index)
		}
		f.setPeers(f.peers)
		loader := f.rankLoaders(getBlock(0))[0]
		time.AfterFunc(connectTimeout-time.Second, loader.network.pause())
		checkReadOnAll(f.hosts, getBlock(0))
		require.EqualValues(t, 1, f.storeCount.Load())
		require.True(t, loader.config.Disk.Has(getBlock(0)))
	})
}

func TestHostsWithoutAListWaitForItBriefly(t *testing.T) {
	runStoppedFleet(t, fleetConfig{hostCount: 8}, func(t *testing.T, f *fleet) {
		for index := range f.hosts {
			time.AfterFunc(time.Duration(index+1)*firstListTimeout/10, func() { f.hosts[index].setPeers(f.peers) })
			f.startHost(index)
		}
		checkReadOnAll(f.hosts, getBlock(0))
		require.EqualValues(t, 1, f.storeCount.Load())

		alone := f.startHost(0)
		require.Less(t, alone.checkRead(getBlock(1)), firstListTimeout+2*storeLatency)
		require.Less(t, alone.checkRead(getBlock(2)), 2*storeLatency)
	})
}

func TestReadFailsSoonAfterTheStoresOwnTimeout(t *testing.T) {
	runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
		for _, h := range f.hosts {
			h.isCutOff.Store(true)
		}
		start := time.Now()
		var readers sync.WaitGroup
		for _, h := range f.hosts {
			readers.Go(func() {
				_, err := h.source.Read(t.Context(), getBlock(0))
				assert.ErrorIs(t, err, errcode.Unavailable)
			})
		}
		readers.Wait()
		require.Less(t, time.Since(start), cutOffTimeout+failoverTimeout+time.Second)
		require.Zero(t, f.sumCounters(getFallbacks))
	})
}

func TestUnreadableBlockFailsNoReadOfItsPacksOtherBlocks(t *testing.T) {
	runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
		f.unreadableOffset.Store(packSize - 1)
		f.storeDelay.Store(int64(2 * failoverTimeout))
		f.hosts[0].keepResident([]pack.Extent{{Pack: getBlock(0).Pack, Length: packSize}})
		for index := range uint32(12) {
			time.Sleep(11 * time.Second)
			checkReadOnAll(f.hosts, pack.Extent{
				Pack:   getBlock(0).Pack,
				Offset: index * 2 * cache.StripeSize,
				Length: 1,
			})
		}
	})
}

func TestLoaderWithoutTheStoreIsAvoided(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		loaders := f.rankLoaders(getBlock(0))
		loaders[0].isCutOff.Store(true)
		require.Less(t, checkReadOnAll(f.hosts, getBlock(0)), cutOffTimeout+100*time.Millisecond)
		require.Less(t, checkReadOnAll(f.hosts, getBlock(1)), storeLatency+5*time.Millisecond)
		require.EqualValues(t, 2, f.storeCount.Load())
	})
}

func TestHostWithoutPeersReadsTheStore(t *testing.T) {
	runFleet(t, 20, 0, func(t *testing.T, f *fleet) {
		last := f.rankLoaders(getBlock(0))[19]
		last.network.pause()
		require.Less(t, last.checkRead(getBlock(0)), idleTimeout+time.Second)
		time.Sleep(idleTimeout)
		for nonce := range uint64(10) {
			require.Less(t, last.checkRead(pack.Extent{Pack: pack.ID{Nonce: 2 + nonce}, Length: 1}), 2*storeLatency)
		}
	})
}

func TestRereadRepairsTheLoaderAndBothCopies(t *testing.T) {
	runFleet(t, 20, 0, func(t *testing.T, f *fleet) {
		f.isCorrupt.Store(true)
		f.hosts[0].keepResident([]pack.Extent{{Pack: getBlock(0).Pack, Length: packSize}})
		f.waitUntilResident()
		f.isCorrupt.Store(false)

		repaired, err := f.rankHosts(getBlock(0))[19].source.Reread(t.Context(), getBlock(0))
		require.NoError(t, err)
		require.Equal(t, getPackBytes(getBlock(0)), repaired)
		time.Sleep(time.Second)
		checkReadOnAll(f.hosts, getBlock(0))
	})
}

func TestStripeWhoseOwnersArePausedInALargeFleetIsReadFromTheStoreEarly(t *testing.T) {
	t.Parallel()
	runFleet(t, 3*minorityRatio, 0, func(t *testing.T, f *fleet) {
		stripe := pack.Extent{Pack: pack.ID{Workspace: 1}, Length: cache.StripeSize}
		f.packSizes = map[pack.ID]uint32{stripe.Pack: stripe.Length}
		f.hosts[0].importPacks([]pack.Extent{stripe})
		time.Sleep(2 * planInterval)
		owners := f.rankHosts(stripe)
		for _, h := range owners[:copyCount] {
			h.pause()
		}
		require.Less(t, owners[len(owners)-1].checkRead(stripe), lateHedgeDelay/2) // The clock is virtual.
		require.EqualValues(t, 1, f.storeCount.Load())
	})
}
