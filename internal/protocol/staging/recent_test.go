package staging

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// failingUpstream fails each read with err, after delay.
type failingUpstream struct {
	cache.Upstream
	delay time.Duration
	err   error
}

func (u failingUpstream) Fetch(ctx context.Context, _ pack.Extent) ([]byte, error) {
	return nil, newFakePut(u.delay, u.err)(ctx)
}

func TestRecentPackIsReadFromTheServersOnlyInAnOutageOfTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		recent := pack.Extent{Pack: pack.NewID(1, 1, 1)}
		var getCount, progressStep, progressCount atomic.Uint64
		newUpstream := func(delay time.Duration, err error) *RecentUpstream {
			getCount.Store(0)
			getRecent := func(_ context.Context, extent pack.Extent) ([]byte, error) {
				if getCount.Add(1); extent == recent {
					return testData, nil
				}
				return nil, errcode.NotFound
			}
			return NewRecentUpstream(failingUpstream{delay: delay, err: err}, getRecent,
				func() uint64 { return progressCount.Add(progressStep.Load()) })
		}
		paused := newUpstream(time.Minute, errcode.Unavailable)
		startedAt := time.Now()
		for range 3 {
			data, err := paused.Fetch(t.Context(), recent)
			require.NoError(t, err)
			require.Equal(t, testData, data)
		}
		require.Equal(t, storeIdleTime, time.Since(startedAt), "only the first read waits")

		down := newUpstream(0, errcode.Unavailable)
		for range 10 * maxMissBurst {
			_, err := down.Fetch(t.Context(), pack.Extent{Pack: pack.NewID(2, 1, 1)})
			require.ErrorIs(t, err, errcode.Unavailable)
		}
		require.Equal(t, uint64(maxMissBurst), getCount.Load())

		_, err := newUpstream(0, errcode.NotFound).Fetch(t.Context(), recent)
		require.ErrorIs(t, err, errcode.NotFound)
		progressStep.Store(1)
		_, err = newUpstream(time.Minute, nil).Fetch(t.Context(), recent)
		require.NoError(t, err)
		require.Zero(t, getCount.Load(), "a slow store that serves other reads")
	})
}
