package limit

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

func TestProbeReleasesTheWindowOfAHungGetAndDelaysItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := New(Config{HostCount: 1000})
		objects := limiter.Wrap(store.WithInterceptor(memory.New(),
			func(ctx context.Context, _ store.Operation, key string, proceed func() error) error {
				if key == "hung" {
					<-ctx.Done()
					return ctx.Err()
				}
				return proceed()
			}))
		start := time.Now()
		var calls sync.WaitGroup
		startGet := func(key string, expectedErr error, expectedEnd time.Duration) {
			calls.Go(func() {
				_, err := objects.Get(t.Context(), key, 0, 1)
				assert.ErrorIs(t, err, expectedErr)
				assert.Equal(t, expectedEnd, time.Since(start), key)
			})
		}
		const firstProbeTime = 2 * overtakeDelay
		startGet("hung", errcode.Unavailable, firstProbeTime+ProbedStallTimeout)
		time.Sleep(overtakeDelay)
		startGet("other", errcode.NotFound, firstProbeTime)
		time.Sleep(overtakeDelay)
		for time.Since(start) < 2*ProbedStallTimeout {
			_, err := objects.Get(store.WithProbe(t.Context()), "marker", 0, 1)
			require.ErrorIs(t, err, errcode.NotFound)
			time.Sleep(ReadStallTimeout / 2)
		}
		calls.Wait()
		require.Zero(t, limiter.getInFlightCost())
	})
}
