package peer

import (
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/bench/measure"
	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/pack"
)

var (
	stormHosts    = flag.Int("storm.hosts", 10, "hosts in the simulated storm")
	stormOwners   = flag.Int("storm.owners", 0, "Config.MaxOwners")
	stormJobs     = flag.Int("storm.jobs", 100, "jobs in the storm")
	stormDuration = flag.Duration("storm.duration", 3*time.Second, "time over which the jobs arrive")
	stormPackages = flag.Int("storm.packages", 1300, "packages in the tree: 1300 for 50,000 files, 52000 for 2M")
	stormSeed     = flag.Uint64("storm.seed", 1, "seed of the tree and the jobs")
	stormWarm     = flag.Bool("storm.warm", false, "warm the owners with the whole tree before the storm")
)

const (
	// A job reads 1,000 files, which are about 1 MiB when stored.
	jobBytes = 1 << 20
	// Stored package sizes are log-normal, with a mean of 40 KB. A package's trees are a 16th of that.
	packageMedianBytes, packageSigma = 29e3, 0.8
	treeFraction                     = 16
)

// storedPackage is the extent of a package's trees, then that of its files.
type storedPackage [2]pack.Extent

// generatePackages lays packages out as an import does: in path order, with trees and files in separate packs.
func generatePackages(random *rand.Rand) []storedPackage {
	packages := make([]storedPackage, *stormPackages)
	last := storedPackage{{Pack: pack.ID{Epoch: *stormSeed, Attempt: 1}}, {Pack: pack.ID{Epoch: *stormSeed, Attempt: 2}}}
	for index := range packages {
		size := uint32(min(packageMedianBytes*math.Exp(packageSigma*random.NormFloat64()), jobBytes))
		for stream, length := range []uint32{size / treeFraction, size} {
			extent := &last[stream]
			if extent.Offset, extent.Length = extent.End(), length; extent.End() > packSize {
				extent.Pack.Nonce++
				extent.Offset = 0
			}
		}
		packages[index] = last
	}
	return packages
}

type stormResult struct {
	p50, p99, maximum time.Duration
	storeRatio        float64
}

// runStorm starts jobs with open-loop arrivals on cold hosts. Each reads the root, then one package after another.
// If injectFault is not nil, it is applied to a tenth of the hosts when half of the jobs have arrived.
func runStorm(t *testing.T, injectFault func(*host)) (result stormResult) {
	runFleet(t, *stormHosts, *stormOwners, func(t *testing.T, f *fleet) {
		random := rand.New(rand.NewPCG(*stormSeed, 0))
		packages, popularity := generatePackages(random), measure.NewZipf(*stormSeed, *stormPackages, 1)
		if *stormWarm {
			warmPackages(f, packages)
		}
		isFaulty := func(hostIndex int) bool { return injectFault != nil && hostIndex%10 == 0 }
		faultyContext, stopFaultyJobs := context.WithCancel(t.Context())
		defer stopFaultyJobs()
		needed := map[storedPackage]bool{}
		latencies := make([]time.Duration, *stormJobs)
		var jobs sync.WaitGroup
		for index := range *stormJobs {
			time.Sleep(time.Duration(random.ExpFloat64() * float64(*stormDuration) / float64(*stormJobs)))
			if index == *stormJobs/2 && injectFault != nil {
				stopFaultyJobs()
				for hostIndex := 0; hostIndex < len(f.hosts); hostIndex += 10 {
					injectFault(f.hosts[hostIndex])
				}
			}
			workingSet := drawWorkingSet(random, packages, popularity)
			for _, p := range workingSet {
				needed[p] = true
			}
			if hostIndex := random.IntN(len(f.hosts)); isFaulty(hostIndex) {
				jobs.Go(func() { _, _ = runJob(faultyContext, f.hosts[hostIndex], workingSet) }) // The fault ends it.
			} else {
				jobs.Go(func() {
					var err error
					latencies[index], err = runJob(t.Context(), f.hosts[hostIndex], workingSet)
					assert.NoError(t, err)
				})
			}
		}
		jobs.Wait()
		result = summarizeStorm(f, latencies, needed)
	})
	return result
}

func warmPackages(f *fleet, packages []storedPackage) {
	var extents []pack.Extent
	for _, p := range packages {
		extents = append(extents, p[:]...)
	}
	start, count := time.Now(), int64(-1)
	f.hosts[0].Warm(pack.Coalesce(extents, 0)...)
	for count != f.storeCount.Load() {
		count = f.storeCount.Load()
		time.Sleep(2 * storeLatency)
	}
	f.t.Logf("warmed %d MB in %v", f.storeBytes.Load()/1e6, time.Since(start))
}

func drawWorkingSet(random *rand.Rand, packages []storedPackage, popularity *measure.Zipf) (workingSet []storedPackage) {
	for size := uint32(0); size < jobBytes; {
		if p := packages[popularity.DrawIndex(random.Uint64())]; !slices.Contains(workingSet, p) {
			workingSet = append(workingSet, p)
			size += p[1].Length
		}
	}
	return workingSet
}

func runJob(ctx context.Context, h *host, workingSet []storedPackage) (time.Duration, error) {
	start := time.Now()
	root := pack.Extent{Pack: pack.ID{Epoch: *stormSeed}, Length: cache.BlockSize}
	for _, p := range append([]storedPackage{{root, root}}, workingSet...) {
		h.source.Prefetch(p[:]...)
		for _, extent := range p {
			data, err := h.source.Read(ctx, extent)
			if err != nil {
				return 0, err
			}
			assert.True(h.fleet.t, slices.Equal(getPackBytes(extent), data), "wrong bytes for %v", extent)
		}
	}
	return time.Since(start), nil
}

func summarizeStorm(f *fleet, latencies []time.Duration, needed map[storedPackage]bool) stormResult {
	neededBytes := int64(cache.BlockSize)
	for p := range needed {
		neededBytes += pack.SumLengths(p[:])
	}
	latencies = slices.DeleteFunc(latencies, func(latency time.Duration) bool { return latency == 0 })
	slices.Sort(latencies)
	getQuantile := func(percent int) time.Duration {
		return latencies[(len(latencies)-1)*percent/100].Round(time.Millisecond)
	}
	result := stormResult{getQuantile(50), getQuantile(99), getQuantile(100), float64(f.storeBytes.Load()) / float64(neededBytes)}
	f.t.Logf("p50 %v, p99 %v, max %v; store: %.2fx of %d MB in %d requests; peers: %d MB, %s", result.p50, result.p99, result.maximum,
		result.storeRatio, neededBytes/1e6, f.storeCount.Load(),
		f.sumCounters(func(m metrics) prometheus.Counter { return m.readBytes })/1e6,
		fmt.Sprint(f.sumCounters(getHedges), " hedges, ", f.sumCounters(func(m metrics) prometheus.Counter { return m.redirects }), " redirects"))
	return result
}

// TestStorm checks the targets for store bytes and for faults. Its flags make it the simulation of docs/caching.md.
func TestStorm(t *testing.T) {
	var healthy stormResult
	t.Run("healthy", func(t *testing.T) {
		healthy = runStorm(t, nil)
		require.Less(t, healthy.storeRatio, 1.5)
	})
	for name, injectFault := range map[string]func(*host){"killed": (*host).kill, "paused": func(h *host) { h.pause() }} {
		t.Run(name, func(t *testing.T) {
			result := runStorm(t, injectFault)
			require.Less(t, result.storeRatio, 1.5)
			if healthy.p99 > 0 {
				require.Less(t, result.p99, 2*healthy.p99)
			}
		})
	}
}

// TestSimultaneousRead has at least 50 hosts read one cold extent at the same instant, which fills the owners' links.
func TestSimultaneousRead(t *testing.T) {
	runFleet(t, max(*stormHosts, 50), *stormOwners, func(t *testing.T, f *fleet) {
		for index, length := range []uint32{cache.BlockSize, cache.StripeSize, 4 << 20} {
			before := f.storeBytes.Load()
			latency := checkReadOnAll(f.hosts, pack.Extent{Pack: pack.ID{Epoch: *stormSeed, Nonce: uint64(index)}, Length: length})
			ratio := float64(f.storeBytes.Load()-before) / float64(length)
			t.Logf("%d KiB: slowest host %v, store %.2fx", length>>10, latency.Round(time.Millisecond), ratio)
			assert.Less(t, ratio, 1.5)
			time.Sleep(time.Second)
		}
	})
}
