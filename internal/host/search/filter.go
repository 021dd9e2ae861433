package search

import (
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/object"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// maxFilterBytes bounds all filters, each of which counts with filterOverheadBytes more than its bits.
	maxFilterBytes      = 64 << 20
	filterOverheadBytes = 128
)

// filter is a Bloom filter, with one hash, of the keys of a file that has changed since its index was built.
type filter struct {
	flags flags
	// bits has a power of two of them.
	bits []byte
}

func newFilter(keys []uint32, contentFlags flags) filter {
	created := filter{flags: contentFlags, bits: make([]byte, min(1<<bits.Len(uint(len(keys)/2)), hashCount/8))}
	for _, key := range keys {
		created.bits[int(key/8)%len(created.bits)] |= 1 << (key % 8)
	}
	return created
}

func (f filter) lacksKey(key uint32) bool { return f.bits[int(key/8)%len(f.bits)]&(1<<(key%8)) == 0 }

func (f filter) mayMatch(query *compiledQuery) bool {
	return f.flags&query.anyContent != 0 ||
		slices.ContainsFunc(query.content, func(keys []uint32) bool { return !slices.ContainsFunc(keys, f.lacksKey) })
}

// filterCache has filters by the digest of their content, so that the commits of a trunk share them.
// It is safe for concurrent use, with one call of fill at a time.
type filterCache struct {
	mutex     sync.RWMutex
	filters   map[object.Digest]filter
	byteCount int
}

func (c *filterCache) getFilter(digest object.Digest) (found filter, exists bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	found, exists = c.filters[digest]
	return found, exists
}

func (c *filterCache) putFilter(digest object.Digest, added filter) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.filters[digest] = added
	c.byteCount += len(added.bits) + filterOverheadBytes
}

// fill adds the filters of changes while there is room. A full cache first drops those of all other files.
func (c *filterCache) fill(
	ctx context.Context, reader *snapshot.Reader, changes []pendingEntry, pace func(context.Context) error,
) error {
	if c.filters == nil || c.byteCount >= maxFilterBytes {
		c.retainFilters(changes)
	}
	contents := newContentReader(reader)
	defer contents.scanner.Close()
	for _, change := range changes {
		_, exists := c.getFilter(change.content.Digest)
		if exists || change.entryType != tree.File || c.byteCount >= maxFilterBytes {
			continue
		}
		contentFlags, err := contents.scanFile(ctx, change.path, change.content)
		if err != nil {
			return err
		}
		c.putFilter(change.content.Digest, newFilter(contents.keys.keys, contentFlags))
		if err := pace(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (c *filterCache) retainFilters(changes []pendingEntry) {
	c.mutex.Lock()
	previous := c.filters
	c.filters = map[object.Digest]filter{}
	c.byteCount = 0
	c.mutex.Unlock()
	for _, change := range changes {
		if kept, exists := previous[change.content.Digest]; exists {
			c.putFilter(change.content.Digest, kept)
			delete(previous, change.content.Digest)
		}
	}
}
