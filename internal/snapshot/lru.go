package snapshot

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// sizedCache is a least-recently-used cache that is bounded by the total size of its values.
type sizedCache[K comparable, V any] struct {
	mutex     sync.Mutex
	items     *simplelru.LRU[K, sizedValue[V]]
	freeBytes int64
}

type sizedValue[V any] struct {
	value V
	size  int64
}

func newSizedCache[K comparable, V any](capacity int64) *sizedCache[K, V] {
	c := &sizedCache[K, V]{freeBytes: capacity}
	// NewLRU fails only if its size is not positive.
	c.items, _ = simplelru.NewLRU(math.MaxInt, func(_ K, item sizedValue[V]) { c.freeBytes += item.size })
	return c
}

func (c *sizedCache[K, V]) get(key K) (V, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, isCached := c.items.Get(key)
	return item.value, isCached
}

// peek is get without counting as a use.
func (c *sizedCache[K, V]) peek(key K) (V, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, isCached := c.items.Peek(key)
	return item.value, isCached
}

// getOrPut returns the value of key. If there is none, it adds the result of create, with size 0.
func (c *sizedCache[K, V]) getOrPut(key K, create func() V) V {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	item, isCached := c.items.Get(key)
	if !isCached {
		item.value = create()
		c.putLocked(key, item.value, 0)
	}
	return item.value
}

func (c *sizedCache[K, V]) put(key K, value V, size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.putLocked(key, value, size)
}

func (c *sizedCache[K, V]) putLocked(key K, value V, size int64) {
	const itemOverhead = 256
	c.items.Remove(key)
	c.items.Add(key, sizedValue[V]{value: value, size: size + itemOverhead})
	for c.freeBytes -= size + itemOverhead; c.freeBytes < 0; {
		c.items.RemoveOldest()
	}
}
