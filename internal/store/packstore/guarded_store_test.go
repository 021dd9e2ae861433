package packstore

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

// failReads fails each GET of keys, or of every key if there is none.
func failReads(objects *memory.Store, keys ...string) (failureCount *atomic.Int64) {
	failureCount = new(atomic.Int64)
	objects.SetInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		if operation == store.OperationGet && (len(keys) == 0 || slices.Contains(keys, key)) {
			failureCount.Add(1)
			return errcode.Unavailable
		}
		return proceed()
	})
	return failureCount
}

func TestUnreadableObjectHidesNoCopyAndIsRequestedOnce(t *testing.T) {
	for _, number := range []uint64{2, 9, 5007} {
		objects := memory.New()
		reader := NewReader(objects, clusterID, nil)
		bundled, single := newMember(1, "bundled"), newMember(2, "single")
		failureCount := failReads(objects, putBundle(t, objects, 1, bundled), bundled.ID.Key(clusterID))
		putBundle(t, objects, number, bundled)
		require.NoError(t, objects.Put(t.Context(), single.ID.GetNumberedKey(clusterID, 1), single.Data))
		requirePack(t, reader, bundled)
		requirePack(t, reader, single)
		require.EqualValues(t, 2, failureCount.Load())
	}
}

func TestUnreadableKeyHidesNoNumberedKey(t *testing.T) {
	objects := memory.New()
	single := bundle.Pack{ID: pack.NewID(1, 1, 1), Data: []byte("content")}
	require.NoError(t, objects.Put(t.Context(), single.ID.GetNumberedKey(clusterID, 1), single.Data))
	failReads(objects, single.ID.Key(clusterID))
	requirePack(t, NewReader(objects, clusterID, nil), single)
}

func TestUnreadableOnlyCopyIsNoLossAndIsReadOnceItRecovers(t *testing.T) {
	objects := memory.New()
	reader := NewReader(objects, clusterID, nil)
	member := newMember(1, "content")
	require.NoError(t, objects.Put(t.Context(), testBundle.GetKey(clusterID, 1), []byte("no index")))
	failureCount := failReads(objects, putBundle(t, objects, 2, member))
	for range 2 {
		_, err := reader.Get(t.Context(), member.ID, 0, 1)
		require.Equal(t, errcode.Unavailable, errcode.Classify(err))
		require.EqualValues(t, 1, failureCount.Swap(0))
	}
	failReads(objects, "other")
	requirePack(t, reader, member)
}

func TestOutageCostsOneRequestAndOneProbe(t *testing.T) {
	objects := memory.New()
	reader := NewReader(objects, clusterID, nil)
	failureCount := failReads(objects)
	for _, id := range []pack.ID{newMember(1, "").ID, pack.NewID(1, 1, 1)} {
		_, err := reader.Get(t.Context(), id, 0, 1)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.LessOrEqual(t, failureCount.Swap(0), int64(2))
	}
}
