package packstore

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/knownbug"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

var testBundle = pack.BundleID{Slot: 1_800_000_000, Lane: 1}

func newMember(workspace uint64, content string) bundle.Pack {
	return bundle.Pack{ID: pack.NewBundledID(workspace, 1, 1, testBundle), Data: []byte(content)}
}

func putBundle(t *testing.T, objects store.Store, number uint64, packs ...bundle.Pack) (key string) {
	data, _, err := bundle.Encode(packs)
	require.NoError(t, err)
	key = testBundle.GetKey(clusterID, number)
	require.NoError(t, objects.Put(t.Context(), key, data))
	return key
}

func requirePack(t *testing.T, reader *Reader, member bundle.Pack) {
	t.Helper()
	data, err := reader.Get(t.Context(), member.ID, 0, store.ToEnd)
	require.NoError(t, err)
	require.Equal(t, member.Data, data)
}

func TestBundledPackCostsOneRequestAfterTheIndexAndEndsBeforeItsSuccessor(t *testing.T) {
	objects, getCount := newCountingStore()
	reader := NewReader(objects, clusterID, nil)
	first, second := newMember(1, "first"), newMember(2, "second")
	putBundle(t, objects, 1, first, second)
	requirePack(t, reader, first)
	require.EqualValues(t, 2, getCount.Swap(0))
	requirePack(t, reader, second)
	require.EqualValues(t, 1, getCount.Load())
	for offset, expected := range map[int64]string{3: "st", 5: "", 9: ""} {
		data, err := reader.Get(t.Context(), first.ID, offset, 4)
		require.NoError(t, err)
		require.Equal(t, expected, string(data))
	}
}

func TestBundledPackIsFoundAfterEveryMove(t *testing.T) {
	objects, getCount := newCountingStore()
	reader := NewReader(objects, clusterID, nil)
	reader.SetFlushBases([]uint64{1000})
	member := newMember(2, "content")
	putBundle(t, objects, 1, newMember(1, "other"))
	var moves []func() string
	for _, number := range []uint64{2, 3, 32, 1001, 1032, 5007} { // The reader does not know the last base.
		moves = append(moves, func() string { return putBundle(t, objects, number, newMember(1, "x"), member) })
	}
	for _, number := range []uint64{0, 1002} {
		moves = append(moves, func() string {
			key := member.ID.GetNumberedKey(clusterID, number)
			require.NoError(t, objects.Put(t.Context(), key, member.Data))
			return key
		})
	}
	for _, move := range moves {
		key := move()
		requirePack(t, reader, member)
		getCount.Store(0)
		requirePack(t, reader, member)
		require.EqualValues(t, 1, getCount.Load(), key)
		require.NoError(t, objects.Delete(t.Context(), []string{key}))
	}
	_, err := reader.Get(t.Context(), member.ID, 0, 1)
	require.ErrorIs(t, err, errcode.NotFound)
}

func TestPackThatARecoveryHasFlushedCostsFewRequests(t *testing.T) {
	const message = "the read tried every number of the bundle"
	if knownbug.ExpectFailure(t, "flushed-pack-costs-many-requests", message) {
		return
	}
	const flushBase = 1000
	objects, getCount := newCountingStore()
	reader := NewReader(objects, clusterID, nil)
	reader.SetFlushBases([]uint64{flushBase})
	member := newMember(1, "content")
	require.NoError(t, objects.Put(t.Context(), member.ID.GetNumberedKey(clusterID, flushBase+1), member.Data))
	requirePack(t, reader, member)
	require.Less(t, int(getCount.Load()), pack.MaxFlushCount, message)
}

// The pack moves from number 4 to a higher number or to its own key, before each request of the read in turn.
func TestMoveDuringAReadNeverCausesAMiss(t *testing.T) {
	member := newMember(1, "content")
	encoded, _, err := bundle.Encode([]bundle.Pack{member})
	require.NoError(t, err)
	targets := map[string][]byte{testBundle.GetKey(clusterID, 5): encoded, member.ID.Key(clusterID): member.Data}
	for targetKey, data := range targets {
		for moveIndex, hasMoved := 0, true; hasMoved; moveIndex++ {
			objects := memory.New()
			sourceKey := putBundle(t, objects, 4, member)
			hasMoved = false
			getCount := 0
			objects.SetInterceptor(func(ctx context.Context, op store.Operation, _ string, proceed func() error) error {
				if op != store.OperationGet || hasMoved {
					return proceed()
				}
				if getCount == moveIndex {
					hasMoved = true
					require.NoError(t, objects.Put(ctx, targetKey, data))
					require.NoError(t, objects.Delete(ctx, []string{sourceKey}))
				}
				getCount++
				return proceed()
			})
			requirePack(t, NewReader(objects, clusterID, nil), member)
		}
	}
}

func TestCorruptIndexIsNoMissAndHidesNoOtherObject(t *testing.T) {
	objects := memory.New()
	reader := NewReader(objects, clusterID, nil)
	member := newMember(1, "content")
	require.NoError(t, objects.Put(t.Context(), testBundle.GetKey(clusterID, 1), []byte("no index")))
	_, err := reader.Get(t.Context(), member.ID, 0, 1)
	require.ErrorIs(t, err, errcode.Corrupt)
	putBundle(t, objects, 3, member)
	requirePack(t, reader, member)
}

func TestIndexCacheIsBounded(t *testing.T) {
	cache := newIndexCache()
	index := make(bundle.Index, bundle.MaxPackCount)
	const expectedCount = maxCachedEntryCount / bundle.MaxPackCount
	for slot := range uint32(2 * expectedCount) {
		cache.setIndex(pack.BundleID{Slot: slot}, 1, index)
		cache.setIndex(pack.BundleID{Slot: slot}, 1, index)
	}
	require.Equal(t, expectedCount, cache.bundles.Len())
	require.Equal(t, maxCachedEntryCount, cache.entryCount)
}

func TestReaderThatForgetsItsIndexesFindsACorruptOne(t *testing.T) {
	objects := memory.New()
	reader := NewReader(objects, clusterID, nil)
	member := newMember(1, "content")
	key := putBundle(t, objects, 1, member)
	requirePack(t, reader, member)
	objects.FlipByte(key, int64(len(bundle.Header)+10))
	requirePack(t, reader, member)
	reader.ForgetIndexes()
	_, err := reader.Get(t.Context(), member.ID, 0, 1)
	require.ErrorIs(t, err, errcode.Corrupt)
}
