package cache

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Config configures a Cache.
type Config struct {
	// Disk holds the blocks. Close it after the Cache.
	Disk *Disk
	// Upstream is a peer.Node, or a packstore.Upstream for a process without peers.
	Upstream   Upstream
	Registerer prometheus.Registerer
}

// Cache implements pack.Source, and also Upstream for any extent. It is safe for concurrent use.
//
// A missing block belongs to at most one flight, which is queued, running, or being written to the disk. A read of a
// block in a queued prefetch moves that flight to the demand queue, and no prefetch starts while a demand flight is
// queued. mutex guards the fields below it, is taken before Disk.mutex, and is never held during a fetch.
type Cache struct {
	disk     *Disk
	upstream Upstream
	// ctx scopes the fetches. They belong to no caller, so one caller's cancellation cannot fail another's read.
	ctx     context.Context //nolint:containedctx // See above.
	cancel  context.CancelFunc
	fetches sync.WaitGroup

	hits, misses, prefetchedBytes, droppedBytes prometheus.Counter

	mutex   sync.Mutex
	flights map[blockKey]*flight
	// The queues hold the flights that wait to start, the most urgent first.
	demandQueue, prefetchQueue list.List
	demandCount, prefetchCount int
	// stalledCount is the part of demandCount that has run for stallTimeout.
	stalledCount     int
	maxPrefetchCount int
	window           prefetchWindow
	// prefetchBytes counts running prefetches, queuedBytes waiting ones,
	// and writeBytes results on their way to the disk.
	prefetchBytes, queuedBytes, writeBytes int
}

// New returns a Cache, which the caller must close.
func New(config Config) *Cache {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(config.Registerer).NewCounter(prometheus.CounterOpts{Name: name, Help: help})
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Cache{
		disk: config.Disk, upstream: config.Upstream, ctx: ctx, cancel: cancel,
		flights: map[blockKey]*flight{}, maxPrefetchCount: defaultPrefetchCount,
		hits:            newCounter("tine_cache_hits_total", "Reads that the block cache served at once."),
		misses:          newCounter("tine_cache_misses_total", "Reads that waited for a fetch."),
		prefetchedBytes: newCounter("tine_cache_prefetch_bytes_total", "Bytes fetched ahead of any read."),
		droppedBytes: newCounter(
			"tine_cache_prefetch_dropped_bytes_total", "Bytes of prefetch hints dropped from a full queue.",
		),
	}
}

// Close cancels the fetches and waits for them. Later misses fail with errcode.Unavailable.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.fetches.Wait()
}

// Read implements pack.Source.
func (c *Cache) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := c.Fetch(ctx, extent)
	return checkLength(extent, data, err)
}

// Reread implements pack.Source.
func (c *Cache) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := c.Refetch(ctx, extent)
	return checkLength(extent, data, err)
}

// Fetch is Read, except that the result is short where the pack ends.
func (c *Cache) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	extent = clampExtent(extent)
	result := assembly{offset: extent.Offset, data: make([]byte, extent.Length)}
	start := time.Now()
	var missing []blockKey
	for key := range listBlocks(extent) {
		if !c.disk.readBlock(key, &result) {
			missing = append(missing, key)
		}
	}
	if len(missing) == 0 {
		c.hits.Inc()
		readstat.Report(ctx, readstat.Disk, len(result.data), time.Since(start))
		return result.data, nil
	}
	c.misses.Inc()
	source := readstat.Disk // The read counts for the most distant source that it waited for.
	// A block that reached the disk just now gets no flight. If it is gone again when read, the second pass fetches it.
	for isFirstPass := true; len(missing) > 0; isFirstPass = false {
		keys := missing
		missing = nil
		for position, f := range c.demandBlocks(keys, isFirstPass) {
			key := keys[position]
			if f == nil {
				if !c.disk.readBlock(key, &result) {
					missing = append(missing, key)
				}
				continue
			}
			if err := c.waitForFlight(ctx, f); err != nil {
				return nil, err
			}
			result.addBlock(key, sliceBlock(f.data, f.extent.Offset, key))
			source = max(source, f.getSource())
		}
	}
	readstat.Report(ctx, source, len(result.data), time.Since(start))
	return result.data, nil
}

// Refetch is Reread, except that the result is short where the pack ends.
// It joins no fetch in progress, since that may carry the bad copy. If it fails it drops no block, because the cached
// ones may be the last good copy.
func (c *Cache) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	extent = clampExtent(extent)
	result := assembly{offset: extent.Offset, data: make([]byte, extent.Length)}
	for part := range SplitExtent(extent) {
		part = alignExtent(part)
		data, err := c.upstream.Refetch(ctx, part)
		if err != nil {
			return nil, err
		}
		c.Invalidate(part)
		c.disk.putBlocksUntilStalled(part, data)
		for key := range listBlocks(part) {
			result.addBlock(key, sliceBlock(data, part.Offset, key))
		}
	}
	return result.data, nil
}

// Invalidate drops the blocks of extent, and keeps the fetches in progress from caching theirs.
// It waits for no write, so a block that is being written can be read until that write returns.
func (c *Cache) Invalidate(extent pack.Extent) {
	c.mutex.Lock()
	for key := range listBlocks(clampExtent(extent)) {
		if f := c.flights[key]; f != nil && f.queued == nil {
			f.isStale.Store(true)
			c.removeFlight(f)
		}
	}
	c.mutex.Unlock()
	c.disk.Drop(extent)
}

func (c *Cache) waitForFlight(ctx context.Context, f *flight) error {
	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		return errcode.Unavailable.Errorf("read %v: %w", f.extent, ctx.Err())
	case <-c.ctx.Done():
		return errcode.Unavailable.Errorf("read %v: the cache is closed", f.extent)
	}
}
