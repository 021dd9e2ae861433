package verify

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// LossCheckTimeout ends a check that gets no reply, so it is what a store outage adds to a call.
	LossCheckTimeout = 5 * time.Second
	// LossCheckConcurrency is the number of concurrent reads of one check.
	LossCheckConcurrency = 16
	// maxLossCheckBytes bounds the running reads of all checks, and maxPendingObjectCount the listing of one.
	maxLossCheckBytes     = 64 << 20
	maxPendingObjectCount = 1 << 16
	// One read covers objects of one pack that are at most maxRangeGapBytes apart, up to maxRangeBytes.
	maxRangeGapBytes = 1 << 20
	maxRangeBytes    = 4 << 20
	// Reads of more than maxUrgentRangeBytes wait behind the reads of jobs.
	maxUrgentRangeBytes = 1 << 20
	// All forks of a base share the objects in its packs, so one read serves each check that had begun before it.
	maxSharedResultCount = 1 << 17
)

// LossChecker finds objects of a checkpoint that the store has lost or changed. It is safe for concurrent use.
type LossChecker struct {
	reader           *snapshot.Reader
	stored           cache.Upstream
	getStoreProgress func() uint64
	runningBytes     *semaphore.Weighted
	// sharedResults has the start of the last read that found each object in another workspace's pack intact.
	sharedResults *lru.Cache[pack.Locator, time.Time]
}

// NewLossChecker returns a LossChecker that lists objects with reader, and reads them from stored, which must bypass
// every cache. getStoreProgress must grow while the store serves this host.
func NewLossChecker(reader *snapshot.Reader, stored cache.Upstream, getStoreProgress func() uint64) *LossChecker {
	sharedResults, _ := lru.New[pack.Locator, time.Time](maxSharedResultCount) // It fails only for a size below 1.
	return &LossChecker{
		reader: reader.WithRetryTimeout(0), stored: stored, getStoreProgress: getStoreProgress,
		runningBytes: semaphore.NewWeighted(maxLossCheckBytes), sharedResults: sharedResults,
	}
}

// GetStoreProgress returns a number that grows while the store serves this host.
func (l *LossChecker) GetStoreProgress() uint64 { return l.getStoreProgress() }

// SelectFunc reports whether a check reads object from the store, and whether it visits the children of a node.
type SelectFunc func(ctx context.Context, object snapshot.Object) (isChecked, descends bool)

// CheckSelected returns errcode.Corrupt if a selected object below root is missing or does not match its digest.
// isComplete is false if an object could not be listed or read for any other reason. workspaceID is that of root.
func (l *LossChecker) CheckSelected(
	parent context.Context, c *call.Call, workspaceID uint64, root tree.Ref, selects SelectFunc,
) (isComplete bool, err error) {
	startedAt := time.Now()
	var progressCount atomic.Uint64
	var hasSkipped atomic.Bool
	subcall := c.NewSubcall()
	subcall.IdleTimeout = min(LossCheckTimeout, c.IdleTimeout/2)
	ctx, cancel := subcall.WithSharedProgress(parent, func() uint64 {
		return progressCount.Load() + l.getStoreProgress()
	})
	defer cancel()
	reads, ctx := errgroup.WithContext(store.WithMount(ctx, "loss check "+c.RequestID))
	reads.SetLimit(LossCheckConcurrency)
	var pending []snapshot.Object
	startReads := func() {
		for _, next := range groupIntoRanges(pending) {
			reads.Go(func() error {
				err := l.checkRange(ctx, next, next.extent.Pack.Workspace != workspaceID, startedAt)
				if err == nil {
					progressCount.Add(1)
				} else if !errors.Is(err, errcode.Corrupt) {
					hasSkipped.Store(true)
					return nil // Such an error is neither a loss nor progress.
				}
				return err
			})
		}
		pending = nil
	}
	visitObject := func(ctx context.Context, object snapshot.Object) (bool, error) {
		progressCount.Add(1)
		isChecked, descends := selects(ctx, object)
		if isChecked {
			pending = append(pending, snapshot.Object{Type: object.Type, Ref: object.Ref})
		}
		if len(pending) == maxPendingObjectCount {
			startReads()
		}
		return descends, nil
	}
	skipNode := func(_ snapshot.Object, err error) error {
		if _, hasLostBase := errors.AsType[*snapshot.DeltaBaseError](err); hasLostBase {
			reads.Go(func() error { return err }) // The frame of the node itself would pass its check.
		}
		if !errors.Is(err, errcode.Corrupt) { // A corrupt node is in pending if it was selected.
			hasSkipped.Store(true)
		}
		return nil
	}
	traceErr := l.reader.Trace(ctx, snapshot.Object{Type: tree.Directory, Ref: root}, snapshot.TraceConfig{
		Visit: visitObject, HandleUnreadable: skipNode,
	}) // Only the end of ctx fails it.
	startReads()
	err = cmp.Or(reads.Wait(), parent.Err())
	return err == nil && traceErr == nil && !hasSkipped.Load(), err
}

// objectRange is an extent, and the objects whose frames lie in it, in order.
type objectRange struct {
	extent  pack.Extent
	objects []snapshot.Object
}

func groupIntoRanges(objects []snapshot.Object) []*objectRange {
	slices.SortFunc(objects, func(a, b snapshot.Object) int {
		return cmp.Compare(a.Ref.Locator.Offset, b.Ref.Locator.Offset)
	})
	var ranges []*objectRange
	lastRanges := map[pack.ID]*objectRange{}
	for _, object := range objects {
		frame := object.Ref.Locator.Extent
		last := lastRanges[frame.Pack]
		if last == nil || frame.Offset > last.extent.End()+maxRangeGapBytes ||
			frame.End() > max(last.extent.End(), last.extent.Offset+maxRangeBytes) {
			last = &objectRange{extent: frame}
			lastRanges[frame.Pack] = last
			ranges = append(ranges, last)
		}
		last.extent.Length = max(last.extent.Length, frame.End()-last.extent.Offset)
		last.objects = append(last.objects, object)
	}
	return ranges
}

// hasSharedResults reports whether reads that began after since have found all of objects intact.
func (l *LossChecker) hasSharedResults(objects []snapshot.Object, since time.Time) bool {
	return !slices.ContainsFunc(objects, func(object snapshot.Object) bool {
		readAt, isKnown := l.sharedResults.Get(object.Ref.Locator)
		return !isKnown || !readAt.After(since)
	})
}

// checkRange is part of a check that began at startedAt.
func (l *LossChecker) checkRange(ctx context.Context, checked *objectRange, isShared bool, startedAt time.Time) error {
	byteCount := min(int64(checked.extent.Length), maxLossCheckBytes)
	if err := l.runningBytes.Acquire(ctx, byteCount); err != nil {
		return err
	}
	defer l.runningBytes.Release(byteCount)
	// This follows the wait, in which another mount's check may have read the range.
	if isShared && l.hasSharedResults(checked.objects, startedAt) {
		return nil
	}
	if byteCount > maxUrgentRangeBytes {
		ctx = store.WithClass(ctx, store.ClassLargeUpload)
	}
	readAt := time.Now()
	data, err := l.stored.Fetch(ctx, checked.extent)
	if errcode.Classify(err) == errcode.NotFound {
		return errcode.Corrupt.Errorf("pack %s is missing from the store", checked.extent.Pack)
	} else if err != nil {
		return err
	}
	reader := snapshot.NewReader(rangeSource{l.stored, checked.extent.Offset, data},
		snapshot.ReaderConfig{NodeCacheBytes: 1, FrameCacheBytes: maxRangeBytes})
	for _, object := range checked.objects {
		if object.Ref.IsNode(object.Type) {
			err = reader.CheckNode(ctx, object.Ref, object.Type)
		} else {
			_, err = reader.ReadBlob(ctx, object.Ref)
		}
		if errors.Is(err, errcode.Corrupt) {
			return errcode.Corrupt.Errorf("the store has no good copy of object %s in %s",
				object.Ref.Digest, object.Ref.Locator.Extent)
		} else if err != nil {
			return err
		}
		if isShared {
			l.sharedResults.Add(object.Ref.Locator, readAt)
		}
	}
	return nil
}

// rangeSource is a pack.Source of data, which was read from stored at offset. A reread asks stored for another copy.
type rangeSource struct {
	stored cache.Upstream
	offset uint32
	data   []byte
}

func (s rangeSource) Read(_ context.Context, extent pack.Extent) ([]byte, error) {
	if int(extent.End()-s.offset) > len(s.data) {
		return nil, errcode.Corrupt.Errorf("%s passes the end of the pack", extent)
	}
	return s.data[extent.Offset-s.offset : extent.End()-s.offset], nil
}

func (s rangeSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := s.stored.Refetch(ctx, extent)
	if err != nil {
		return nil, err
	}
	return rangeSource{s.stored, extent.Offset, data}.Read(ctx, extent)
}

func (rangeSource) Prefetch(...pack.Extent) {}
