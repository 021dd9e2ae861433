package profile

import (
	"context"
	"iter"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	loadTimeout = time.Minute
	// fetchTaskCount directories are resolved at once. Each may wait for a peer or the store.
	fetchTaskCount = 32
	// A job's accesses are made by jobTaskCount tasks, in batches of whole directories with batchLength accesses.
	jobTaskCount = 3
	batchLength  = 16
	// maxClaimBytes bounds the file bytes of one call of the lower filesystem, which takes about 5 ms for them.
	maxClaimBytes = 1 << 20
)

// loader fetches what a list of accesses needs, all at once, and makes them in the lower filesystem. It takes the
// directories in the order of their first use, and all accesses of a directory together, which is cheapest.
type loader struct {
	*Service
	root tree.Entry
	// owner is nil if the loader only fetches.
	owner  *inode.Owner
	reason string
	// budget is the number of file bytes that may still be loaded.
	budget      *atomic.Int64
	directories map[string]*directory
	// ordered has the directories in the order of their first use, parents first.
	ordered []*directory
	// isLastListing reports whether the job's latest uncached listing has path. It is nil unless the job is expected to
	// make the accesses in their order.
	isLastListing func(path string) bool
	// isUrgent is set for a background load, and reports whether a caller waits for it.
	isUrgent func() bool
	// preloadTime is the sum of the times in the lower filesystem, in nanoseconds.
	preloadTime atomic.Int64
	hasFailed   atomic.Bool
}

func (s *Service) newLoader(root tree.Entry, owner *inode.Owner, reason string, budget *atomic.Int64) *loader {
	return &loader{
		Service: s, root: root, owner: owner, reason: reason, budget: budget, directories: map[string]*directory{},
	}
}

// isBackground reports whether no job waits for the load.
func (l *loader) isBackground() bool { return l.reason == reasonHot }

// isShared reports whether all hosts make the load at about the same time.
func (l *loader) isShared() bool { return l.reason == reasonHot || l.reason == reasonMatched }

// load skips every access that fails, or that does not apply to the snapshot. It reports false if a repetition
// may load more. Call it once.
func (l *loader) load(ctx context.Context, accesses []access) (isComplete bool) {
	for _, next := range accesses {
		path, _ := next.splitPath()
		parent := l.addDirectory(path)
		parent.accesses = append(parent.accesses, next)
	}
	if !l.isBackground() {
		l.config.JobLoads.add(l)
		defer l.config.JobLoads.remove(l)
	}
	var fetches sync.WaitGroup
	fetches.Go(func() {
		// The rest has no timeout, because the pacer can stretch it over minutes.
		fetchCtx, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		runInOrder(l.ordered, fetchTaskCount, func(next *directory) { l.fetchDirectory(fetchCtx, next) })
		if fetchCtx.Err() != nil {
			l.hasFailed.Store(true)
		}
	})
	if l.owner != nil {
		l.preloadAll(ctx)
	}
	fetches.Wait()
	return !l.hasFailed.Load() && ctx.Err() == nil
}

// runInOrder calls visit for each item on taskCount goroutines, and starts the calls in the order of items.
func runInOrder[T any](items []T, taskCount int, visit func(T)) {
	var tasks sync.WaitGroup
	var startedCount atomic.Int64
	for range min(taskCount, len(items)) {
		tasks.Go(func() {
			for count := startedCount.Add(1); count <= int64(len(items)); count = startedCount.Add(1) {
				visit(items[count-1])
			}
		})
	}
	tasks.Wait()
}

// splitPath returns the directory whose node the access needs, and the name in it, if the access has one.
func (a access) splitPath() (directoryPath, name string) {
	if a.isOfDirectory() {
		return a.path, ""
	}
	path, _ := a.splitPart()
	return splitLastName(path)
}

func splitLastName(path string) (parentPath, name string) {
	separator := strings.LastIndexByte(path, '/')
	return path[:max(separator, 0)], path[separator+1:]
}

func (l *loader) addDirectory(path string) *directory {
	added := l.directories[path]
	if added == nil {
		added = &directory{path: path, resolved: make(chan struct{}), fetched: make(chan struct{})}
		if path != "" {
			parentPath, _ := splitLastName(path)
			added.parent = l.addDirectory(parentPath)
			added.parent.subdirectoryPaths = append(added.parent.subdirectoryPaths, path)
		}
		l.directories[path] = added
		l.ordered = append(l.ordered, added)
	}
	return added
}

func (l *loader) preloadAll(ctx context.Context) {
	snapshotPath, err := l.config.Lower.Attach(l.root, l.owner.UID, l.owner.GID)
	if err != nil {
		l.hasFailed.Store(true)
		return
	}
	defer l.config.Lower.Detach(snapshotPath) //nolint:errcheck // A failure leaves only cached dentries.
	taskCount := jobTaskCount
	if l.isBackground() {
		taskCount = 1
	}
	runInOrder(l.listBatches(), taskCount, func(batch []*directory) { l.preloadBatch(ctx, snapshotPath, batch) })
}

func (l *loader) listBatches() (batches [][]*directory) {
	accessCount := batchLength
	for _, next := range l.ordered {
		if len(next.accesses) == 0 && !next.hasSeveralSubdirectories() {
			continue
		}
		if accessCount >= batchLength {
			batches = append(batches, nil)
			accessCount = 0
		}
		batches[len(batches)-1] = append(batches[len(batches)-1], next)
		accessCount += len(next.accesses)
	}
	return batches
}

// preloadBatch waits for the data of batch first, so that no thread waits for the network inside the kernel.
func (l *loader) preloadBatch(ctx context.Context, snapshotPath string, batch []*directory) {
	var remaining []preparedAccess
	for _, next := range batch {
		<-next.fetched
		for _, prepared := range next.prepared {
			remaining = append(remaining, preparedAccess{prepared, next.entry})
		}
	}
	preload := func() {
		var ready []lowerfs.PathAccess
		ready, remaining = l.claimAccesses(remaining)
		if len(ready) > 0 {
			start := time.Now()
			l.config.Lower.Preload(snapshotPath, l.yieldUntilOvertaken(ready))
			l.preloadTime.Add(int64(time.Since(start)))
		}
	}
	for len(remaining) > 0 && ctx.Err() == nil {
		if l.isBackground() {
			l.pacer.runBatch(ctx, l.isUrgent, preload)
			continue
		}
		l.preloadSlots <- struct{}{}
		preload()
		<-l.preloadSlots
	}
}

type preparedAccess struct {
	lowerfs.PathAccess
	directory *tree.Entry
}

// claimAccesses takes accesses up to maxClaimBytes, and returns those that no other loader or job has recently made.
func (l *loader) claimAccesses(accesses []preparedAccess) (ready []lowerfs.PathAccess, remaining []preparedAccess) {
	for byteCount := int64(0); len(accesses) > 0 && byteCount < maxClaimBytes; accesses = accesses[1:] {
		next := accesses[0]
		claimed := access{next.Kind, next.Path}
		if next.Offset > 0 {
			claimed = newReadAccess(next.Path, uint64(next.Offset))
		}
		if l.loaded.add(newLoadKey(claimed, next.directory, *l.owner)) {
			ready = append(ready, next.PathAccess)
			byteCount += next.Length
		}
	}
	return ready, accesses
}

// yieldUntilOvertaken ends batch after a listing that the job has requested too. The job makes the next accesses
// itself, and the kernel does not merge concurrent listings of one directory, so the task would only repeat them.
func (l *loader) yieldUntilOvertaken(batch []lowerfs.PathAccess) iter.Seq[lowerfs.PathAccess] {
	loadedAccesses := l.metrics.loadedAccesses.WithLabelValues(l.reason)
	loadedBytes := l.metrics.loadedBytes.WithLabelValues(l.reason)
	return func(yield func(lowerfs.PathAccess) bool) {
		for _, next := range batch {
			if !yield(next) {
				return
			}
			loadedAccesses.Inc()
			loadedBytes.Add(float64(next.Length))
			if next.Kind == lowerfs.AccessList && l.isLastListing != nil && l.isLastListing(next.Path) {
				return
			}
		}
	}
}
