package peer

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// The clock of these tests is virtual.

// hostFaults are the faults of a host that still replies to its peers.
type hostFaults struct{ isDiskStalled, cannotDial, hasNoStoreRoute atomic.Bool }

func (h *host) waitForDisk() {
	for h.faults.isDiskStalled.Load() {
		time.Sleep(time.Second)
	}
}

// partialFaults inject each of hostFaults.
var partialFaults = map[string]func(*host){
	"stalled disk":   func(h *host) { h.faults.isDiskStalled.Store(true) },
	"no store route": func(h *host) { h.faults.hasNoStoreRoute.Store(true) },
	"no outgoing connection": func(h *host) {
		h.faults.hasNoStoreRoute.Store(true)
		h.faults.cannotDial.Store(true)
		for _, o := range h.membership.Load().listLinkedHosts() {
			if o.link != nil {
				o.stop()
			}
		}
	},
}

// readWithin has each of hosts read each of extents at once, and fails the test unless all succeed within timeout.
func readWithin(t *testing.T, timeout time.Duration, hosts []*host, extents ...pack.Extent) {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	var readers sync.WaitGroup
	var failureCount atomic.Int64
	for _, h := range hosts {
		for _, extent := range extents {
			readers.Go(func() {
				data, err := h.source.Read(ctx, extent)
				if (err != nil || string(data) != string(getPackBytes(extent))) && failureCount.Add(1) == 1 {
					t.Errorf("%s read %d bytes of %v, with error %v", h.config.ID, len(data), extent, err)
				}
			})
		}
	}
	readers.Wait()
}

// listBlocksOfPacks returns a block from each of the first stripeCount stripes of packCount packs.
func listBlocksOfPacks(workspace uint64, packCount uint64, stripeCount uint32) (extents []pack.Extent) {
	for nonce := range packCount {
		for index := range stripeCount {
			extents = append(extents, pack.Extent{
				Pack: pack.ID{Workspace: workspace, Nonce: nonce}, Offset: index * cache.StripeSize, Length: 1000,
			})
		}
	}
	return extents
}

func TestStalledPeersOnlyDelayReads(t *testing.T) {
	t.Parallel()
	for name, injectFault := range partialFaults {
		for _, size := range []struct{ hostCount, stalledCount int }{{2, 1}, {5, 4}, {10, 1}} {
			t.Run(fmt.Sprintf("%s on %d of %d", name, size.stalledCount, size.hostCount), func(t *testing.T) {
				runFleet(t, size.hostCount, 0, func(t *testing.T, f *fleet) {
					for _, h := range f.hosts[:size.stalledCount] {
						injectFault(h)
					}
					healthy := f.hosts[size.stalledCount:]
					extents := listBlocksOfPacks(1, 30, 4)
					timeout := 2 * storeStallTimeout
					if size.stalledCount > copyCount {
						timeout = commonStallTime + 2*failoverTimeout
					}
					readWithin(t, timeout, healthy, extents...)
					require.LessOrEqual(t, f.storeCount.Load(), int64(len(extents)))
					readWithin(t, time.Second, healthy, listBlocksOfPacks(2, 30, 4)...)
				})
			})
		}
	}
}

func TestStalledLoaderOfAWholePackIsReplacedByOneHost(t *testing.T) {
	t.Parallel()
	for name, injectFault := range partialFaults {
		t.Run(name, func(t *testing.T) {
			runFleet(t, 6, 0, func(t *testing.T, f *fleet) {
				whole := pack.Extent{Pack: pack.ID{Workspace: 1}, Length: packSize}
				loaders := f.rankLoaders(whole)
				injectFault(loaders[0])
				loaders[1].keepResident([]pack.Extent{whole})
				readWithin(t, 3*storeStallTimeout, loaders[1:], whole)
				require.Less(t, f.storeBytes.Load(), int64(2.5*packSize))
			})
		})
	}
}

// blockedUpstream returns only when the context ends.
type blockedUpstream struct{ cache.Upstream }

func (blockedUpstream) Fetch(ctx context.Context, _ pack.Extent) ([]byte, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// failingUpstream fails after delay.
type failingUpstream struct {
	cache.Upstream
	delay time.Duration
}

func (u failingUpstream) Fetch(context.Context, pack.Extent) ([]byte, error) {
	time.Sleep(u.delay)
	return nil, errcode.Unavailable
}

func TestReaderReadsTheStoreIfItsOwnerHangsOrFailsWithoutReportingAStall(t *testing.T) {
	for name, upstream := range map[string]cache.Upstream{
		"hangs": blockedUpstream{}, "fails late": failingUpstream{delay: 2 * failoverTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			runStoppedFleet(t, fleetConfig{hostCount: 2, maxOwners: 1}, func(t *testing.T, f *fleet) {
				owner := f.startHost(0)
				owner.owned = cache.New(cache.Config{Disk: owner.config.Disk, Upstream: upstream})
				f.startHost(1)
				f.setPeers(f.peers)
				time.Sleep(time.Second)
				readWithin(t, peerTimeout+time.Second, f.hosts[1:], getBlock(0))
			})
		})
	}
}

func TestOutageFailsReadsAfterOneTimeout(t *testing.T) {
	runFleet(t, 8, 0, func(t *testing.T, f *fleet) {
		for _, h := range f.hosts {
			h.faults.hasNoStoreRoute.Store(true)
		}
		start := time.Now()
		var readers sync.WaitGroup
		for _, h := range f.hosts {
			for _, extent := range listBlocksOfPacks(1, 20, 2) {
				readers.Go(func() {
					_, err := h.source.Read(t.Context(), extent)
					assert.ErrorIs(t, err, errcode.Unavailable)
				})
			}
		}
		readers.Wait()
		require.Less(t, time.Since(start), limit.ReadStallTimeout+failoverTimeout+time.Second)
		require.Zero(t, f.sumCounters(getFallbacks))
	})
}

func TestOutageFailsTheReadsOfQueuedLoadsAfterOneTimeout(t *testing.T) {
	for _, hostCount := range []int{1, 3} {
		runFleet(t, hostCount, 0, func(t *testing.T, f *fleet) {
			for _, h := range f.hosts {
				h.faults.hasNoStoreRoute.Store(true)
				h.loader.hasSlowRanges.set(time.Hour) // No range overtakes a load.
			}
			f.hosts[0].keepResident(listPacks(1, 20))
			time.Sleep(time.Second)
			start := time.Now()
			var readers sync.WaitGroup
			for _, extent := range listBlocksOfPacks(1, 20, 1) {
				readers.Go(func() {
					_, err := f.hosts[0].source.Read(t.Context(), extent)
					assert.ErrorIs(t, err, errcode.Unavailable)
				})
			}
			readers.Wait()
			require.Less(t, time.Since(start), limit.ReadStallTimeout+failoverTimeout+time.Second)
		})
	}
}

func TestHungLoadsFailNoReadOfAQueuedLoad(t *testing.T) {
	runFleet(t, 1, 0, func(t *testing.T, f *fleet) {
		h := f.hosts[0]
		h.loader.hasSlowRanges.set(time.Hour) // No range overtakes a load.
		h.keepResident(listPacks(hungWorkspace, minLoadCount))
		var readers sync.WaitGroup
		defer readers.Wait()
		for _, extent := range listBlocksOfPacks(hungWorkspace, minLoadCount, 1) {
			readers.Go(func() {
				_, err := h.source.Read(t.Context(), extent)
				assert.ErrorIs(t, err, errcode.Unavailable)
			})
		}
		time.Sleep(time.Second)
		h.keepResident(listPacks(1, 20))
		time.Sleep(time.Second)
		readWithin(t, 4*limit.ReadStallTimeout, f.hosts, listBlocksOfPacks(1, 20, 1)...)
	})
}

// The delays put the peer's failure at different points between two probes.
func TestPartitionedPeerFailsNoReadOfASlowStore(t *testing.T) {
	t.Parallel()
	for delay := failoverTimeout + time.Second; delay <= peerTimeout; delay += time.Second {
		t.Run(delay.String(), func(t *testing.T) {
			runFleet(t, 2, 0, func(t *testing.T, f *fleet) {
				f.storeDelay.Store(int64(delay))
				partialFaults["no outgoing connection"](f.hosts[0])
				readWithin(t, 4*limit.ReadStallTimeout, f.hosts[1:], listBlocksOfPacks(1, 10, 2)...)
			})
		})
	}
}

func TestQueuedProbeIsAwaitedWhileTheStoreServesOtherRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const probeLatency = 4 * failoverTimeout
		h := &host{limiter: limit.New(limit.Config{})}
		health := &storeHealth{node: &Node{ctx: t.Context(), config: Config{
			GetStoreIdleTime: h.limiter.GetIdleTime,
			ProbeStore:       func(context.Context) error { time.Sleep(probeLatency); return nil },
		}}}
		defer health.close()
		defer h.recordStreamingProgress()()
		require.True(t, health.checkReachable(t.Context()))
	})
}

// TestColdStormWithStalledHosts has a store of limited capacity, and a snapshot that becomes resident in the storm.
func TestColdStormWithStalledHosts(t *testing.T) {
	t.Parallel()
	for name, injectFault := range partialFaults {
		t.Run(name, func(t *testing.T) {
			runStorm(t, &storesim.SmallCapacity, func(t *testing.T, s *storm) {
				s.startHosts(len(s.hosts))
				for index := 0; index < len(s.hosts); index += 10 {
					injectFault(s.hosts[index])
				}
				s.injectFault = func(*host) {} // This excludes the jobs of the same hosts.
				result := s.run()
				require.Less(t, result.p99, 2*peerTimeout)
				require.LessOrEqual(t, result.storeBytes, 2*result.totalBytes)
			})
		})
	}
}

// TestOverloadedStoreGetsFewExtraReads has a store that is out of bandwidth, and so still replies to probes at once.
func TestOverloadedStoreGetsFewExtraReads(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		bytesPerSecond float64
		isStreaming    bool
		minLatency     time.Duration
	}{
		"every loader seems stalled": {bytesPerSecond: 10e6, minLatency: storeStallTimeout},
		"every read is overdue":      {bytesPerSecond: 2.5e6, isStreaming: true, minLatency: peerTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			capacity := minioCapacity
			capacity.BytesPerSecond = test.bytesPerSecond
			runStorm(t, &capacity, func(t *testing.T, s *storm) {
				s.isStoreStreaming.Store(test.isStreaming)
				s.startHosts(len(s.hosts))
				result := s.run()
				require.Greater(t, result.p99, test.minLatency)
				require.Less(t, result.storeBytes, result.totalBytes*3/2)
			})
		})
	}
}

// recordStreamingProgress reports progress each second until stop is called, as the body of a slow reply does.
func (h *host) recordStreamingProgress() (stop func()) {
	stopped := make(chan struct{})
	go func() {
		for {
			select {
			case <-time.After(time.Second):
				h.limiter.RecordProgress()
			case <-stopped:
				return
			}
		}
	}()
	return func() { close(stopped) }
}
