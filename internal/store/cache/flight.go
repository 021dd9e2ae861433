package cache

import (
	"container/list"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// maxDemandCount bounds the fetches that reads wait for. Up to maxStalledCount that have run for stallTimeout do
	// not count, so those that wait for the store do not block those that a peer can serve.
	maxDemandCount        = 256
	maxStalledCount       = 4096
	stallTimeout          = time.Second
	defaultPrefetchCount  = 64
	maxQueuedPrefetchSize = 512 << 20
	// maxWriteBytes bounds the results that wait for a slow disk. Further ones are not cached.
	maxWriteBytes = 64 << 20
)

// flight is one fetch of adjacent blocks in a stripe. Cache.flights lists it from its creation until its blocks are on
// the disk, so that a block is fetched once.
type flight struct {
	extent pack.Extent
	// Cache.mutex guards isPrefetch and queued, the flight's element in a queue. Both are fixed once it has started.
	isPrefetch bool
	queued     *list.Element

	// done is closed once data and err are set.
	done chan struct{}
	data []byte
	err  error
	// isFromPeer is set by the upstream, through ObserveRead.
	isFromPeer atomic.Bool
	// isStale is set by Invalidate. The flight then leaves no block on the disk.
	isStale atomic.Bool
}

// ObserveRead implements readstat.Observer, for the flight's own fetch.
func (f *flight) ObserveRead(source readstat.Source, _ int, _ time.Duration) {
	if source == readstat.Peer {
		f.isFromPeer.Store(true)
	}
}

func (f *flight) getSource() readstat.Source {
	if f.isFromPeer.Load() {
		return readstat.Peer
	}
	return readstat.Store
}

// Prefetch implements pack.Source. The latest call goes first, its extents in their order, and a full queue drops the
// oldest hints.
func (c *Cache) Prefetch(extents ...pack.Extent) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var created []*flight
	budget := maxQueuedPrefetchSize
	for _, extent := range extents {
		for key := range listBlocks(clampExtent(extent)) {
			if budget > 0 && c.flights[key] == nil && !c.disk.hasBlock(key) {
				created = c.addBlock(created, key)
				budget -= BlockSize
			}
		}
	}
	for _, f := range slices.Backward(created) {
		f.isPrefetch = true
		f.queued = c.prefetchQueue.PushFront(f)
		c.queuedBytes += int(f.extent.Length)
	}
	for c.queuedBytes > maxQueuedPrefetchSize {
		oldest := c.prefetchQueue.Back().Value.(*flight)
		c.dequeuePrefetch(oldest)
		c.removeFlight(oldest)
		c.droppedBytes.Add(float64(oldest.extent.Length))
	}
	c.startFlights()
}

// SetPrefetchConcurrency limits how many prefetches run at once.
func (c *Cache) SetPrefetchConcurrency(count int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxPrefetchCount = max(count, 1)
	c.startFlights()
}

// demandBlocks returns the flight of each of keys, which it creates or promotes as needed.
// If shouldCheckDisk is set, the result is nil for a block that is on the disk.
func (c *Cache) demandBlocks(keys []blockKey, shouldCheckDisk bool) []*flight {
	flights := make([]*flight, len(keys))
	var created []*flight
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for position, key := range keys {
		f := c.flights[key]
		if f == nil && (!shouldCheckDisk || !c.disk.hasBlock(key)) {
			created = c.addBlock(created, key)
			f = created[len(created)-1]
		}
		if f != nil && f.isPrefetch && f.queued != nil {
			c.dequeuePrefetch(f)
			f.isPrefetch = false
			f.queued = c.demandQueue.PushBack(f)
		}
		flights[position] = f
	}
	for _, f := range created {
		f.queued = c.demandQueue.PushBack(f)
	}
	c.startFlights()
	return flights
}

// addBlock extends the last flight of created by key if they are adjacent in a stripe, and otherwise appends a new one.
func (c *Cache) addBlock(created []*flight, key blockKey) []*flight {
	if len(created) == 0 || key.index%blocksPerStripe == 0 || !created[len(created)-1].endsAt(key) {
		created = append(created, &flight{
			extent: pack.Extent{Pack: key.pack, Offset: key.getOffset()},
			done:   make(chan struct{}),
		})
	}
	last := created[len(created)-1]
	last.extent.Length += BlockSize
	c.flights[key] = last
	return created
}

func (f *flight) endsAt(key blockKey) bool {
	return f.extent.Pack == key.pack && f.extent.End() == key.getOffset()
}

func (c *Cache) dequeuePrefetch(f *flight) {
	c.prefetchQueue.Remove(f.queued)
	c.queuedBytes -= int(f.extent.Length)
	f.queued = nil
}

func (c *Cache) removeFlight(f *flight) {
	for key := range listBlocks(f.extent) {
		if c.flights[key] == f {
			delete(c.flights, key)
		}
	}
}

// startFlights starts as many queued flights as the limits allow.
func (c *Cache) startFlights() {
	if c.ctx.Err() != nil {
		return
	}
	for c.demandQueue.Len() > 0 && c.demandCount < maxDemandCount+min(c.stalledCount, maxStalledCount) {
		f := c.demandQueue.Remove(c.demandQueue.Front()).(*flight)
		f.queued = nil
		c.demandCount++
		c.fetches.Go(func() { c.runFlight(f) })
	}
	window := c.window.getBytes(c.demandCount > 0)
	for c.prefetchQueue.Len() > 0 && c.demandQueue.Len() == 0 && c.prefetchCount < c.maxPrefetchCount &&
		c.prefetchBytes < window && c.writeBytes < maxWriteBytes/2 {
		f := c.prefetchQueue.Front().Value.(*flight)
		c.dequeuePrefetch(f)
		c.prefetchCount++
		c.prefetchBytes += int(f.extent.Length)
		c.fetches.Go(func() { c.runFlight(f) })
	}
}

// startStallTimer counts a fetch as stalled from stallTimeout until the call of stop, which needs c.mutex.
func (c *Cache) startStallTimer() (stop func()) {
	var isStalled, isStopped bool
	timer := time.AfterFunc(stallTimeout, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if !isStopped {
			isStalled = true
			c.stalledCount++
			c.startFlights()
		}
	})
	return func() {
		timer.Stop()
		isStopped = true
		if isStalled {
			c.stalledCount--
		}
	}
}

// runFlight fetches f, wakes its readers, and only then writes to the disk.
func (c *Cache) runFlight(f *flight) {
	start := time.Now()
	var stopStallTimer func()
	if !f.isPrefetch {
		stopStallTimer = c.startStallTimer()
	}
	f.data, f.err = c.upstream.Fetch(context.WithValue(c.ctx, readstat.Key{}, f), f.extent)
	latency := time.Since(start)

	c.mutex.Lock()
	if f.isPrefetch {
		c.window.recordFetch(int(f.extent.Length), latency, c.queuedBytes)
		c.prefetchCount--
		c.prefetchBytes -= int(f.extent.Length)
		c.prefetchedBytes.Add(float64(len(f.data)))
	} else {
		c.demandCount--
		stopStallTimer()
	}
	shouldWrite := f.err == nil && c.writeBytes < maxWriteBytes
	if shouldWrite {
		c.writeBytes += len(f.data)
	} else {
		c.removeFlight(f)
	}
	c.startFlights()
	c.mutex.Unlock()
	close(f.done)
	if !shouldWrite {
		return
	}

	c.disk.putBlocksUnlessStale(f.extent, f.data, &f.isStale)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.writeBytes -= len(f.data)
	c.removeFlight(f)
	c.startFlights()
}
