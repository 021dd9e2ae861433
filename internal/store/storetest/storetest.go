// Package storetest checks a back end against the contract of store.Store.
package storetest

import (
	"bytes"
	"context"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// Quirk is a known deviation of a store from S3.
type Quirk int

// ListsUploadsOnlyByKey says that ListUploads needs a whole key as its prefix. MinIO does, and expires uploads itself.
const ListsUploadsOnlyByKey Quirk = iota

// Run tests an empty store. startUpload leaves an incomplete upload of key in it.
func Run(t *testing.T, s store.Store, startUpload func(key string), quirks ...Quirk) {
	for name, test := range map[string]func(*testing.T, store.Store){
		"Ranges":                 testRanges,
		"MissingObject":          testMissingObject,
		"InvalidArguments":       testInvalidArguments,
		"ListOrder":              testListOrder,
		"ManyObjects":            testManyObjects,
		"ConcurrentPutAndDelete": testConcurrentPutAndDelete,
		"Cancellation":           testCancellation,
		"Uploads":                func(t *testing.T, s store.Store) { testUploads(t, s, startUpload, quirks) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, s)
		})
	}
}

// GenerateData returns size incompressible bytes that depend only on seed.
func GenerateData(seed uint64, size int) []byte {
	data := make([]byte, size)
	// Never fails.
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16), byte(seed >> 24)}).Read(data)
	return data
}

func collect[Item any](t *testing.T, items iter.Seq2[Item, error]) (collected []Item) {
	t.Helper()
	for item, err := range items {
		require.NoError(t, err)
		collected = append(collected, item)
	}
	return collected
}

func testRanges(t *testing.T, s store.Store) {
	for _, size := range []int64{0, 1, 5000, 3<<20 + 17} {
		key := fmt.Sprint("ranges/", size)
		data := GenerateData(uint64(size), int(size))
		buffer := bytes.Clone(data)
		require.NoError(t, s.Put(t.Context(), key, buffer))
		clear(buffer)
		for _, offset := range []int64{0, 1, size / 2, max(size-1, 0), size, size + 1, 1 << 40} {
			for _, length := range []int64{1, 4096, size + 1, 1 << 40, store.ToEnd} {
				actual, err := s.Get(t.Context(), key, offset, length)
				require.NoError(t, err, "size %d, offset %d, length %d", size, offset, length)
				expected := data[min(offset, size):]
				if length != store.ToEnd && length < int64(len(expected)) {
					expected = expected[:length]
				}
				require.True(
					t, bytes.Equal(expected, actual), "size %d, offset %d, length %d: got %d bytes", size, offset,
					length, len(actual),
				)
				clear(actual)
			}
		}
	}
}

func testMissingObject(t *testing.T, s store.Store) {
	require.NoError(t, s.Put(t.Context(), "missing/a/b", []byte("x")))
	for _, key := range []string{"missing/other", "missing/a", "missing/a/b/c"} {
		_, err := s.Get(t.Context(), key, 0, 1)
		require.ErrorIs(t, err, errcode.NotFound, key)
		require.NoError(t, s.Delete(t.Context(), []string{key}), key)
	}
	require.NoError(t, s.Delete(t.Context(), nil))
	require.Equal(t, []store.Object{{Key: "missing/a/b", Size: 1}}, collect(t, s.List(t.Context(), "missing/", "")))
	require.NoError(t, s.Delete(t.Context(), []string{"missing/other", "missing/a/b"}))
	_, err := s.Get(t.Context(), "missing/a/b", 0, 1)
	require.ErrorIs(t, err, errcode.NotFound)
}

func testInvalidArguments(t *testing.T, s store.Store) {
	keys := []string{
		"", "/a", "a/", "a//b", "../a", "a/../b", ".uploads/a", "a b", "a\x00", "é",
		strings.Repeat("a", store.MaxSegmentLength+1),
	}
	for _, key := range keys {
		require.ErrorIs(t, s.Put(t.Context(), key, nil), errcode.InvalidArgument, key)
		require.ErrorIs(t, s.Delete(t.Context(), []string{key}), errcode.InvalidArgument, key)
		_, err := s.Get(t.Context(), key, 0, 1)
		require.ErrorIs(t, err, errcode.InvalidArgument, key)
	}
	for _, span := range [][2]int64{{-1, 1}, {0, 0}, {0, -2}, {1, math.MaxInt64}} {
		_, err := s.Get(t.Context(), "a", span[0], span[1])
		require.ErrorIs(t, err, errcode.InvalidArgument, span)
	}
	require.ErrorIs(t, getLastError(s.List(t.Context(), "../", "")), errcode.InvalidArgument)

	longest := strings.Repeat(strings.Repeat("a", 98)+"/", 6)[:store.MaxKeyLength]
	require.NoError(t, s.Put(t.Context(), longest, []byte("x")))
	require.ErrorIs(t, s.Put(t.Context(), longest+"a", []byte("x")), errcode.InvalidArgument)
}

func getLastError[Item any](items iter.Seq2[Item, error]) (last error) {
	for _, err := range items {
		last = err
	}
	return last
}

func testListOrder(t *testing.T, s store.Store) {
	var objects []store.Object
	keys := []string{"order/a-b", "order/a.b", "order/a/b/c", "order/a/d", "order/a0", "order/b", "orders"}
	for _, key := range keys {
		require.NoError(t, s.Put(t.Context(), key, []byte(key)))
		objects = append(objects, store.Object{Key: key, Size: int64(len(key))})
	}
	require.Equal(t, objects, collect(t, s.List(t.Context(), "order", "")))
	require.Equal(t, objects[:5], collect(t, s.List(t.Context(), "order/a", "")))
	require.Equal(t, objects[2:4], collect(t, s.List(t.Context(), "order/a/", "a")))
	require.Empty(t, collect(t, s.List(t.Context(), "order/c/", "")))
	for index, object := range objects[:len(objects)-1] {
		require.Equal(t, objects[index+1:], collect(t, s.List(t.Context(), "order", object.Key)))
	}
	for object := range s.List(t.Context(), "order", "") {
		require.Equal(t, objects[0], object)
		break
	}
}

// testManyObjects crosses S3's limit of 1,000 keys for a page and for a deletion.
func testManyObjects(t *testing.T, s store.Store) {
	var keys []string
	var expected []store.Object
	var group errgroup.Group
	group.SetLimit(32)
	for index := range 1010 {
		key := fmt.Sprintf("many/%02d/%04d", index/100, index)
		keys = append(keys, key)
		expected = append(expected, store.Object{Key: key, Size: 1})
		group.Go(func() error { return s.Put(t.Context(), key, []byte("x")) })
	}
	require.NoError(t, group.Wait())
	require.Equal(t, expected, collect(t, s.List(t.Context(), "many/", "")))

	// Most of these keys are missing, which keeps the test short on a store that deletes one key at a time.
	deleted := []string{keys[0]}
	for index := range 1010 {
		deleted = append(deleted, fmt.Sprint("many/missing", index))
	}
	require.NoError(t, s.Delete(t.Context(), append(deleted, keys[1])))
	for index, key := range keys[:3] {
		_, err := s.Get(t.Context(), key, 0, 1)
		require.Equal(t, index < 2, err != nil, "key %s: %v", key, err)
	}
}

// testConcurrentPutAndDelete makes writers share a directory that deletions keep emptying.
func testConcurrentPutAndDelete(t *testing.T, s store.Store) {
	var group errgroup.Group
	for writer := range 4 {
		group.Go(func() error {
			for index := range 20 {
				key := fmt.Sprintf("concurrent/a/b/%d-%d", writer, index)
				if err := s.Put(t.Context(), key, []byte(key)); err != nil {
					return err
				}
				if data, err := s.Get(t.Context(), key, 0, store.ToEnd); err != nil || string(data) != key {
					return fmt.Errorf("key %s: got %q: %w", key, data, err)
				}
				if err := s.Delete(t.Context(), []string{key}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	require.NoError(t, group.Wait())
}

func testCancellation(t *testing.T, s store.Store) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	_, getErr := s.Get(ctx, "cancelled", 0, 1)
	errs := []error{
		getErr, s.Put(ctx, "cancelled", nil), s.Delete(ctx, []string{"cancelled"}),
		getLastError(s.List(ctx, "cancelled/", "")),
	}
	for _, err := range errs {
		require.ErrorIs(t, err, context.Canceled)
		require.ErrorIs(t, err, errcode.Unavailable)
	}
}

func testUploads(t *testing.T, s store.Store, startUpload func(key string), quirks []Quirk) {
	firstPrefix := "uploads/a/"
	secondPrefix := "uploads/b"
	if slices.Contains(quirks, ListsUploadsOnlyByKey) {
		firstPrefix = "uploads/a/1"
		secondPrefix = "uploads/b/1"
	}
	startUpload("uploads/a/1")
	startUpload("uploads/b/1")
	require.Empty(t, collect(t, s.List(t.Context(), "uploads/", "")))
	uploads := collect(t, s.ListUploads(t.Context(), firstPrefix))
	require.Len(t, uploads, 1)
	require.Equal(t, "uploads/a/1", uploads[0].Key)
	require.False(t, uploads[0].StartedAt.IsZero())

	require.NoError(t, s.Put(t.Context(), "uploads/a/1", []byte("complete")))
	for range 2 {
		require.NoError(t, s.AbortUpload(t.Context(), uploads[0]))
	}
	data, err := s.Get(t.Context(), "uploads/a/1", 0, store.ToEnd)
	require.NoError(t, err)
	require.Equal(t, "complete", string(data))

	remaining := collect(t, s.ListUploads(t.Context(), secondPrefix))
	require.Len(t, remaining, 1)
	require.NoError(t, s.AbortUpload(t.Context(), remaining[0]))
	// A listing may lag: Garage lists an upload until every replica has received the abort.
	require.Eventually(t, func() bool { return len(collect(t, s.ListUploads(t.Context(), secondPrefix))) == 0 },
		time.Minute, 10*time.Millisecond)
}
