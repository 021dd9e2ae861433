package overload

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// Every duration in these tests is on the virtual clock, so the machine's load does not change it.

func runForEachFleetSize(t *testing.T, capacity storesim.Capacity, test func(*testing.T, *simulation, fleet)) {
	t.Parallel()
	for _, hostCount := range []int{50, 600, 1000} {
		t.Run(fmt.Sprint(hostCount, "Hosts"), func(t *testing.T) {
			simulate(t, capacity, func(t *testing.T, s *simulation) { test(t, s, s.openFleet(t, hostCount)) })
		})
	}
}

// checkBurst requires no error, at most 1.1 requests a job, and minGoodput of the store's peak goodput.
func checkBurst(t *testing.T, s *simulation, result report, peakGoodput, minGoodput float64) {
	statistics := s.store.GetStatistics()
	requestsPerJob := float64(statistics.PutCount+statistics.GetCount) / float64(len(result.latencies))
	t.Logf("%v; %.3f requests a job, %.1f%% of peak goodput, at most %d requests in the store",
		result, requestsPerJob, 100*result.getGoodput()/peakGoodput, statistics.PeakActiveCount)
	result.requireNoError(t)
	assert.LessOrEqual(t, requestsPerJob, 1.1)
	assert.GreaterOrEqual(t, result.getGoodput(), minGoodput*peakGoodput)
}

// checkRecovery requires the latency of an idle store, 2 s after the end of an overload.
func checkRecovery(t *testing.T, hosts fleet) {
	time.Sleep(2 * time.Second)
	result := hosts.runJobs(t.Context(), 334, 2*time.Second, uploadCheckpoint)
	t.Logf("2 s later: %v", result)
	result.requireNoError(t)
	assert.Less(t, result.getPercentile(99), 40*time.Millisecond)
}

func TestBurstOfCheckpoints(t *testing.T) {
	runForEachFleetSize(t, storesim.SmallCapacity, func(t *testing.T, s *simulation, hosts fleet) {
		peakGoodput := getCheckpointGoodput(storesim.SmallCapacity)
		checkBurst(t, s, hosts.runJobs(t.Context(), 5000, 3*time.Second, uploadCheckpoint), peakGoodput, 0.9)
		checkRecovery(t, hosts)
	})
}

func TestBurstOnAStoreThatThrashesEarly(t *testing.T) {
	capacity := storesim.SmallCapacity
	capacity.ThrashingCount = 4000
	simulate(t, capacity, func(t *testing.T, s *simulation) {
		result := s.openFleet(t, 1000).runJobs(t.Context(), 5000, 3*time.Second, uploadCheckpoint)
		checkBurst(t, s, result, getCheckpointGoodput(capacity), 0.75)
	})
}

// These hosts have seen the idle store, so they know its latency and keep most of the queue to themselves.
func TestSustainedOverloadLeavesLessThanOneRequestPerHostInTheStore(t *testing.T) {
	simulate(t, storesim.SmallCapacity, func(t *testing.T, s *simulation) {
		hosts := s.openFleet(t, 1000)
		for _, host := range hosts {
			require.NoError(t, uploadCheckpoint(t.Context(), host))
		}
		results := make(chan report)
		go func() { results <- hosts.runJobs(t.Context(), 15000, 3*time.Second, uploadCheckpoint) }()
		time.Sleep(8 * time.Second)
		var activeCount int
		for range 100 {
			time.Sleep(100 * time.Millisecond)
			activeCount += s.store.GetStatistics().ActiveCount
		}
		result := <-results
		t.Logf("%v; %d requests in the store on average", result, activeCount/100)
		result.requireNoError(t)
		assert.Less(t, activeCount/100, 650)
	})
}

func TestTenTimesTheStoresCapacity(t *testing.T) {
	runForEachFleetSize(t, storesim.SmallCapacity, func(t *testing.T, s *simulation, hosts fleet) {
		peakGoodput := getCheckpointGoodput(storesim.SmallCapacity)
		result := hosts.runJobs(t.Context(), int(30*peakGoodput), 3*time.Second, uploadCheckpoint)
		checkBurst(t, s, result, peakGoodput, 0.9)
		checkRecovery(t, hosts)
	})
}

// The queue takes longer to drain than any timeout.
func TestBurstOnAStoreOfEightyPutsASecond(t *testing.T) {
	runForEachFleetSize(t, storesim.TinyCapacity, func(t *testing.T, s *simulation, hosts fleet) {
		peakGoodput := getCheckpointGoodput(storesim.TinyCapacity)
		checkBurst(t, s, hosts.runJobs(t.Context(), 5000, 3*time.Second, uploadCheckpoint), peakGoodput, 0.9)
	})
}

func TestSimultaneousReads(t *testing.T) {
	runForEachFleetSize(t, storesim.SmallCapacity, func(t *testing.T, s *simulation, hosts fleet) {
		peakGoodput := getPeakGoodput(storesim.SmallCapacity, storesim.SmallCapacity.GetsPerSecond, blockBytes)
		checkBurst(t, s, hosts.runJobs(t.Context(), 10000, 0, readBlock), peakGoodput, 0.9)
	})
}

func TestCheckpointsWaitForAPausedNode(t *testing.T) {
	for name, stallsOtherNodes := range map[string]bool{"OtherNodesServe": false, "OtherNodesStall": true} {
		t.Run(name, func(t *testing.T) {
			runForEachFleetSize(t, storesim.SmallCapacity, func(t *testing.T, s *simulation, hosts fleet) {
				setPaused := func(isPaused bool) {
					s.cluster.node.SetPaused(isPaused)
					s.store.SetPaused(isPaused && stallsOtherNodes)
				}
				time.AfterFunc(5*time.Second, func() { setPaused(true) })
				time.AfterFunc(25*time.Second, func() { setPaused(false) })
				result := hosts.runJobs(t.Context(), 5000, 30*time.Second, uploadCheckpoint)
				t.Logf("%v; %+v", result, s.store.GetStatistics())
				result.requireNoError(t)
				// Each host may lose the requests of one idle window before it avoids the node.
				assert.LessOrEqual(t, s.store.GetStatistics().PutCount, int64(5000+max(len(hosts), 128)))
				checkRecovery(t, hosts)
			})
		})
	}
}

// S3 throttles a prefix at 5,500 GETs a second, and all packs of a workspace share one.
func TestReadsAdaptToThrottling(t *testing.T) {
	simulate(t, storesim.AmpleCapacity, func(t *testing.T, s *simulation) {
		const getsPerSecond, getCount = 5500, 25000
		prefixLimit := rate.NewLimiter(getsPerSecond, getsPerSecond/10)
		var throttledCount atomic.Int64
		s.cluster.handler = storesim.NewHandler(store.WithInterceptor(s.store,
			func(_ context.Context, _ store.Operation, _ string, proceed func() error) error {
				if prefixLimit.Allow() {
					return proceed()
				}
				throttledCount.Add(1)
				time.Sleep(storesim.AmpleCapacity.Latency)
				return errcode.Busy
			}))
		s.config.Endpoints = s.config.Endpoints[:1]
		result := s.openFleet(t, 128).runJobs(t.Context(), getCount, 1500*time.Millisecond, readBlock)
		t.Logf("%v; %d throttled", result, throttledCount.Load())
		result.requireNoError(t)
		assert.Less(t, throttledCount.Load(), int64(getCount*15/100))
		assert.Greater(t, result.getGoodput(), 0.7*getsPerSecond)
	})
}

func TestLimitAddsNoLatencyOnAnAmpleStore(t *testing.T) {
	runForEachFleetSize(t, storesim.AmpleCapacity, func(t *testing.T, _ *simulation, hosts fleet) {
		for _, duration := range []time.Duration{30 * time.Second, 3 * time.Second} {
			result := hosts.runJobs(t.Context(), 5000, duration, uploadCheckpoint)
			t.Logf("in %v: %v", duration, result)
			result.requireNoError(t)
			assert.Less(t, result.getPercentile(50), 35*time.Millisecond)
			assert.Less(t, result.getPercentile(99), 45*time.Millisecond)
		}
	})
}

func TestLimitDoesNotSlowAnImport(t *testing.T) {
	t.Parallel()
	for name, capacity := range map[string]storesim.Capacity{"Small": storesim.SmallCapacity,
		"Ample": storesim.AmpleCapacity} {
		t.Run(name, func(t *testing.T) {
			simulate(t, capacity, func(t *testing.T, s *simulation) {
				const size = 1e9
				measureRate := func(host store.Store) float64 {
					start := time.Now()
					require.NoError(t, upload(t.Context(), host, size))
					return size / time.Since(start).Seconds()
				}
				unlimitedRate := measureRate(s.openClient(t, limit.New(limit.Config{}), linkBytesPerSecond))
				limitedRate := measureRate(s.openHost(t, 1000, linkBytesPerSecond))
				t.Logf("%.1f MB/s, and %.1f MB/s without the limit", limitedRate/1e6, unlimitedRate/1e6)
				assert.Greater(t, limitedRate, 0.9*unlimitedRate)
			})
		})
	}
}

func TestUploadThatAdvancesIsNeverAbandoned(t *testing.T) {
	simulate(t, storesim.AmpleCapacity, func(t *testing.T, s *simulation) {
		const size, bytesPerSecond = 12 * packBytes, 2e6 / 8
		s.config.Endpoints = s.config.Endpoints[:1]
		start := time.Now()
		require.NoError(t, upload(t.Context(), s.openHost(t, 1, bytesPerSecond), size))
		assert.EqualValues(t, 12, s.store.GetStatistics().PutCount)
		assert.Less(t, time.Since(start).Seconds(), 1.05*size/bytesPerSecond)
	})
}

func TestCheckpointBesideEightLargeUploads(t *testing.T) {
	t.Parallel()
	for _, hostCount := range []int{1, 50, 1000} {
		t.Run(fmt.Sprint(hostCount, "Hosts"), func(t *testing.T) {
			simulate(t, storesim.SmallCapacity, func(t *testing.T, s *simulation) {
				host := fleet{s.openHost(t, hostCount, linkBytesPerSecond)}
				checkpoint := func(ctx context.Context, host store.Store) error {
					return upload(store.WithClass(ctx, store.ClassSmallUpload), host, 6<<20)
				}
				idle := host.runJobs(t.Context(), 1, 0, checkpoint)
				neighbours := make(chan report)
				go func() {
					neighbours <- host.runJobs(t.Context(), 8, 0, func(ctx context.Context, host store.Store) error {
						return upload(ctx, host, 80e6)
					})
				}()
				busy := host.runJobs(t.Context(), 5, 6*time.Second, checkpoint)
				(<-neighbours).requireNoError(t)
				t.Logf("idle %v; busy %v", idle.duration, busy)
				assert.Less(t, busy.getPercentile(100), 10*idle.duration)
			})
		})
	}
}
