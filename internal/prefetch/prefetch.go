// Package prefetch predicts what jobs will read from what they have just read. See journal/prefetch.md.
package prefetch

import (
	"context"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/lowerfs"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	// maxLookupDataBytes is the most file data that entering a directory fetches, before any file in it is read.
	maxLookupDataBytes = 128 << 10
	// maxLookupTreeBytes is the same bound for the nodes below a large directory.
	maxLookupTreeBytes = 128 << 10
	// maxUnreadCount is how many subtrees may be entered with no read before a snapshot's jobs count as reading no data.
	maxUnreadCount = 16
	// crawlListingCount listings of large directories within crawlWindow are a crawl.
	crawlListingCount = 4
	crawlWindow       = 2 * time.Second
	// maxExpansionBytes bounds what one directory's expansion fetches.
	maxExpansionBytes = 16 << 20

	trackedSnapshotCount  = 256
	trackedDirectoryCount = 16384
	queueLength           = 256
	workerCount           = 8
	nodeReadTimeout       = 5 * time.Second
)

// Prefetcher implements lowerfs.Observer.
type Prefetcher struct {
	reader *snapshot.Reader
	tasks  chan func(context.Context)

	mutex       sync.Mutex
	snapshots   *simplelru.LRU[tree.Ref, *snapshotState]
	directories *simplelru.LRU[tree.Ref, *directoryState]
}

type snapshotState struct {
	// unreadCount is the number of small subtrees entered since the last read of a file.
	unreadCount int
	// listingCount is the number of large directories listed with no pause of crawlWindow.
	listingCount  int
	lastListingAt time.Time
}

type directoryState struct {
	isEntered, isRead bool
	// The Prefetcher has fetched the nodes, or the nodes and data, of the directory's children.
	hasExpandedTrees, hasExpandedData bool
}

// New returns a Prefetcher that hints to reader's source. Call Run.
func New(reader *snapshot.Reader) *Prefetcher {
	p := &Prefetcher{reader: reader.WithRetryTimeout(0), tasks: make(chan func(context.Context), queueLength)}
	// NewLRU fails only if its size is not positive.
	p.snapshots, _ = simplelru.NewLRU[tree.Ref, *snapshotState](trackedSnapshotCount, nil)
	p.directories, _ = simplelru.NewLRU[tree.Ref, *directoryState](trackedDirectoryCount, nil)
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
					taskCtx, cancel := context.WithTimeout(ctx, nodeReadTimeout)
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

func getState[V any](states *simplelru.LRU[tree.Ref, *V], directory *lowerfs.Directory) *V {
	state, isTracked := states.Get(directory.Entry.Ref)
	if !isTracked {
		state = new(V)
		states.Add(directory.Entry.Ref, state)
	}
	return state
}

// ObserveDirectory fetches a small subtree whole, in the round trip that its own node needs anyway.
func (p *Prefetcher) ObserveDirectory(directory *lowerfs.Directory, isListing bool) {
	layout := directory.Entry.Layout
	if layout == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	job, state := getState(p.snapshots, directory.GetRoot()), getState(p.directories, directory)
	if !state.isEntered {
		state.isEntered = true
		p.enter(directory, job)
	}
	if isListing && !layout.Complete {
		if time.Since(job.lastListingAt) > crawlWindow {
			job.listingCount = 0
		}
		job.listingCount++
		if job.lastListingAt = time.Now(); job.listingCount >= crawlListingCount {
			p.expand(directory, state, job.unreadCount <= maxUnreadCount)
		}
	}
}

func (p *Prefetcher) enter(directory *lowerfs.Directory, job *snapshotState) {
	layout := directory.Entry.Layout
	var extents []pack.Extent
	if layout.Complete || pack.SumLengths(layout.Trees) <= maxLookupTreeBytes {
		extents = append(extents, layout.Trees...)
	}
	if layout.Complete && pack.SumLengths(layout.Data) <= maxLookupDataBytes {
		if job.unreadCount++; job.unreadCount <= maxUnreadCount {
			extents = append(extents, layout.Data...)
		}
	}
	p.reader.Prefetch(extents...)
}

// ObserveRead fetches the rest of the files in the directory, and its subtree if that is small.
func (p *Prefetcher) ObserveRead(directory *lowerfs.Directory, _ tree.Ref) {
	if directory == nil || directory.Entry.Layout == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	getState(p.snapshots, directory.GetRoot()).unreadCount = 0
	state := getState(p.directories, directory)
	if state.isRead {
		return
	}
	state.isRead = true
	if layout := directory.Entry.Layout; layout.Complete {
		p.reader.Prefetch(layout.Data...)
		return
	}
	p.submit(func(ctx context.Context) {
		if entries, err := p.reader.ReadEntries(ctx, directory.Entry.Ref, 0); err == nil {
			p.reader.Prefetch(limitExtents(snapshot.ListFileExtents(entries), maxExpansionBytes/16)...)
		}
	})
}

// expand fetches what the children of a large directory will need. It needs p.mutex.
func (p *Prefetcher) expand(directory *lowerfs.Directory, state *directoryState, includesData bool) {
	if state.hasExpandedData || (state.hasExpandedTrees && !includesData) {
		return
	}
	state.hasExpandedTrees, state.hasExpandedData = true, includesData
	p.submit(func(ctx context.Context) {
		var trees, data []pack.Extent
		for entry, err := range p.reader.ListEntries(ctx, directory.Entry.Ref) {
			if err != nil || len(trees)+len(data) > maxExpansionBytes/(4<<10) {
				break
			}
			if entry.Layout != nil {
				trees, data = append(trees, entry.Layout.Trees...), append(data, entry.Layout.Data...)
			} else if entry.Ref.Locator.IsStored() {
				data = append(data, entry.Ref.Locator.Extent)
			}
		}
		extents := pack.Coalesce(trees, 0)
		if includesData {
			extents = append(extents, pack.Coalesce(data, 0)...)
		}
		p.reader.Prefetch(limitExtents(extents, maxExpansionBytes)...)
	})
}

// limitExtents returns the first byteCount bytes of extents, which it may modify.
func limitExtents(extents []pack.Extent, byteCount uint32) []pack.Extent {
	for index := range extents {
		if extents[index].Length >= byteCount {
			extents[index].Length = byteCount
			return extents[:index+1]
		}
		byteCount -= extents[index].Length
	}
	return extents
}
