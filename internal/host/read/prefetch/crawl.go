package prefetch

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

const (
	// crawlListingCount listings of large directories, each within crawlPause of the last, are a crawl.
	crawlListingCount = 4
	crawlPause        = 2 * time.Second
	// A crawl fetches the largest subtree around a listed directory that is within
	// crawlBytesPerListing for each listing so far.
	crawlBytesPerListing = 128 << 10
	crawlWindowBytes     = 16 << 20
	// It also fetches that subtree's siblings, on each side up to half of that amount.
	siblingShareDivisor = 2
	// A crawl that reads no files fetches only nodes, within 1/metadataDivisor of those amounts. For each listing
	// that is about what its misses in the small subdirectories would fetch, in blocks.
	metadataDivisor = 2
)

// crawl is the listings of a snapshot's large directories with no pause of crawlPause between them.
type crawl struct {
	// readCount is the part of listingCount whose files the jobs were expected to read.
	listingCount, readCount int
	lastListingAt           time.Time
	// scope is the path of the smallest directory that holds all of the listed ones.
	scope string
}

func (c *crawl) isActive() bool {
	return c.listingCount >= crawlListingCount && time.Since(c.lastListingAt) < crawlPause
}

func (c *crawl) addListing(directoryPath string, includesData bool) {
	if time.Since(c.lastListingAt) > crawlPause {
		*c = crawl{scope: directoryPath}
	}
	c.scope = extendScope(c.scope, directoryPath)
	c.lastListingAt = time.Now()
	c.listingCount++
	if includesData {
		c.readCount++
	}
}

// getBudget gives a build that lists a thousand directories, and then reads a few, the data for those few only.
func (c *crawl) getBudget(includesData bool) int64 {
	if includesData {
		return min(int64(min(c.listingCount, 2*(crawlListingCount+c.readCount)))*crawlBytesPerListing, crawlWindowBytes)
	}
	return min(int64(c.listingCount)*crawlBytesPerListing, crawlWindowBytes) / metadataDivisor
}

// findTop returns the highest ancestor of directory, the latest listed, below which its crawl fetches. For data that is
// where the job began to descend. But make lists scattered directories before their parents, so nodes are fetched in
// the whole scope. It needs p.mutex.
func (p *Prefetcher) findTop(directory *lowerfs.Directory, scope string, includesData bool) *lowerfs.Directory {
	top := directory
	for topPath := directory.GetPath(); top.Parent != nil; topPath = getParentPath(topPath) {
		isBelowScope := len(topPath) > len(scope) && !includesData
		if !isBelowScope && !p.getDirectoryState(top.Parent).isCrawled {
			break
		}
		top = top.Parent
	}
	return top
}

// observeListing fetches what is below and around a large directory once its snapshot is being crawled.
// It needs p.mutex.
func (p *Prefetcher) observeListing(directory *lowerfs.Directory, jobs *snapshotState, state *directoryState) {
	state.isCrawled = true
	includesData := jobs.listings.isReadingAll(directory)
	jobs.crawl.addListing(directory.GetPath(), includesData)
	if !jobs.crawl.isActive() || state.hasCrawledData || (state.hasCrawledTrees && !includesData) {
		return
	}
	state.hasCrawledTrees = true
	state.hasCrawledData = includesData
	budget := jobs.crawl.getBudget(includesData)
	top := directory
	if directory.IsRootInUse() {
		top = p.findTop(directory, jobs.crawl.scope, includesData)
	}
	p.submit(func(ctx context.Context) { p.prefetchCrawl(ctx, directory, top, budget, includesData) })
}

// crawlProgress is what crawls have fetched around one directory, either with or without data. It keeps each listing
// from walking the subtrees of all of its ancestors again.
type crawlProgress struct {
	// isComplete means that the whole subtree has been fetched.
	isComplete atomic.Bool
	// subtreeBudget and siblingBudget are the budgets of the last walks of the subtree, and of its siblings.
	subtreeBudget, siblingBudget atomic.Int64
}

func (p *Prefetcher) getCrawlProgress(directory *lowerfs.Directory, includesData bool) *crawlProgress {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := getState(p.directories, directory.Entry.Ref)
	if includesData {
		return &state.dataCrawl
	}
	return &state.treeCrawl
}

// raiseBudget reports whether budget is enough above the last one to repeat a walk, and then records it.
func raiseBudget(last *atomic.Int64, budget int64) bool {
	previous := last.Load()
	return budget >= previous+previous/2 && last.CompareAndSwap(previous, budget)
}

// prefetchCrawl fetches the largest subtree between directory and its ancestor top that fits budget, and its siblings.
func (p *Prefetcher) prefetchCrawl(
	ctx context.Context, directory, top *lowerfs.Directory, budget int64, includesData bool,
) {
	var widest *lowerfs.Directory
	for reached := directory; reached != top.Parent; reached = reached.Parent {
		if p.getCrawlProgress(reached, includesData).isComplete.Load() {
			widest = reached
		}
	}
	next := directory
	if widest == nil {
		w := &walker{reader: p.reader, remainingBytes: crawlWindowBytes, includesData: includesData}
		w.walkDirectory(ctx, directory.Entry.Ref)
		w.flush()
	} else {
		next = widest.Parent
	}
	for ; next != top.Parent; next = next.Parent {
		progress := p.getCrawlProgress(next, includesData)
		if !raiseBudget(&progress.subtreeBudget, budget) ||
			!p.prefetchSubtree(ctx, next.Entry.Ref, budget, includesData) {
			break
		}
		progress.isComplete.Store(true)
		widest = next
	}
	if widest != nil && widest != top && raiseBudget(&p.getCrawlProgress(widest, includesData).siblingBudget, budget) {
		p.prefetchSiblings(ctx, widest, budget/siblingShareDivisor, includesData)
	}
}

// prefetchSiblings fetches up to byteBudget on each side of directory, nearest first. find and tar take a listing from
// its start, and the threads of rg from both of its ends.
func (p *Prefetcher) prefetchSiblings(
	ctx context.Context, directory *lowerfs.Directory, byteBudget int64, includesData bool,
) {
	// Both are empty after an error.
	before, after, _ := p.reader.ReadSiblings(ctx, directory.Parent.Entry.Ref, directory.Entry.Name)
	before = slices.Clone(before)
	slices.Reverse(before)
	for _, siblings := range [][]tree.Entry{before, after} {
		w := &walker{reader: p.reader, remainingBytes: byteBudget, includesData: includesData, isRecursive: true}
		w.walkEntries(ctx, siblings)
		w.flush()
	}
}
