package checkpoint

import (
	"context"
	"math"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// These limits bound the memory of concurrent builds.
const (
	// A small build reads at most smallBuildBytes, and a medium one mediumBuildBytes. Neither waits for a larger one.
	smallBuildBytes    = 4 << 20
	mediumBuildBytes   = 32 << 20
	maxSmallBuildCount = 64
	// A build holds its data up to three times: as read, compressed, and in a pack. Its pipeline's limits cap that.
	copyCount              = 3
	maxBulkBuildBytes      = 256 << 20
	mediumBudgetBytes      = 2 * copyCount * mediumBuildBytes
	bulkBuildBudgetBytes   = 4 * maxBulkBuildBytes
	bulkPreviewBudgetBytes = 2 * maxBulkBuildBytes
)

// Budget bounds the memory of concurrent snapshot builds, with one pool for each order of size.
type Budget struct {
	// An import learns its size as it reads, and keeps its slot while it waits for bulkBytes. So captures have their
	// own smallBuilds, and only captures use mediumBytes.
	smallBuilds            [sourceCount]*semaphore.Weighted
	mediumBytes, bulkBytes *semaphore.Weighted
	waitingCount           atomic.Int64
	// readCount grows while any build of this budget reads, and getStoreProgress while their uploads' queue drains.
	readCount        atomic.Uint64
	getStoreProgress func() uint64
}

// reservation is a build's part of one pool, which covers it until it has read maxBytes.
type reservation struct {
	pool     *semaphore.Weighted
	weight   int64
	maxBytes int64
}

// NewBuildBudget returns a host's budget for checkpoints and imports.
// getStoreProgress returns a number that changes while the store serves the host.
func NewBuildBudget(getStoreProgress func() uint64) *Budget {
	return newBudget(bulkBuildBudgetBytes, getStoreProgress)
}

// NewPreviewBudget returns a host's budget for builds that upload nothing, so that status never waits for the store.
func NewPreviewBudget() *Budget { return newBudget(bulkPreviewBudgetBytes, func() uint64 { return 0 }) }

func newBudget(bulkBytes int64, getStoreProgress func() uint64) *Budget {
	b := &Budget{
		mediumBytes: semaphore.NewWeighted(mediumBudgetBytes), bulkBytes: semaphore.NewWeighted(bulkBytes),
		getStoreProgress: getStoreProgress,
	}
	for source := range b.smallBuilds {
		b.smallBuilds[source] = semaphore.NewWeighted(maxSmallBuildCount)
	}
	return b
}

// GetWaitingCount returns the number of calls that wait in Acquire.
func (b *Budget) GetWaitingCount() int64 { return b.waitingCount.Load() }

// ReportProgress reports progress of c, and of the calls that wait for it.
func (b *Budget) ReportProgress(c *call.Call, fileCount, byteCount int64) {
	b.readCount.Add(1)
	c.ReportProgress(fileCount, byteCount)
}

// Run calls build within the budget, and sets the callbacks of config. knownBytes is a lower bound of what it will
// read. A build that outgrows its pool waits for the next at that point.
func (b *Budget) Run(
	ctx context.Context, c *call.Call, source Source, knownBytes int64, config *snapshot.BuildConfig,
	build func() error,
) error {
	config.ReportProgress = func(fileCount, byteCount int64) { b.ReportProgress(c, fileCount, byteCount) }
	held := b.getReservation(source, knownBytes, knownBytes)
	if err := b.Acquire(ctx, c, held.pool, held.weight); err != nil {
		return err
	}
	defer func() { held.pool.Release(held.weight) }()
	if knownBytes > 0 {
		c.TotalByteCount.Store(c.ByteCount.Load() + knownBytes)
	}
	config.AdmitBytes = func(ctx context.Context, totalBytes int64) error {
		if totalBytes <= held.maxBytes {
			return nil
		}
		next := b.getReservation(source, totalBytes, maxBulkBuildBytes)
		if err := b.Acquire(ctx, c, next.pool, next.weight); err != nil {
			return err
		}
		held.pool.Release(held.weight)
		held = next
		return nil
	}
	return build()
}

// getReservation selects the pool for a build of minBytes, with room for expectedBytes as far as that pool allows.
func (b *Budget) getReservation(source Source, minBytes, expectedBytes int64) reservation {
	switch {
	case minBytes <= smallBuildBytes:
		return reservation{pool: b.smallBuilds[source], weight: 1, maxBytes: smallBuildBytes}
	case minBytes <= mediumBuildBytes && source == SourceCapture:
		weight := min(expectedBytes, mediumBuildBytes) * copyCount
		return reservation{pool: b.mediumBytes, weight: weight, maxBytes: mediumBuildBytes}
	default:
		weight := min(min(expectedBytes, maxBulkBuildBytes)*copyCount, maxBulkBuildBytes)
		return reservation{pool: b.bulkBytes, weight: weight, maxBytes: math.MaxInt64}
	}
}

// Acquire waits for as long as other builds or their uploads make progress, which it reports as the call's own.
func (b *Budget) Acquire(ctx context.Context, c *call.Call, resource *semaphore.Weighted, weight int64) error {
	if resource.TryAcquire(weight) {
		return nil
	}
	b.waitingCount.Add(1)
	defer b.waitingCount.Add(-1)
	defer c.Steps.Start("memory")()
	ctx, cancel := c.WithSharedProgress(ctx, func() uint64 { return b.readCount.Load() + b.getStoreProgress() })
	defer cancel()
	if resource.Acquire(ctx, weight) != nil {
		return errcode.Unavailable.Errorf(
			"other checkpoints and imports hold this host's memory for builds, and wait for the store; retry later")
	}
	return nil
}
