package profile

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

func TestHostRunsFewLargeRequestedLoadsAtOnce(t *testing.T) {
	const jobCount, largeFileCount = 3 * maxLargeLoadCount, 2 * largeLoadAccessCount
	fleet := &testFleet{coordinator: newTestCoordinator(), preloadTime: time.Second}
	reads := slices.Concat(listReads("large", largeFileCount), listReads("small", 10))
	root := fleet.buildSnapshot(t, reads)
	synctest.Test(t, func(t *testing.T) {
		h := fleet.startHost(t, 1<<30)
		countLoads := func() int {
			synctest.Wait()
			loads := h.config.JobLoads
			loads.mutex.RLock()
			defer loads.mutex.RUnlock()
			return len(loads.loaders)
		}
		for tag := range uint32(jobCount) {
			owner := inode.Owner{UID: tag} // Loads for one owner would skip each other's accesses.
			h.StartJob(Job{Root: root, Owner: owner, Tag: 2 + tag, PrefetchPaths: []string{"large"}}, nil)
		}
		require.Equal(t, maxLargeLoadCount, countLoads())
		h.StartJob(Job{Root: root, Tag: 1, PrefetchPaths: []string{"small"}}, nil)
		require.Equal(t, maxLargeLoadCount+1, countLoads(), "a small load waits for no slot")
		require.Len(t, h.takeReads(), jobCount*largeFileCount+10)
		require.Empty(t, h.largeLoadSlots)
	})
}
