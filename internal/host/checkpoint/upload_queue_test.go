package checkpoint_test

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store/limit"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

const idleTimeout = 10 * time.Second

// runBuilds starts 200 builds at once, on a store that takes one pack a second. check gets the outcome of each.
func runBuilds(t *testing.T, isPaused bool, check func(c *call.Call, elapsed time.Duration, err error)) {
	objects := storesim.New(memory.New(), storesim.Capacity{PutsPerSecond: 1, BytesPerSecond: 1e9, WorkerCount: 1})
	objects.SetPaused(isPaused)
	limiter := limit.New(limit.Config{HostCount: 1000})
	budget := checkpoint.NewBuildBudget(limiter.GetProgressCount)
	uploader := checkpoint.NewStoreUploader(limiter.Wrap(objects), "cluster")
	uploader = checkpoint.NewQueueingUploader(uploader, limiter.GetProgressCount)
	start := time.Now()
	var builds sync.WaitGroup
	for workspace := range uint64(200) {
		builds.Go(func() {
			c := call.New(caller.Identity{})
			c.IdleTimeout = idleTimeout
			err := budget.Run(t.Context(), c, checkpoint.SourceCapture, 0, &snapshot.BuildConfig{}, func() error {
				return uploader.Upload(t.Context(), &checkpoint.Publication{Call: c}, pack.NewID(workspace, 1, 1), nil)
			})
			check(c, time.Since(start), err)
		})
	}
	builds.Wait()
	objects.SetPaused(false)
	objects.WaitUntilIdle()
}

func TestBuildsWaitAndReportProgressWhileTheStoresQueueDrains(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		start := time.Now()
		runBuilds(t, false, func(c *call.Call, elapsed time.Duration, err error) {
			assert.NoError(t, err)
			assert.GreaterOrEqual(t, c.ByteCount.Load(), int64(elapsed/idleTimeout), "the client would time out")
		})
		require.Greater(t, time.Since(start), 10*idleTimeout)
	})
}

func TestBuildsFailWhenNothingAdvances(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		runBuilds(t, true, func(_ *call.Call, elapsed time.Duration, err error) {
			assert.ErrorIs(t, err, errcode.Unavailable)
			assert.ErrorContains(t, err, "store")
			assert.LessOrEqual(t, elapsed, 2*idleTimeout)
		})
	})
}
