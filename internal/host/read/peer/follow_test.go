package peer

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// The clock of these tests is virtual.

func (h *host) hasPacks(packs []pack.Extent) bool {
	return !slices.ContainsFunc(packs, func(whole pack.Extent) bool { return !h.config.Disk.Has(whole) })
}

// waitUntilFollowed returns how long it took until each of hosts had all of packs.
func waitUntilFollowed(t *testing.T, hosts []*host, packs []pack.Extent) time.Duration {
	start := time.Now()
	for _, h := range hosts {
		for !h.hasPacks(packs) {
			require.Less(t, time.Since(start), 10*time.Minute)
			time.Sleep(10 * time.Millisecond)
		}
	}
	return time.Since(start)
}

// runFollowingFleet has hosts that follow as much as their caches allow.
func runFollowingFleet(t *testing.T, config fleetConfig, test func(*testing.T, *fleet)) {
	config.followedBytes = 1 << 40
	runStoppedFleet(t, config, func(t *testing.T, f *fleet) {
		f.startHosts(config.hostCount)
		test(t, f)
	})
}

func TestImportReachesEveryHostThroughItsCell(t *testing.T) {
	t.Parallel()
	config := fleetConfig{hostCount: max(*stormHosts, 20), maxOwners: max(*stormOwners, 4)}
	runFollowingFleet(t, config, func(t *testing.T, f *fleet) {
		packs := listPacks(1, max(*stormPackages*40e3/packSize/2, 2))
		totalBytes := pack.SumLengths(packs)
		importTime := f.hosts[len(f.hosts)-1].importPacks(packs)
		time.Sleep(importHoldTime - time.Second)
		require.Zero(t, f.sumCounters(getFollowedBytes), "files wait until the import has ended")
		time.Sleep(time.Second)
		followTime := waitUntilFollowed(t, f.hosts[:len(f.hosts)-1], packs)
		t.Logf("%d MB: import %v, then following %v; the busiest host sent %.2f times that, the median %.2f",
			totalBytes/1e6, importTime, followTime,
			float64(f.getSentBytes(100))/float64(totalBytes), float64(f.getSentBytes(50))/float64(totalBytes))
		require.LessOrEqual(t, f.storeBytes.Load(), totalBytes/2)
		require.LessOrEqual(t, int64(f.sumCounters(getFollowedBytes)), int64(len(f.hosts))*totalBytes)
		require.Less(t, f.getSentBytes(100), 3*totalBytes, "without cells each owner would send it 4 times")
		require.Less(t, followTime.Seconds(), 1+4*float64(totalBytes)/linkBytesPerSecond)

		readBytes := f.sumCounters(getReadBytes)
		checkReadOnAll(f.hosts[:len(f.hosts)-1], packs[0])
		require.Less(t, f.sumCounters(getReadBytes)-readBytes, int(totalBytes), "only the importer still follows")
	})
}

func TestFollowingNeverReadsTheStore(t *testing.T) {
	t.Parallel()
	runFollowingFleet(t, fleetConfig{hostCount: 3, maxOwners: 1}, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 1)
		f.hosts[0].isCutOff.Store(true)
		f.hosts[1].keepResident(packs)
		time.Sleep(time.Minute)
		require.Zero(t, f.storeCount.Load())
		f.hosts[0].isCutOff.Store(false)
		waitUntilFollowed(t, f.hosts, packs)
		require.EqualValues(t, 1, f.storeCount.Load())
	})
}

func TestFollowingContinuesPastStoppedAndBusyMembers(t *testing.T) {
	t.Parallel()
	runFollowingFleet(t, fleetConfig{hostCount: 12, maxOwners: 4}, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 2)
		f.hosts[9].kill()
		f.hosts[10].pause()
		f.hosts[11].lacksCPU.Store(true)
		f.hosts[0].importPacks(packs)
		require.Less(t, waitUntilFollowed(t, f.hosts[1:9], packs), importHoldTime+4*time.Second)
	})
}

func TestFollowingYieldsToJobsAtBothEnds(t *testing.T) {
	t.Parallel()
	for name, keepBusy := range map[string]func(owner, follower, other *host, index uint64){
		"CPU of the follower": func(_, follower, _ *host, _ uint64) { follower.lacksCPU.Store(true) },
		"CPU of the owner":    func(owner, _, _ *host, _ uint64) { owner.lacksCPU.Store(true) },
		"new jobs":            func(_, follower, _ *host, _ uint64) { follower.ReportFork(2, nil) },
		"misses": func(_, follower, _ *host, index uint64) {
			follower.checkRead(pack.Extent{Pack: pack.ID{Nonce: index}, Length: 1})
		},
		"misses of another host": func(_, _, other *host, index uint64) {
			other.checkRead(pack.Extent{Pack: pack.ID{Nonce: index}, Length: 2 * cache.StripeSize})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFollowingFleet(t, fleetConfig{hostCount: 3, maxOwners: 1}, func(t *testing.T, f *fleet) {
				const busyTime = 5 * time.Second
				packs := listPacks(1, 1)
				for index, start := uint64(0), time.Now(); time.Since(start) < busyTime; index++ {
					keepBusy(f.hosts[0], f.hosts[1], f.hosts[2], index)
					f.hosts[0].KeepResident(packs, pack.SmallTrees)
					time.Sleep(fetchHoldTime / 2)
				}
				var maxBytes int64
				if strings.HasPrefix(name, "CPU") {
					maxBytes = int64(busyTime/busyInterval) * cache.StripeSize
				}
				require.LessOrEqual(t, packSize-f.hosts[1].follower.missingBytes.Load(), maxBytes)
				for _, h := range f.hosts {
					h.lacksCPU.Store(false)
				}
				require.Less(t, waitUntilFollowed(t, f.hosts, packs), 2*mountHoldTime)
			})
		})
	}
}

func TestHostsThatAreAlwaysBusyFollowSlowly(t *testing.T) {
	t.Parallel()
	runFollowingFleet(t, fleetConfig{hostCount: 2, maxOwners: 1}, func(t *testing.T, f *fleet) {
		f.hosts[0].keepResident(listPacks(1, 1))
		for start := time.Now(); f.sumCounters(getFollowedBytes) == 0; time.Sleep(mountHoldTime / 2) {
			require.Less(t, time.Since(start), 2*maxBusyTime)
			for _, h := range f.hosts {
				h.ReportFork(1, nil)
			}
		}
		busyTime, _ := f.hosts[1].activity.getBusyTime()
		require.GreaterOrEqual(t, busyTime, maxBusyTime)
	})
}

func TestFollowingPrefersTreesAndMountedWorkspacesWithinHalfOfTheCache(t *testing.T) {
	t.Parallel()
	config := fleetConfig{hostCount: 9, maxOwners: 8, cacheBytes: 7 * packSize}
	runFollowingFleet(t, config, func(t *testing.T, f *fleet) {
		follower := f.hosts[8]
		follower.lacksCPU.Store(true)
		first := listPacks(1, 4)
		second := listPacks(2, 1)
		f.hosts[0].keepResident(slices.Concat(first, second))
		f.hosts[0].KeepResident(first[3:], pack.SmallTrees)
		time.Sleep(2 * time.Second)
		follower.lacksCPU.Store(false)
		waitUntilFollowed(t, []*host{follower}, first[3:])
		require.False(t, follower.hasPacks(first[:1]))
		time.Sleep(time.Minute)
		require.True(t, follower.hasPacks(first[:2]))
		require.False(t, follower.hasPacks(first[2:3]))
		require.False(t, follower.hasPacks(second))

		follower.ReportFork(2, nil)
		waitUntilFollowed(t, []*host{follower}, second)
		time.Sleep(time.Minute)
		followedBytes := f.sumCounters(getFollowedBytes)
		time.Sleep(time.Minute)
		require.Equal(t, followedBytes, f.sumCounters(getFollowedBytes), "no cache thrashes")
	})
}

func TestStripesThatLeaveTheShareBeforeTheirLoadAreFollowed(t *testing.T) {
	t.Parallel()
	runFollowingFleet(t, fleetConfig{hostCount: 3, maxOwners: 3}, func(t *testing.T, f *fleet) {
		packs := listPacks(1, 1)
		f.isStoreFailed.Store(true)
		resumes := []func(){f.hosts[1].pause(), f.hosts[2].pause()}
		f.waitUntilResident()
		f.hosts[0].keepResident(packs)
		f.waitUntilResident()
		require.EqualValues(t, packSize, f.hosts[0].share.plan.Load().byteCount)
		for _, resume := range resumes {
			resume()
		}
		f.waitUntilResident()
		require.Less(t, f.hosts[0].share.plan.Load().byteCount, int64(packSize))
		f.isStoreFailed.Store(false)
		waitUntilFollowed(t, f.hosts, packs)
	})
}
