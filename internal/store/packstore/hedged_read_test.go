package packstore

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

// delayReads runs delay before each GET of keys, or of every key if there is none, and counts the GETs of all keys.
func delayReads(objects *memory.Store, delay func(context.Context) error, keys ...string) (getCount *atomic.Int64) {
	getCount = new(atomic.Int64)
	objects.SetInterceptor(func(ctx context.Context, op store.Operation, key string, proceed func() error) error {
		if op != store.OperationGet {
			return proceed()
		}
		getCount.Add(1)
		if len(keys) == 0 || slices.Contains(keys, key) {
			if err := delay(ctx); err != nil {
				return err
			}
		}
		return proceed()
	})
	return getCount
}

func sleepFor(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return errcode.Unavailable.Errorf("no response: %w", ctx.Err())
	}
}

func hangRead(ctx context.Context) error {
	_ = sleepFor(ctx, time.Hour) // The read fails either way.
	return errcode.Unavailable
}

// truncateRead reports the events of a body that is cut short in each attempt, until the store's retries end.
func truncateRead(ctx context.Context) error {
	for range 80 {
		store.ReportEvent(ctx, store.EventActive)
		store.ReportEvent(ctx, store.EventFailed)
		if err := sleepFor(ctx, 100*time.Millisecond); err != nil {
			return err
		}
	}
	return errcode.Unavailable
}

func TestStalledKeyHidesNoCopyAndDelaysOnlyTheFirstRead(t *testing.T) {
	cases := map[string]struct {
		delay         func(context.Context) error
		expectedDelay time.Duration
	}{"hanging": {hangRead, idleStallDelay}, "truncated": {truncateRead, failedStallDelay}}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				objects := memory.New()
				reader := NewReader(objects, clusterID, nil)
				bundled := newMember(1, "bundled")
				single := bundle.Pack{ID: pack.NewID(1, 1, 1), Data: []byte("single")}
				stalledKeys := []string{putBundle(t, objects, 1, bundled), putBundle(t, objects, 2, bundled)}
				putBundle(t, objects, 9, bundled)
				require.NoError(t, objects.Put(t.Context(), single.ID.GetNumberedKey(clusterID, 7), single.Data))
				delayReads(objects, testCase.delay, append(stalledKeys, single.ID.Key(clusterID))...)
				startTime := time.Now()
				for range 2 {
					requirePack(t, reader, bundled)
					requirePack(t, reader, single)
					require.Equal(t, 3*testCase.expectedDelay, time.Since(startTime))
				}
			})
		})
	}
}

func TestSlowOnlyCopyIsNotRequestedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		objects := memory.New()
		reader := NewReader(objects, clusterID, nil)
		single := bundle.Pack{ID: pack.NewID(1, 1, 1), Data: []byte("single")}
		require.NoError(t, objects.Put(t.Context(), single.ID.Key(clusterID), single.Data))
		const latency = 5 * time.Second
		delayReads(objects, func(ctx context.Context) error { return sleepFor(ctx, latency) }, single.ID.Key(clusterID))
		startTime := time.Now()
		requirePack(t, reader, single)
		require.Equal(t, latency, time.Since(startTime))
		require.Zero(t, reader.unreadableKeys.Len())
	})
}

func TestSlowStoreGetsFewHedges(t *testing.T) {
	const readCount = 100
	cases := map[string]struct {
		delay         func(context.Context) error
		maxHedgeCount int
	}{
		"no byte moves": {
			func(ctx context.Context) error { return sleepFor(ctx, idleStallDelay*3/2) }, maxHedgedReadCount,
		},
		"queued, then streaming": {func(ctx context.Context) error {
			store.ReportEvent(ctx, store.EventQueued)
			time.Sleep(idleStallDelay * 3 / 2)
			for range 4 {
				store.ReportEvent(ctx, store.EventActive)
				time.Sleep(idleStallDelay / 4)
			}
			return nil
		}, 0},
	}
	for name, testCase := range cases {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				objects := memory.New()
				reader := NewReader(objects, clusterID, nil)
				member := newMember(1, "content")
				putBundle(t, objects, 1, member)
				requirePack(t, reader, member)
				getCount := delayReads(objects, testCase.delay)
				var reads sync.WaitGroup
				for range readCount {
					reads.Go(func() { requirePack(t, reader, member) })
				}
				time.Sleep(idleStallDelay * 5 / 4)
				require.EqualValues(t, readCount+testCase.maxHedgeCount, getCount.Load())
				reads.Wait()
			})
		})
	}
}

func TestLikelyScopeRequestsFewKeysAndProvesNoMiss(t *testing.T) {
	objects, getCount := newCountingStore()
	reader := NewReader(objects, clusterID, nil)
	member := newMember(1, "content")
	scope := Scope{IsLikelyOnly: true}
	for _, id := range []pack.ID{member.ID, pack.NewID(1, 1, 1)} {
		_, err := reader.GetInScope(t.Context(), id, 0, 1, scope)
		require.Equal(t, errcode.Unavailable, errcode.Classify(err))
		require.LessOrEqual(t, getCount.Swap(0), int64(5))
	}
	putBundle(t, objects, 2, member)
	data, err := reader.GetInScope(t.Context(), member.ID, 0, store.ToEnd, scope)
	require.NoError(t, err)
	require.Equal(t, member.Data, data)
}
