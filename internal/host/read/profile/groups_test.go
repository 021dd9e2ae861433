package profile

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// getReads returns the reads so far, without advancing the simulated clock.
func (h *testHost) getReads() []access {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return slices.Clone(h.reads)
}

func TestJobLoadsItsOwnGroupAtOnceOnABusyMachine(t *testing.T) {
	fleet := &testFleet{}
	own, other := slices.Concat(listReads("a", 20), listReads("b", 20)), listReads("c", 20)
	root := fleet.buildSnapshot(t, slices.Concat(own, other))
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		fleet.startHost(t, 1<<30).trainTrunk(root, other...)
		fleet.startHost(t, 1<<30).trainTrunk(root, own...)
		fleet.isMachineBusy.Store(true)
		fleet.coordinator.jobLimit.SetBurst(0) // The job gets no prediction.
		h := fleet.startHost(t, 1<<30)
		synctest.Wait()
		h.StartJob(Job{Root: root, Owner: inode.Owner{UID: 7}, Tag: 1}, nil)
		h.missReads(1, root, other[0], own[0], own[1])
		synctest.Wait()
		require.Empty(t, h.getReads(), "no group has minHitCount misses")

		h.missReads(1, root, own[2])
		time.Sleep(maxReportDelay)
		synctest.Wait()
		require.ElementsMatch(t, own[minHitCount:], h.getReads())
	})
}

func TestPredictorIsNotToldOfDirectoriesThatALoadIsFilling(t *testing.T) {
	fleet := &testFleet{}
	root := fleet.buildSnapshot(t, listReads("a", 20))
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		fleet.preloadTime = time.Second
		h := fleet.startHost(t, 1<<30)
		observer := h.config.JobLoads.FilterObserver(eagerPredictor{})
		isPopulated := func(name string) bool {
			directory := &lowerfs.Directory{Entry: tree.Entry{Name: name}, Parent: &lowerfs.Directory{Entry: root}}
			return observer.ObserveListingEnd(directory)
		}
		h.StartJob(Job{Root: root, PrefetchPaths: []string{"a"}}, nil)
		synctest.Wait()
		require.False(t, isPopulated("a"))
		require.True(t, isPopulated("b"))
		require.True(t, observer.ObserveListingEnd(&lowerfs.Directory{}), "a large root is only passed through")
		require.Len(t, h.takeReads(), 20)
		require.True(t, isPopulated("a"))
	})
}

type eagerPredictor struct{ lowerfs.Observer }

func (eagerPredictor) ObserveListingEnd(*lowerfs.Directory) bool { return true }

func TestDirectoryIsLoadedInOneStep(t *testing.T) {
	fleet := &testFleet{}
	scattered, between := listReads("a", 2), listReads("b", maxStepCount)
	reads := slices.Concat(scattered[:1], between, scattered[1:])
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		fleet.startHost(t, 1<<30).trainTrunk(root, reads...)
		require.Equal(t, slices.Concat(scattered, between), fleet.startHost(t, 1<<30).takeReads())
	})
}

func TestBusyMachineGivesTheLoadASmallShareOfItsTime(t *testing.T) {
	fleet := &testFleet{}
	var reads []access
	for index := range 20 {
		reads = append(reads, listReads(fmt.Sprint("d", index), batchLength)...)
	}
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		fleet.startCoordinator(t)
		fleet.startHost(t, 1<<30).trainTrunk(root, reads...)
		fleet.isMachineBusy.Store(true)
		fleet.preloadTime = 20 * time.Millisecond
		h := fleet.startHost(t, 1<<30)
		const busyTime = 4 * time.Second
		time.Sleep(busyTime)
		loadTime := fleet.preloadTime * time.Duration(len(h.getReads())/batchLength)
		require.Less(t, loadTime, busyTime/20)
		require.Equal(t, reads, h.takeReads())
	})
}
