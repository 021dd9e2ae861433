package gc_test

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// The store stands for one that is too slow for the backlog: with over 3/4 of it in flight, every write times out.
func TestBacklogDrainsIntoAStoreThatTimesOutUnderAFullWindow(t *testing.T) {
	t.Parallel()
	const bundleCount, putDuration = 8, 500 * time.Millisecond
	f := newStagingFixture(t, 1)
	var isDown atomic.Bool
	var rejectedCount, runningCount, timeoutCount atomic.Int64
	isDown.Store(true)
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationPut && isDown.Load() {
			if strings.HasPrefix(key, pack.GetKeyPrefix(f.cluster.ClusterID)) { // A probe follows a failed write.
				rejectedCount.Add(1)
			}
			return errcode.Unavailable.Errorf("injected outage")
		}
		if operation != store.OperationPut || !strings.HasPrefix(key, pack.GetBundleKeyPrefix(f.cluster.ClusterID)) {
			return proceed()
		}
		defer runningCount.Add(-1)
		runningCount.Add(1)
		time.Sleep(putDuration)
		if runningCount.Load() > bundleCount*3/4 {
			timeoutCount.Add(1)
			time.Sleep(putDuration)
			return context.DeadlineExceeded
		}
		return proceed()
	})
	slot := uint32(time.Now().Unix()) - 1
	for lane := range uint32(bundleCount) {
		f.job.bundle = &pack.BundleID{Slot: slot, Lane: lane}
		f.saveStaged(0)
	}
	// Every bundle is due within 2 s, and the delays between the first probes add up to more.
	expectedCount := rejectedCount.Load() + 6
	require.Eventually(t, func() bool { return rejectedCount.Load() >= expectedCount }, waitTimeout, pollInterval)
	isDown.Store(false)
	f.waitForFlush()
	require.Zero(t, timeoutCount.Load())
	keys, _ := f.listBundleObjects()
	require.Len(t, keys, bundleCount)
}
