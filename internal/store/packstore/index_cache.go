package packstore

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// maxCachedEntryCount bounds an indexCache to about 24 MiB.
const maxCachedEntryCount = 1 << 19

// maxCachedBundleCount bounds an indexCache whose bundles are small.
const maxCachedBundleCount = 1 << 14

// indexCache has the indexes of recently read objects. No key is written twice, so an index stays right for as long as
// its object exists. It is safe for concurrent use.
type indexCache struct {
	mutex sync.Mutex
	// bundles has immutable slices.
	bundles    *simplelru.LRU[pack.BundleID, []numberedIndex]
	entryCount int
}

type numberedIndex struct {
	number uint64
	index  bundle.Index
}

func newIndexCache() *indexCache {
	c := &indexCache{}
	// It fails only for a size that is not positive.
	c.bundles, _ = simplelru.NewLRU(maxCachedBundleCount, func(_ pack.BundleID, indexes []numberedIndex) {
		c.entryCount -= countEntries(indexes)
	})
	return c
}

func countEntries(indexes []numberedIndex) (entryCount int) {
	for _, cached := range indexes {
		entryCount += len(cached.index)
	}
	return entryCount
}

func (c *indexCache) listIndexes(id pack.BundleID) []numberedIndex {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexes, _ := c.bundles.Get(id)
	return indexes
}

// setIndex forgets the object with number if index is nil.
func (c *indexCache) setIndex(id pack.BundleID, number uint64, index bundle.Index) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	indexes, _ := c.bundles.Peek(id)
	c.bundles.Remove(id)
	indexes = slices.DeleteFunc(slices.Clone(indexes), func(old numberedIndex) bool { return old.number == number })
	if index != nil {
		indexes = append(indexes, numberedIndex{number: number, index: index})
	}
	c.bundles.Add(id, indexes)
	c.entryCount += countEntries(indexes)
	for c.entryCount > maxCachedEntryCount {
		c.bundles.RemoveOldest()
	}
}

// ReadIndex reads the index of one object of a bundle from the store. A miss does not check the store's marker.
func (r *Reader) ReadIndex(ctx context.Context, id pack.BundleID, number uint64) (bundle.Index, error) {
	return readIndex(ctx, r.objects, id.GetKey(r.clusterID, number))
}

func readIndex(ctx context.Context, source store.Store, key string) (index bundle.Index, err error) {
	_, err = store.GetVerified(ctx, source, key, 0, int64(bundle.MaxIndexBytes), func(prefix []byte) (err error) {
		if index, err = bundle.DecodeIndex(prefix); err != nil {
			return fmt.Errorf("object %q: %w", key, err)
		}
		return nil
	})
	return index, err
}

// ForgetIndexes makes later reads depend on the store's indexes again, as those of a host that has just started do.
func (r *Reader) ForgetIndexes() {
	r.indexes.mutex.Lock()
	defer r.indexes.mutex.Unlock()
	r.indexes.bundles.Purge()
}

// getIndex is ReadIndex of source through the cache.
func (r *Reader) getIndex(
	ctx context.Context, source store.Store, id pack.BundleID, number uint64,
) (bundle.Index, error) {
	for _, cached := range r.indexes.listIndexes(id) {
		if cached.number == number {
			return cached.index, nil
		}
	}
	index, err := readIndex(ctx, source, id.GetKey(r.clusterID, number))
	if err == nil {
		r.indexes.setIndex(id, number, index)
	}
	return index, err
}
