// Package prefetch predicts what jobs will read from what they have just read. From one set of evidence it decides both
// what the host fetches and what the lower filesystem puts into the kernel's caches.
//
// A directory is small if its layout is complete, and large otherwise. The aim is one round trip to the store for each
// package that a job reads, whatever the package's size.
package prefetch

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	trackedSnapshotCount  = 256
	trackedDirectoryCount = 32768
	trackedJobCount       = 1024
	trackedStripeCount    = 1024
	queueLength           = 256
	workerCount           = 16
	taskTimeout           = 5 * time.Second
)

// Prefetcher implements lowerfs.Observer. Everything that it does is a hint,
// so it ignores errors and drops work under load.
//
// mutex guards the LRU caches and the states in them.
type Prefetcher struct {
	reader *snapshot.Reader
	warm   func(...pack.Extent)
	tasks  chan func(context.Context)
	// widenLimitBytes is the largest snapshot that is fetched whole.
	widenLimitBytes int64

	mutex       sync.Mutex
	snapshots   *simplelru.LRU[tree.Ref, *snapshotState]
	directories *simplelru.LRU[tree.Ref, *directoryState]
	// readOrders has the lowerfs.Access.Tag of each job as its key.
	readOrders *simplelru.LRU[uint32, *readOrder]
	// warmedStripes are those whose owners were asked to load them.
	warmedStripes *simplelru.LRU[pack.Extent, struct{}]
}

type snapshotState struct {
	// packageCount counts the small subtrees and large directories in which jobs have read files.
	mountCount, packageCount int
	// unreadCount is the number of small subtrees entered since the last read of a file.
	unreadCount int
	crawl       crawl
	listings    listingHistory
	// readBytes is the stored size of the small subtrees that jobs have read. At widenAtBytes, widening is tried again.
	readBytes, widenAtBytes int64
	// sampleParts is random parts of the snapshot. The owners have been asked to load the first sentPartCount.
	sampleParts   []pack.Extent
	sentPartCount int
}

// missHistory is the recent misses of the kernel's caches in one directory.
type missHistory struct {
	startedAt time.Time
	// readCount and lookupCount count the files directly in the directory.
	readCount, lookupCount int
	// lastRead is the latest of those reads. runLength is how many reads in a row were stored next to the one before.
	lastRead   tree.Ref
	runLength  int
	lastReader *readOrder
	// isPopulated means that a read in the directory has selected a population.
	isPopulated bool
	// hasDenseReads means that those reads predict the rest of the files.
	hasDenseReads bool
	// listingNumber is the listingHistory's count after the directory's listing.
	listingNumber int
	// isDense means that the directory, or one close below it, has dense reads.
	isDense bool
	// wasListed means that a job has listed the directory, and hasEarnedCredit that it has then read it.
	wasListed, hasEarnedCredit bool
}

type directoryState struct {
	missHistory
	isEntered bool
	// enteredUpperCount counts the upper subdirectories that jobs have entered. hasFetchedUpper covers those below too.
	enteredUpperCount int
	hasFetchedUpper   bool
	// hasFetchedFiles covers the whole subtree of a small directory, and the files directly in a large one.
	hasFetchedFiles bool
	// lastReadAt is the time of the last read of any file below the directory.
	lastReadAt time.Time
	// window is how many bytes were read ahead when a job reached the directory from the one before it.
	window int64
	// isCrawled means that the directory is large and was listed. A crawl can outlast its missHistory.
	isCrawled bool
	// A crawl has fetched the nodes, or the nodes and data, below the directory.
	hasCrawledTrees, hasCrawledData bool
	treeCrawl, dataCrawl            crawlProgress
}

// New returns a Prefetcher that hints to reader's source, whose cache holds cacheBytes.
// warm asks other hosts to cache extents, and must not block. Call Run.
func New(reader *snapshot.Reader, cacheBytes int64, warm func(...pack.Extent)) *Prefetcher {
	p := &Prefetcher{
		reader: reader.WithRetryTimeout(0),
		warm:   warm,
		tasks:  make(chan func(context.Context), queueLength),
	}
	p.widenLimitBytes = min(maxWidenBytes, cacheBytes/2)
	// NewLRU fails only if its size is not positive.
	p.snapshots, _ = simplelru.NewLRU[tree.Ref, *snapshotState](trackedSnapshotCount, nil)
	p.directories, _ = simplelru.NewLRU[tree.Ref, *directoryState](trackedDirectoryCount, nil)
	p.readOrders, _ = simplelru.NewLRU[uint32, *readOrder](trackedJobCount, nil)
	p.warmedStripes, _ = simplelru.NewLRU[pack.Extent, struct{}](trackedStripeCount, nil)
	return p
}

// Run does the work that needs to read nodes, until ctx ends.
func (p *Prefetcher) Run(ctx context.Context) {
	var group sync.WaitGroup
	for range workerCount {
		group.Go(func() {
			for {
				select {
				case task := <-p.tasks:
					taskCtx, cancel := context.WithTimeout(ctx, taskTimeout)
					task(taskCtx)
					cancel()
				case <-ctx.Done():
					return
				}
			}
		})
	}
	group.Wait()
}

func (p *Prefetcher) submit(task func(context.Context)) {
	select {
	case p.tasks <- task:
	default:
	}
}

// getState needs the Prefetcher's mutex.
func getState[K comparable, V any](states *simplelru.LRU[K, *V], key K) *V {
	state, isTracked := states.Get(key)
	if !isTracked {
		state = new(V)
		states.Add(key, state)
	}
	return state
}

// getSnapshotState returns the state of the snapshot that holds directory. It needs p.mutex.
func (p *Prefetcher) getSnapshotState(directory *lowerfs.Directory) *snapshotState {
	return getState(p.snapshots, directory.GetRoot().Entry.Ref)
}

// getDirectoryState also resets a missHistory that has expired. It needs p.mutex.
func (p *Prefetcher) getDirectoryState(directory *lowerfs.Directory) *directoryState {
	state := getState(p.directories, directory.Entry.Ref)
	if now := time.Now(); now.Sub(state.startedAt) > lowerfs.PopulateMemory {
		state.missHistory = missHistory{startedAt: now}
	}
	return state
}
