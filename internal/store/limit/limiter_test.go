package limit

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// fixture is one of 1,000 hosts, whose store takes latency for each request. Its clock is virtual.
type fixture struct {
	t       *testing.T
	limiter *Limiter
	store   store.Store
	calls   sync.WaitGroup

	mutex sync.Mutex
	// sentKeys lists the keys in the order in which the store received them.
	sentKeys []string
}

// overloadLatency is above any target, so the window stays at one request or less.
const overloadLatency = 20 * time.Second

func runWithFixture(t *testing.T, latency time.Duration, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, limiter: New(Config{HostCount: 1000, MaxQueueLength: 500})}
		f.store = f.limiter.Wrap(store.WithInterceptor(store.WithLatency(memory.New(), latency),
			func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
				f.mutex.Lock()
				f.sentKeys = append(f.sentKeys, key)
				f.mutex.Unlock()
				return proceed()
			}))
		test(t, f)
		f.calls.Wait()
		require.Zero(t, f.limiter.getInFlightCost())
		require.Zero(t, f.limiter.queue.length)
	})
}

// startPut returns once the call is queued or sent.
func (f *fixture) startPut(ctx context.Context, class store.Class, key string, size int) {
	f.calls.Go(func() { assert.NoError(f.t, f.store.Put(store.WithClass(ctx, class), key, make([]byte, size))) })
	synctest.Wait()
}

// fillWindow sends a request that every class must wait for.
func (f *fixture) fillWindow() {
	f.startPut(f.t.Context(), store.ClassDemandRead, "first", 0)
	time.Sleep(pressureDelay)
}

func TestConformance(t *testing.T) {
	contents := memory.New()
	storetest.Run(t, New(Config{HostCount: 1000}).Wrap(contents), contents.StartUpload)
}

func TestClassesAreServedInOrderWithAMinimumShare(t *testing.T) {
	var q queue
	for class := range store.Class(store.ClassCount) {
		for range 200 {
			q.push(&request{class: store.ClassCollection - class, cost: 1})
		}
	}
	var counts [store.ClassCount]int
	for index := range 310 {
		r := q.pop(func(store.Class) bool { return true })
		if index < store.ClassCount {
			require.EqualValues(t, index, r.class)
		}
		counts[r.class]++
	}
	require.Equal(t, [...]int{160, 80, 40, 20, 10}, counts)
}

func TestMountsAreServedRoundRobin(t *testing.T) {
	runWithFixture(t, overloadLatency, func(t *testing.T, f *fixture) {
		f.fillWindow()
		for _, key := range []string{"a1", "a2", "a3", "b1", "c1", "b2"} {
			f.startPut(store.WithMount(t.Context(), key[:1]), store.ClassSmallUpload, key, 0)
		}
		f.calls.Wait()
		require.Equal(t, []string{"first", "a1", "b1", "c1", "a2", "b2", "a3"}, f.sentKeys)
	})
}

func TestPromotedRequestOvertakesItsClass(t *testing.T) {
	runWithFixture(t, overloadLatency, func(t *testing.T, f *fixture) {
		f.fillWindow()
		promoted := make(chan struct{})
		f.startPut(t.Context(), store.ClassCacheLoad, "load1", 0)
		f.startPut(t.Context(), store.ClassCacheLoad, "load2", 0)
		f.startPut(store.WithPromotion(t.Context(), promoted), store.ClassCacheLoad, "promoted", 0)
		close(promoted)
		f.calls.Wait()
		require.Equal(t, []string{"first", "load1", "promoted", "load2"}, f.sentKeys, "load1 is the minimum share")
	})
}

func TestLongUploadDoesNotBlockARead(t *testing.T) {
	runWithFixture(t, overloadLatency, func(t *testing.T, f *fixture) {
		f.startPut(t.Context(), store.ClassLargeUpload, "large1", 8<<20)
		f.startPut(t.Context(), store.ClassLargeUpload, "large2", 8<<20)
		time.Sleep(time.Second)
		f.startPut(t.Context(), store.ClassDemandRead, "urgent", 0)
		require.Equal(t, []string{"large1", "urgent"}, f.sentKeys)
		require.False(t, f.limiter.IsUnderPressure(), "large uploads fill any window")
	})
}

func TestFullQueueRejectsOnlyItsOwnClass(t *testing.T) {
	runWithFixture(t, time.Second, func(t *testing.T, f *fixture) {
		f.fillWindow()
		for index := range 500 {
			f.startPut(t.Context(), store.ClassCacheLoad, fmt.Sprint(index), 0)
		}
		err := f.store.Put(store.WithClass(t.Context(), store.ClassCacheLoad), "rejected", nil)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.ErrorContains(t, err, "500 requests wait in the cache_load queue")
		require.EqualValues(t, 1, testutil.ToFloat64(f.limiter.metrics.rejections.WithLabelValues("cache_load")))
		require.NoError(t, f.store.Put(t.Context(), "accepted", nil))
	})
}

func TestCancelledRequestIsNeverSent(t *testing.T) {
	runWithFixture(t, overloadLatency, func(t *testing.T, f *fixture) {
		f.fillWindow()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, f.store.Put(ctx, "cancelled", nil), context.DeadlineExceeded)
		f.calls.Wait()
		require.Equal(t, []string{"first"}, f.sentKeys)
	})
}

func TestCallsWaitWhileTheQueueDrains(t *testing.T) {
	runWithFixture(t, overloadLatency, func(t *testing.T, f *fixture) {
		start := time.Now()
		for index := range 30 {
			f.startPut(t.Context(), store.ClassSmallUpload, fmt.Sprint(index), 0)
		}
		f.calls.Wait()
		require.Greater(t, time.Since(start), 5*WriteStallTimeout)
	})
}

func TestCallsFailTogetherWhenNothingAdvances(t *testing.T) {
	runWithFixture(t, time.Hour, func(t *testing.T, f *fixture) {
		start := time.Now()
		for range 10 {
			f.calls.Go(func() {
				_, err := f.store.Get(t.Context(), "key", 0, 1)
				assert.ErrorIs(t, err, errcode.Unavailable)
				assert.ErrorContains(t, err, "served no request for 25s")
				assert.Equal(t, ReadStallTimeout, time.Since(start))
			})
		}
		f.calls.Wait()
	})
}

func TestPressureEmptiesTheBudgetUntilItEnds(t *testing.T) {
	runWithFixture(t, time.Millisecond, func(t *testing.T, f *fixture) {
		require.False(t, f.limiter.TrySpendExtraRequest(), "the budget is still empty")
		for index := range 20 {
			require.NoError(t, f.store.Put(t.Context(), fmt.Sprint(index), nil))
		}
		f.limiter.RecordThrottle()
		require.True(t, f.limiter.IsUnderPressure())
		require.False(t, f.limiter.TrySpendExtraRequest())
		time.Sleep(pressureHoldTime)
		require.False(t, f.limiter.IsUnderPressure())
		require.True(t, f.limiter.TrySpendExtraRequest())
		require.False(t, f.limiter.TrySpendExtraRequest(), "one of 1,000 hosts saves up one request")
	})
}

// A distant store looks overloaded to a host that has no sample of it.
func TestWindowOpensOnAStoreThatIsSlowButAmple(t *testing.T) {
	runWithFixture(t, 500*time.Millisecond, func(t *testing.T, f *fixture) {
		start := time.Now()
		for index := range 400 {
			f.startPut(t.Context(), store.ClassSmallUpload, fmt.Sprint(index), 0)
		}
		f.calls.Wait()
		require.Less(t, time.Since(start), 20*time.Second)
	})
}

func TestListingHoldsNoPartOfTheWindowWhileItYields(t *testing.T) {
	runWithFixture(t, time.Millisecond, func(t *testing.T, f *fixture) {
		for index := range listPageSize + 1 {
			require.NoError(t, f.store.Put(t.Context(), fmt.Sprint(index), nil))
		}
		var listedCount int
		for _, err := range f.store.List(t.Context(), "", "") {
			require.NoError(t, err)
			require.Zero(t, f.limiter.getInFlightCost())
			listedCount++
		}
		require.Equal(t, listPageSize+1, listedCount)
	})
}
