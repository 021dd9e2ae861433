package peer

import (
	"context"
	"flag"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

// The flags make these tests the simulation of docs/design/caching.md.
var (
	stormHosts     = flag.Int("storm.hosts", 10, "hosts in the simulated storm")
	stormOwners    = flag.Int("storm.owners", 0, "Config.MaxOwners")
	stormJobs      = flag.Int("storm.jobs", 100, "jobs in the storm")
	stormDuration  = flag.Duration("storm.duration", 3*time.Second, "time over which the jobs arrive")
	stormPackages  = flag.Int("storm.packages", defaultPackageCount, "1300 for 50,000 files, 52000 for 2M")
	stormSeed      = flag.Uint64("storm.seed", 1, "seed of the tree and the jobs")
	stormSlowHosts = flag.Int("storm.slow-hosts", 0, "hosts that are slow during the storm")
	stormSlowRate  = flag.Float64("storm.slow-rate", 6e6, "bytes per second of a slow host's link")
	stormSlowDelay = flag.Duration("storm.slow-delay", 0, "delay of all that a slow host sends")
	stormDialDelay = flag.Duration("storm.dial-delay", 0, "one dial in ten is delayed by up to this")
	stormProjects  = flag.Int("storm.projects", 0, "if not 0, each job builds one of this many projects")
	stormFollowed  = flag.Int64("storm.followed", 0, "Config.MaxFollowedBytes")
	stormHeadStart = flag.Duration("storm.head-start", 0, "time that wiped hosts have their lists before the storm")
	stormRestart   = flag.Duration("storm.restart", 2*time.Second, "duration of a staggered restart")
)

// erasureCodedCapacity reads a whole erasure block from other nodes for each small range, as MinIO does.
var erasureCodedCapacity = storesim.Capacity{
	Latency: 10 * time.Millisecond, GetsPerSecond: 300, PutsPerSecond: 580, BytesPerSecond: 250e6,
	WorkerCount: 8, ThrashingCount: 4000,
}

// minioCapacity is four MinIO nodes with links of 90 MB/s, on which a byte costs 1.75 and a request 0.8 MB.
var minioCapacity = storesim.Capacity{
	Latency: 5 * time.Millisecond, GetsPerSecond: 450, PutsPerSecond: 580, BytesPerSecond: 205e6,
	WorkerCount: 3, ThrashingCount: 4000,
}

const (
	// renewalInterval is how often a host gets the list of peers.
	renewalInterval = time.Second
	// staggeredBytes allows for what the first hosts of a restart read before they find peers, whatever the snapshot.
	staggeredBytes = 40 << 20

	defaultPackageCount = 1300
)

// storm is a series of jobs with open-loop arrivals.
type storm struct {
	*fleet
	tree   *simulatedTree
	random *rand.Rand
	// startTimes has the time after the storm's start at which each host that is not yet running starts.
	startTimes map[int]time.Duration
	// listsStoppedHosts is set if the hosts have been down for less than the grace window.
	listsStoppedHosts bool
	// injectFault, if set, is applied to a tenth of the hosts when half of the jobs have arrived.
	injectFault func(*host)
	// The first slowHostCount hosts are slow from the storm's start.
	slowHostCount int
}

type stormResult struct {
	// p99 is that of all jobs, and startedP99 that of the jobs on hosts that started in the storm.
	p99, startedP99 time.Duration
	// fastP99 is that of the jobs on hosts that are not slow.
	fastP99                 time.Duration
	getCount, storeBytes    int64
	neededBytes, totalBytes int64
}

// runStorm calls test with a fleet in which no host has started. Without capacity, no snapshot becomes resident.
func runStorm(t *testing.T, capacity *storesim.Capacity, test func(*testing.T, *storm)) {
	random := rand.New(rand.NewPCG(*stormSeed, 0))
	s := &storm{tree: generateTree(random, *stormPackages), random: random, startTimes: map[int]time.Duration{}}
	s.slowHostCount = *stormSlowHosts
	config := fleetConfig{
		hostCount: *stormHosts, maxOwners: *stormOwners, capacity: capacity, maxDialDelay: *stormDialDelay,
		followedBytes: *stormFollowed,
	}
	if capacity != nil {
		config.listPacks = s.tree.listPacks
	}
	runStoppedFleet(t, config, func(t *testing.T, f *fleet) {
		s.fleet = f
		f.packSizes = map[pack.ID]uint32{}
		for _, whole := range s.tree.packs {
			f.packSizes[whole.Pack] = whole.Length
		}
		test(t, s)
	})
}

// startDueHosts starts the hosts whose time has come, and gives each its list now and at every renewal.
func (s *storm) startDueHosts(ctx context.Context, start time.Time, renewals *sync.WaitGroup) {
	listPeers := func() []Peer {
		return slices.DeleteFunc(slices.Clone(s.peers), func(peer Peer) bool {
			return !s.listsStoppedHosts && s.startTimes[int(peer.JoinIndex)] > time.Since(start)
		})
	}
	var started []*host
	for index := range s.hosts {
		if s.hosts[index] == nil && s.startTimes[index] <= time.Since(start) {
			started = append(started, s.startHost(index))
		}
	}
	for _, h := range s.hosts[:s.slowHostCount] {
		if h != nil {
			h.network.slowdown.Store(&slowdown{bytesPerSecond: *stormSlowRate, delay: *stormSlowDelay})
		}
	}
	for _, h := range started {
		h.setPeers(listPeers())
		renewals.Go(func() { h.renewUntilComplete(ctx, renewalInterval, listPeers) })
	}
}

func (h *host) renewUntilComplete(ctx context.Context, firstDelay time.Duration, listPeers func() []Peer) {
	for delay := firstDelay; ctx.Err() == nil; delay = renewalInterval {
		tick.Sleep(ctx, delay)
		peers := listPeers()
		h.setPeers(peers)
		if len(peers) == len(h.fleet.peers) {
			return
		}
	}
}

func (s *storm) run() stormResult {
	t := s.t
	start := time.Now()
	getCount := s.storeCount.Load()
	storeBytes := s.storeBytes.Load()
	faultyContext, stopFaultyJobs := context.WithCancel(t.Context())
	defer stopFaultyJobs()
	var jobs sync.WaitGroup
	for _, h := range s.hosts {
		if delay := time.Duration(s.random.Float64() * float64(renewalInterval)); h != nil && len(s.startTimes) > 0 {
			jobs.Go(func() { h.renewUntilComplete(t.Context(), delay, func() []Peer { return s.peers }) })
		}
	}
	needed := map[storedPackage]bool{}
	latencies := make([]time.Duration, *stormJobs)
	startedLatencies := make([]time.Duration, *stormJobs)
	fastLatencies := make([]time.Duration, *stormJobs)
	for index := range *stormJobs {
		s.startDueHosts(t.Context(), start, &jobs)
		if index == *stormJobs/2 && s.injectFault != nil {
			stopFaultyJobs()
			for hostIndex := 0; hostIndex < len(s.hosts); hostIndex += 10 {
				s.injectFault(s.hosts[hostIndex])
			}
		}
		workingSet := s.tree.drawWorkingSet(s.random)
		for _, p := range workingSet.packages {
			needed[p] = true
		}
		hostIndex := s.drawRunningHost()
		h := s.hosts[hostIndex]
		jobs.Go(func() {
			if s.injectFault != nil && hostIndex%10 == 0 {
				_, _ = s.tree.runJob(faultyContext, h, workingSet) // The fault ends it.
				return
			}
			var err error
			latencies[index], err = s.tree.runJob(t.Context(), h, workingSet)
			assert.NoError(t, err)
			if _, hasStarted := s.startTimes[hostIndex]; hasStarted {
				startedLatencies[index] = latencies[index]
			}
			if hostIndex >= s.slowHostCount {
				fastLatencies[index] = latencies[index]
			}
		})
		time.Sleep(time.Duration(s.random.ExpFloat64() * float64(*stormDuration) / float64(*stormJobs)))
	}
	jobs.Wait()
	result := stormResult{
		p99: getQuantile(latencies, 99), startedP99: getQuantile(startedLatencies, 99),
		fastP99:  getQuantile(fastLatencies, 99),
		getCount: s.storeCount.Load() - getCount, storeBytes: s.storeBytes.Load() - storeBytes,
		neededBytes: getNeededBytes(needed), totalBytes: s.getTotalBytes(),
	}
	t.Logf("the busiest host sent %d MB, and the median host %d MB", s.getSentBytes(100)/1e6, s.getSentBytes(50)/1e6)
	t.Logf("p50 %v, p99 %v (%v on started hosts, %v on fast ones), max %v; store: %d GETs, %.3fx of the %d MB stored, "+
		"%.2fx of those needed; peers: %d MB, %d hedges, %d fallbacks, %d pack loads",
		getQuantile(latencies, 50), result.p99, result.startedP99, result.fastP99, getQuantile(latencies, 100),
		result.getCount, float64(result.storeBytes)/float64(result.totalBytes), result.totalBytes/1e6,
		float64(result.storeBytes)/float64(result.neededBytes), s.sumCounters(getReadBytes)/1e6,
		s.sumCounters(getHedges), s.sumCounters(getFallbacks), s.sumCounters(getPackLoads))
	return result
}

// getSentBytes returns a quantile of what the running hosts have served.
func (f *fleet) getSentBytes(percent int) int64 {
	var byteCounts []int64
	for _, h := range f.hosts {
		if h != nil {
			byteCounts = append(byteCounts, int64(testutil.ToFloat64(h.metrics.servedBytes)))
		}
	}
	slices.Sort(byteCounts)
	return byteCounts[(len(byteCounts)-1)*percent/100]
}

func (s *storm) getTotalBytes() int64 { return pack.SumLengths(s.tree.packs) }

func (s *storm) drawRunningHost() int {
	for {
		if index := s.random.IntN(len(s.hosts)); s.hosts[index] != nil {
			return index
		}
	}
}

// getQuantile ignores the zeros among latencies, which stand for jobs that do not count.
func getQuantile(latencies []time.Duration, percent int) time.Duration {
	latencies = slices.DeleteFunc(slices.Sorted(slices.Values(latencies)), func(d time.Duration) bool { return d == 0 })
	if len(latencies) == 0 {
		return 0
	}
	return latencies[(len(latencies)-1)*percent/100].Round(time.Millisecond)
}

var faults = map[string]func(*host){"killed": func(h *host) { h.kill() }, "paused": func(h *host) { h.pause() }}

// TestStorm has cold caches, a store of unlimited capacity, and a snapshot that is not resident.
func TestStorm(t *testing.T) {
	t.Parallel()
	runCold := func(t *testing.T, injectFault func(*host)) (result stormResult) {
		runStorm(t, nil, func(t *testing.T, s *storm) {
			s.startHosts(len(s.hosts))
			s.injectFault = injectFault
			result = s.run()
			require.Less(t, float64(result.storeBytes), 1.5*float64(result.neededBytes))
		})
		return result
	}
	var healthy stormResult
	t.Run("healthy", func(t *testing.T) { healthy = runCold(t, nil) })
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			if result := runCold(t, injectFault); healthy.p99 > 0 {
				require.Less(t, result.p99, 2*healthy.p99)
			}
		})
	}
}

// importTree imports on the last running host, which is no owner in a large fleet.
func (s *storm) importTree(hostCount int) {
	s.startHosts(hostCount)
	importer := s.hosts[hostCount-1]
	duration := importer.importPacks(s.tree.packs)
	ratio := float64(importer.network.sentBytes.Load()) / float64(s.getTotalBytes())
	s.t.Logf("import: %v and %d GETs, and the importer sent %.3fx of the stored bytes",
		duration.Round(time.Millisecond), s.storeCount.Load(), ratio)
	s.t.Logf("the hosts have followed %d MB each", s.sumCounters(getFollowedBytes)/hostCount/1e6)
	requireCopies(s.t, s.hosts[:hostCount], s.tree.packs, 1)
	// Owners read packs back only from an import that fills its link, which the default tree does not.
	maxGetCount := int64(0)
	if *stormPackages > defaultPackageCount {
		maxGetCount = int64(len(s.tree.packs))
	}
	require.LessOrEqual(s.t, s.storeCount.Load(), maxGetCount)
	// The rest is TLS and framing, and what the importer serves as an owner.
	require.Less(s.t, ratio, 2.02)
}

func TestFreshStorm(t *testing.T) {
	t.Parallel()
	t.Run("healthy", func(t *testing.T) {
		runStorm(t, &storesim.SmallCapacity, func(t *testing.T, s *storm) {
			s.importTree(len(s.hosts))
			require.Zero(t, s.run().getCount)
		})
	})
	for name, injectFault := range faults {
		t.Run(name, func(t *testing.T) {
			runStorm(t, &storesim.SmallCapacity, func(t *testing.T, s *storm) {
				s.importTree(len(s.hosts))
				s.injectFault = injectFault
				// Only the stripes that lose both copies come from the store.
				require.Less(t, s.run().storeBytes, s.getTotalBytes()/2)
			})
		})
	}
}

func TestJoiningStorm(t *testing.T) {
	t.Parallel()
	runStorm(t, &storesim.SmallCapacity, func(t *testing.T, s *storm) {
		s.importTree(len(s.hosts) / 2)
		for index := len(s.hosts) / 2; index < len(s.hosts); index++ {
			s.startTimes[index] = 0
		}
		require.Zero(t, s.run().getCount)
	})
}

// giveHeadStart starts all hosts, and tells them the resident packs duration before it returns.
func (s *storm) giveHeadStart(duration time.Duration) {
	s.startHosts(len(s.hosts))
	clear(s.startTimes)
	for _, whole := range s.tree.packs {
		stream := []pack.Stream{pack.LargeTrees, pack.SmallTrees, pack.SmallFiles}[whole.Pack.Attempt]
		s.hosts[0].KeepResident([]pack.Extent{whole}, stream)
	}
	time.Sleep(duration)
}

func TestWipedStorm(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		capacity                       *storesim.Capacity
		isStaggered, listsStoppedHosts bool
	}{
		"small":     {capacity: &storesim.SmallCapacity},
		"erasure":   {capacity: &erasureCodedCapacity},
		"minio":     {capacity: &minioCapacity},
		"ample":     {capacity: &storesim.AmpleCapacity},
		"staggered": {capacity: &storesim.SmallCapacity, isStaggered: true, listsStoppedHosts: true},
		"expired":   {capacity: &storesim.SmallCapacity, isStaggered: true},
	} {
		t.Run(name, func(t *testing.T) {
			runStorm(t, test.capacity, func(t *testing.T, s *storm) {
				s.listsStoppedHosts = test.listsStoppedHosts
				for position, index := range s.random.Perm(len(s.hosts)) {
					s.startTimes[index] = 0
					if test.isStaggered {
						s.startTimes[index] = *stormRestart * time.Duration(position) / time.Duration(len(s.hosts))
					}
				}
				streamTime := float64(s.getTotalBytes()) / test.capacity.BytesPerSecond
				streamTime += float64(len(s.tree.packs)) / test.capacity.GetsPerSecond
				t.Logf("the store streams the snapshot in %.2f s", streamTime)
				if *stormHeadStart > 0 {
					s.giveHeadStart(*stormHeadStart)
				}
				result := s.run()
				maxBytes := result.totalBytes * 11 / 10
				if test.isStaggered {
					maxBytes += staggeredBytes
				} else {
					require.Less(t, result.getCount, int64(len(s.tree.packs)*maxExtraRangeBytes/cache.BlockSize))
				}
				require.LessOrEqual(t, result.storeBytes, maxBytes)
			})
		})
	}
}

// TestSimultaneousRead has at least 50 hosts read one cold extent at the same instant, which fills the owners' links.
func TestSimultaneousRead(t *testing.T) {
	t.Parallel()
	runFleet(t, max(*stormHosts, 50), *stormOwners, func(t *testing.T, f *fleet) {
		for index, length := range []uint32{cache.BlockSize, cache.StripeSize, 4 << 20} {
			before := f.storeBytes.Load()
			latency := checkReadOnAll(f.hosts, pack.Extent{
				Pack:   pack.ID{Epoch: *stormSeed, Nonce: uint64(index)},
				Length: length,
			})
			ratio := float64(f.storeBytes.Load()-before) / float64(length)
			t.Logf("%d KiB: slowest host %v, store %.2fx", length>>10, latency.Round(time.Millisecond), ratio)
			assert.Less(t, ratio, 1.5)
			time.Sleep(time.Second)
		}
	})
}
