package packstore

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

const clusterID = "c"

func newCountingStore() (*memory.Store, *atomic.Int64) {
	objects := memory.New()
	getCount := new(atomic.Int64)
	objects.SetInterceptor(func(_ context.Context, operation store.Operation, _ string, proceed func() error) error {
		if operation == store.OperationGet {
			getCount.Add(1)
		}
		return proceed()
	})
	return objects, getCount
}

func TestPackIsFoundUnderEveryNumberAndThenCostsOneRequest(t *testing.T) {
	objects, getCount := newCountingStore()
	reader := NewReader(objects, clusterID, func(context.Context) error { return errcode.Internal })
	reader.SetFlushBases([]uint64{1000})
	for _, base := range []uint64{0, 1000} {
		for count := min(base, 1); count <= pack.MaxFlushCount; count++ {
			id := pack.NewID(1, 1, 1)
			require.NoError(t, objects.Put(t.Context(), id.GetNumberedKey(clusterID, base+count), []byte("content")))
			for range 2 {
				getCount.Store(0)
				data, err := reader.Get(t.Context(), id, 3, 2)
				require.NoError(t, err)
				require.Equal(t, "te", string(data))
			}
			require.EqualValues(t, 1, getCount.Load())
		}
	}
}

func TestPackIsFoundUnderABaseThatTheReaderHasNotLearned(t *testing.T) {
	for _, id := range []pack.ID{pack.NewID(1, 1, 1), pack.NewBundledID(1, 1, 1, pack.BundleID{})} {
		objects, _ := newCountingStore()
		require.NoError(t, objects.Put(t.Context(), id.GetNumberedKey(clusterID, 1001), []byte("content")))
		data, err := NewReader(objects, clusterID, nil).Get(t.Context(), id, 3, 2)
		require.NoError(t, err)
		require.Equal(t, "te", string(data))

		for listErr, expected := range map[error]error{
			errcode.Unavailable: errcode.Unavailable, errcode.PermissionDenied: errcode.NotFound,
		} {
			objects.SetInterceptor(func(_ context.Context, kind store.Operation, _ string, proceed func() error) error {
				if kind == store.OperationList {
					return listErr
				}
				return proceed()
			})
			_, err = NewReader(objects, clusterID, nil).Get(t.Context(), id, 3, 2)
			require.ErrorIs(t, err, expected)
		}
	}
}

func TestKeyThatDisappearsIsReplacedByAnother(t *testing.T) {
	objects, _ := newCountingStore()
	reader := NewReader(objects, clusterID, nil)
	id := pack.NewID(1, 1, 1)
	for _, number := range []uint64{2, 0, 9} {
		key := id.GetNumberedKey(clusterID, number)
		require.NoError(t, objects.Put(t.Context(), key, []byte("content")))
		_, err := reader.Get(t.Context(), id, 0, store.ToEnd)
		require.NoError(t, err)
		require.NoError(t, objects.Delete(t.Context(), []string{key}))
	}
}

func TestPackIsMissingOnlyIfEveryKeyIs(t *testing.T) {
	objects, getCount := newCountingStore()
	var markerErr error
	reader := NewReader(objects, clusterID, func(context.Context) error { return markerErr })
	id := pack.NewID(1, 1, 1)
	_, err := reader.Get(t.Context(), id, 0, 1)
	require.ErrorIs(t, err, errcode.NotFound)
	require.EqualValues(t, 1+pack.MaxFlushCount, getCount.Load())

	markerErr = errcode.FailedPrecondition
	_, err = reader.Get(t.Context(), id, 0, 1)
	require.ErrorIs(t, err, errcode.FailedPrecondition)

	markerErr = nil
	objects.SetInterceptor(func(_ context.Context, _ store.Operation, key string, proceed func() error) error {
		if key == id.GetNumberedKey(clusterID, 3) {
			return errcode.Unavailable
		}
		return proceed()
	})
	_, err = reader.Get(t.Context(), id, 0, 1)
	require.ErrorIs(t, err, errcode.Unavailable)
}
