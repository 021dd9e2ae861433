package prefetch

import (
	"context"
	"math"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	// Once a host's jobs have read 1/widenFactor of a snapshot, in whatever order, the rest is fetched.
	widenFactor = 8
	// Below minWidenReadBytes that is one job's ordinary working set. Above maxWidenBytes it would evict too much.
	minWidenReadBytes = 2 << 20
	maxWidenBytes     = 128 << 20
	// Jobs that have read heavyPackageCount packages each have waited for as many round trips. At 25 ms that is as long
	// as maxWidenBytes take at 1 Gbit/s.
	heavyPackageCount = 40
)

// isTooLargeToWiden needs no walk. A snapshot for which it reports false may be too large all the same.
func (p *Prefetcher) isTooLargeToWiden(root *tree.Entry) bool {
	return root.Layout != nil && minBytesPerTreeByte*pack.SumLengths(root.Layout.Trees) > p.widenLimitBytes
}

// widen fetches a whole snapshot if jobs have read enough of it. A snapshot's size is not stored, so widen walks its
// large directories until the budget is spent, and repeats that after each growth of the budget by a quarter.
// It needs p.mutex.
func (p *Prefetcher) widen(root *tree.Entry, jobs *snapshotState) {
	if p.isTooLargeToWiden(root) {
		return
	}
	budget := min(widenFactor*jobs.readBytes, p.widenLimitBytes)
	if jobs.packageCount >= heavyPackageCount*max(jobs.mountCount, 1) && jobs.widenAtBytes != math.MaxInt64 {
		budget = p.widenLimitBytes
	} else if jobs.readBytes < max(jobs.widenAtBytes, minWidenReadBytes) {
		return
	}
	jobs.widenAtBytes = jobs.readBytes + jobs.readBytes/4
	if budget == p.widenLimitBytes {
		jobs.widenAtBytes = math.MaxInt64
	}
	p.submit(func(ctx context.Context) {
		if !p.prefetchSubtree(ctx, root.Ref, budget, true) {
			return
		}
		p.mutex.Lock()
		defer p.mutex.Unlock()
		jobs.widenAtBytes = math.MaxInt64
	})
}

// prefetchSubtree fetches all of a large directory if that fits byteBudget, and otherwise nothing. It reports which.
func (p *Prefetcher) prefetchSubtree(
	ctx context.Context, directory tree.Ref, byteBudget int64, includesData bool,
) bool {
	extents, isComplete := p.listSubtree(ctx, directory, byteBudget, includesData)
	if isComplete {
		p.reader.Prefetch(extents...)
	}
	return isComplete
}

// listSubtree returns the extents of all of a large directory, unless they exceed byteBudget.
func (p *Prefetcher) listSubtree(
	ctx context.Context, directory tree.Ref, byteBudget int64, includesData bool,
) (extents []pack.Extent, isComplete bool) {
	w := &walker{reader: p.reader, remainingBytes: byteBudget, includesData: includesData, isRecursive: true}
	w.send = func(found ...pack.Extent) { extents = append(extents, found...) }
	w.walkDirectory(ctx, directory)
	w.flush()
	if w.remainingBytes <= 0 {
		return nil, false
	}
	return pack.Coalesce(extents, 0), true
}
