package host

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// See journal/build-memory.md.
const (
	// A small build reads at most smallBuildBytes, and never waits for a bulk build.
	smallBuildBytes    = 4 << 20
	maxSmallBuildCount = 64
	// A bulk build holds its data up to three times: as read, compressed, and in a pack. Its pipeline's limits cap that.
	bulkCopyCount          = 3
	maxBulkBuildBytes      = 256 << 20
	bulkBuildBudgetBytes   = 4 * maxBulkBuildBytes
	bulkPreviewBudgetBytes = 2 * maxBulkBuildBytes
	// maxGitImportCount bounds git's processes, and the list of changes that an import prepares before its build.
	maxGitImportCount  = 8
	budgetPollInterval = 100 * time.Millisecond
)

// buildSlots is the concurrency of one kind of build.
type buildSlots struct {
	smallBuilds *semaphore.Weighted
	// uploads bounds the PUTs in flight.
	uploads *semaphore.Weighted
}

func newBuildSlots() buildSlots {
	return buildSlots{smallBuilds: semaphore.NewWeighted(maxSmallBuildCount), uploads: semaphore.NewWeighted(maxConcurrentUploads)}
}

// buildBudget bounds the memory of concurrent snapshot builds.
type buildBudget struct {
	// An import learns its size as it reads, and keeps its slot while it waits for bulkBytes. So captures have their own.
	captureSlots, importSlots buildSlots
	bulkBytes                 *semaphore.Weighted
	waitingCount              atomic.Int64
	// progressCount grows while any build of this budget reads.
	progressCount atomic.Int64
}

func newBuildBudget(bulkBytes int64) *buildBudget {
	return &buildBudget{captureSlots: newBuildSlots(), importSlots: newBuildSlots(), bulkBytes: semaphore.NewWeighted(bulkBytes)}
}

func (b *buildBudget) reportProgress(ctx context.Context, fileCount, byteCount int64) {
	b.progressCount.Add(1)
	getCall(ctx).reportProgress(fileCount, byteCount)
}

// run calls build within the budget, and sets the callbacks of config. knownBytes is a lower bound of what it will read.
// A build that turns out to be a bulk one waits at that point.
func (b *buildBudget) run(ctx context.Context, slots buildSlots, knownBytes int64, config *snapshot.BuildConfig, build func() error) error {
	config.ReportProgress = func(fileCount, byteCount int64) { b.reportProgress(ctx, fileCount, byteCount) }
	held, weight := slots.smallBuilds, int64(1)
	if knownBytes > smallBuildBytes {
		held, weight = b.bulkBytes, min(min(knownBytes, maxBulkBuildBytes)*bulkCopyCount, maxBulkBuildBytes)
	}
	if err := b.acquire(ctx, held, weight); err != nil {
		return err
	}
	defer func() { held.Release(weight) }()
	if c := getCall(ctx); knownBytes > 0 {
		c.totalByteCount.Store(c.byteCount.Load() + knownBytes)
	}
	config.AdmitBytes = func(ctx context.Context, totalBytes int64) error {
		if held == b.bulkBytes || totalBytes <= smallBuildBytes {
			return nil
		}
		if err := b.acquire(ctx, b.bulkBytes, maxBulkBuildBytes); err != nil {
			return err
		}
		held.Release(weight)
		held, weight = b.bulkBytes, maxBulkBuildBytes
		return nil
	}
	return build()
}

// acquire waits for as long as other builds make progress, which it reports as the call's own.
func (b *buildBudget) acquire(ctx context.Context, resource *semaphore.Weighted, weight int64) error {
	if resource.TryAcquire(weight) {
		return nil
	}
	b.waitingCount.Add(1)
	defer b.waitingCount.Add(-1)
	c := getCall(ctx)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		timeout := time.AfterFunc(c.idleTimeout, cancel)
		defer timeout.Stop()
		for seenCount := b.progressCount.Load(); sleep(ctx, budgetPollInterval); {
			if count := b.progressCount.Load(); count != seenCount {
				seenCount = count
				timeout.Reset(c.idleTimeout)
				c.reportProgress(0, 1)
			}
		}
	}()
	if resource.Acquire(ctx, weight) != nil {
		return errcode.Unavailable.Errorf("other checkpoints and imports hold this host's memory for builds; retry later")
	}
	return nil
}
