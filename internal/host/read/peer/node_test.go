package peer

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// All durations in these tests are on a virtual clock.

// getBlock returns one of the blocks of a single stripe, which all have the same owners.
func getBlock(index uint32) pack.Extent {
	return pack.Extent{Pack: pack.ID{Nonce: 1}, Offset: index * cache.BlockSize, Length: cache.BlockSize}
}

func TestFleetReadsABlockFromTheStoreOnce(t *testing.T) {
	runFleet(t, 8, 5, func(t *testing.T, f *fleet) {
		require.Less(
			t, checkReadOnAll(f.hosts, getBlock(0)), storeLatency+5*time.Millisecond,
			"one round trip, and no handshake",
		)
		require.EqualValues(t, 1, f.storeCount.Load())
		require.EqualValues(t, cache.BlockSize, testutil.ToFloat64(f.rankHosts(getBlock(0))[1].metrics.readBytes))

		checkReadOnAll(f.hosts, pack.Extent{Offset: 8 * cache.StripeSize, Length: 3 * cache.StripeSize})
		require.EqualValues(t, 4, f.storeCount.Load())
	})
}

func TestErrorsKeepTheirClass(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		for _, h := range f.hosts {
			_, err := h.source.Read(t.Context(), pack.Extent{Pack: pack.ID{Workspace: missingWorkspace}, Length: 1})
			require.ErrorIs(t, err, errcode.NotFound)
			_, err = h.source.Read(t.Context(), pack.Extent{Offset: packSize - 1, Length: 2})
			require.ErrorIs(t, err, errcode.Corrupt)
		}
	})
}

func TestPeersServeTheirBlocksDuringAStoreOutage(t *testing.T) {
	runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHosts(getBlock(0))
		ranked[0].checkRead(getBlock(0))
		f.isStoreFailed.Store(true)
		_, err := ranked[5].source.Read(t.Context(), getBlock(1))
		require.ErrorIs(t, err, errcode.Unavailable)
		checkReadOnAll(f.hosts, getBlock(0))
	})
}

func TestDeadOwnersAreReplacedAtOnce(t *testing.T) {
	runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHosts(getBlock(0))
		ranked[0].kill()
		ranked[1].kill()
		require.Less(t, checkReadOnAll(ranked[2:], getBlock(0)), storeLatency+minHedgeDelay)
		require.EqualValues(t, 1, f.storeCount.Load())
	})
}

func TestPausedOwnerIsRememberedUntilItResumes(t *testing.T) {
	for _, pauseTime := range []time.Duration{0, time.Minute} {
		runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
			ranked := f.rankHosts(getBlock(0))
			resume := ranked[0].pause()
			require.Less(t, checkReadOnAll(ranked[1:], getBlock(0)), 150*time.Millisecond)
			time.Sleep(pauseTime)
			require.Less(t, checkReadOnAll(ranked[1:], getBlock(1)), storeLatency+5*time.Millisecond)
			require.EqualValues(t, 2, f.storeCount.Load())

			resume()
			time.Sleep(15 * time.Second)
			before := testutil.ToFloat64(ranked[0].metrics.servedBytes)
			ranked[7].checkRead(getBlock(2))
			require.EqualValues(t, before+cache.BlockSize, testutil.ToFloat64(ranked[0].metrics.servedBytes))
		})
	}
}

func TestOwnerThatPausesAfterAcceptingIsHedged(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHosts(getBlock(0))
		time.AfterFunc(storeLatency/2, func() { ranked[0].pause() })
		require.Less(t, ranked[3].checkRead(getBlock(0)), 250*time.Millisecond)
	})
}

func TestBriefStallCausesNoStoreRead(t *testing.T) {
	runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHosts(getBlock(0))
		ranked[0].checkRead(getBlock(0))
		time.AfterFunc(minTakeoverDelay/2, ranked[0].network.pause())
		checkReadOnAll(ranked[1:], getBlock(0))
		require.Positive(t, f.sumCounters(getHedges))
		require.EqualValues(t, 1, f.storeCount.Load())
	})
}

func TestHotBlockGetsRelaysWithoutMoreStoreReads(t *testing.T) {
	runFleet(t, 36, 12, func(t *testing.T, f *fleet) {
		stripe := pack.Extent{Length: cache.StripeSize}
		checkReadOnAll(f.hosts, stripe)
		require.EqualValues(t, 1, f.storeCount.Load())
		for _, h := range f.hosts {
			require.Less(t, testutil.ToFloat64(h.metrics.servedBytes), float64(len(f.hosts)/2*cache.StripeSize))
		}
	})
}

func TestDifferentMembershipViewsDoNotDeadlock(t *testing.T) {
	runFleet(t, 10, 0, func(t *testing.T, f *fleet) {
		random := rand.New(rand.NewPCG(1, 2))
		for round := range uint64(20) {
			for _, h := range f.hosts {
				// Swapping the ids is worse than any stale list: each host ranks the others differently.
				view := slices.Clone(f.peers)
				for index, other := range random.Perm(len(view)) {
					view[index].ID = fmt.Sprint("other", other)
				}
				h.SetPeers(view[:1+random.IntN(len(view))])
			}
			var readers sync.WaitGroup
			for nonce := range uint64(3) {
				readers.Go(func() {
					checkReadOnAll(f.hosts, pack.Extent{
						Pack:   pack.ID{Epoch: round, Nonce: nonce},
						Length: cache.StripeSize,
					})
				})
			}
			start := time.Now()
			readers.Wait()
			require.Less(t, time.Since(start), idleTimeout/2, "no timeout had to break a cycle")
		}
	})
}

func TestRereadRepairsTheOwner(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHosts(getBlock(0))
		f.isCorrupt.Store(true)
		corrupt, err := ranked[3].source.Read(t.Context(), getBlock(0))
		require.NoError(t, err)
		require.NotEqual(t, getPackBytes(getBlock(0)), corrupt)
		f.isCorrupt.Store(false)

		repaired, err := ranked[3].source.Reread(t.Context(), getBlock(0))
		require.NoError(t, err)
		require.Equal(t, getPackBytes(getBlock(0)), repaired)
		checkReadOnAll(f.hosts, getBlock(0))
	})
}

func TestFailedRereadDropsNoCachedCopy(t *testing.T) {
	for name, workspace := range map[string]uint64{"missing pack": missingWorkspace, "outage": 1} {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
				stripe := pack.Extent{Pack: pack.ID{Workspace: workspace}, Length: cache.StripeSize}
				for _, h := range f.hosts {
					h.config.Disk.InsertStripe(stripe, getPackBytes(stripe))
				}
				f.isStoreFailed.Store(workspace != missingWorkspace)

				_, err := f.hosts[0].source.Reread(t.Context(), stripe)
				require.Error(t, err)
				time.Sleep(time.Second)
				for _, h := range f.hosts {
					require.True(t, h.config.Disk.Has(stripe), h.config.ID)
				}
			})
		})
	}
}

func TestWarmLoadsOwnersWithoutSendingBlocks(t *testing.T) {
	runFleet(t, 4, 0, func(t *testing.T, f *fleet) {
		whole := pack.Extent{Length: packSize}
		f.hosts[0].Warm(whole)
		f.hosts[1].Warm(whole)
		time.Sleep(time.Second)
		require.EqualValues(t, packSize, f.storeBytes.Load())
		require.Zero(t, testutil.ToFloat64(f.hosts[0].metrics.readBytes))
		f.isStoreFailed.Store(true)
		f.hosts[2].checkRead(whole)
	})
}

func TestRemovedHostIsRejectedOnItsOpenConnections(t *testing.T) {
	runFleet(t, 3, 0, func(t *testing.T, f *fleet) {
		ranked := f.rankHosts(getBlock(0))
		removed := ranked[2]
		checkReadOnAll(ranked[:2], getBlock(0))
		f.removedName.Store(removed.config.ID)
		removed.checkRead(getBlock(0))
		require.Zero(t, testutil.ToFloat64(removed.metrics.readBytes))
	})
}

func TestOwnershipIsBalancedAndStable(t *testing.T) {
	const ownerCount, stripeCount = 20, 20000
	all := &membership{}
	for index := range uint64(ownerCount) {
		all.owners = append(all.owners, &owner{hash: index})
	}
	smaller := &membership{owners: all.owners[1:]}
	counts := map[*owner]int{}
	for index := range uint32(stripeCount) {
		extent := pack.Extent{Pack: pack.ID{Attempt: uint64(index / 32)}, Offset: index % 32 * cache.StripeSize}
		ranked := all.rankOwners(getStripeKey(extent), 3, nil)
		counts[ranked[0]]++
		expected := slices.DeleteFunc(ranked, func(o *owner) bool { return o == all.owners[0] })[:2]
		require.True(t, slices.Equal(expected, smaller.rankOwners(getStripeKey(extent), 2, nil)))
	}
	for _, o := range all.owners {
		require.InEpsilon(t, stripeCount/ownerCount, counts[o], 0.15)
	}
}
