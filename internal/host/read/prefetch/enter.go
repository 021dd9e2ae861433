package prefetch

import (
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// maxLargeTreeBytes is the most that entering a large directory fetches of the large directories below it.
	maxLargeTreeBytes = 256 << 10
	// The first mount of a snapshot on a host fetches its large directories if they take at most maxMountBytes,
	// and otherwise makes their owners load up to maxWarmBytes.
	// More would delay the first job, which enters few of them.
	maxMountBytes = 2 << 20
	maxWarmBytes  = 64 << 20
	// maxUnreadCount is how many subtrees may be entered with no read before a snapshot's jobs
	// count as reading no data.
	maxUnreadCount = 16
)

// ObserveMount starts to load a snapshot's large directories, which are on the way to every package,
// before its job runs.
func (p *Prefetcher) ObserveMount(root tree.Entry) {
	if root.Layout == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	jobs := getState(p.snapshots, root.Ref)
	jobs.mountCount++
	p.warmSample(root, jobs)
	if jobs.mountCount > 1 {
		return
	}
	size := pack.SumLengths(root.Layout.Trees)
	if size > maxLargeTreeBytes {
		for _, extent := range limitExtents(slices.Clone(root.Layout.Trees), maxWarmBytes) {
			for part := range cache.SplitExtent(extent) {
				p.warmOnce(part)
			}
		}
	}
	if size <= maxMountBytes {
		p.reader.Prefetch(root.Layout.Trees...)
	}
	p.reader.Prefetch(root.Ref.Locator.Extent)
}

// ObserveDirectory fetches a small subtree whole, in the round trip that its own node needs anyway.
func (p *Prefetcher) ObserveDirectory(directory *lowerfs.Directory, isListing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.getDirectoryState(directory)
	state.wasListed = state.wasListed || isListing
	layout := directory.Entry.Layout
	if layout == nil || directory.Parent.IsSmall() {
		return
	}
	jobs := p.getSnapshotState(directory)
	if !state.isEntered {
		state.isEntered = true
		if layout.Complete {
			jobs.unreadCount++
			defer p.warmStripes(layout.Trees)
		}
		switch {
		case layout.Complete && jobs.unreadCount <= maxUnreadCount:
			p.reader.Prefetch(slices.Concat(layout.Trees, layout.Data)...)
		case pack.SumLengths(layout.Trees) <= maxLargeTreeBytes:
			p.reader.Prefetch(layout.Trees...)
		case directory.Parent != nil && directory.IsRootInUse():
			p.observeUpperDirectory(directory)
		}
	}
	if isListing && !layout.Complete {
		p.observeListing(directory, jobs, state)
	}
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

// warmStripes makes the owners load the whole stripes around the nodes of a small subtree. Nodes are a small part of a
// snapshot, so a storm soon has all of them, and a package then costs the store one request instead of two.
func (p *Prefetcher) warmStripes(extents []pack.Extent) {
	for _, extent := range extents {
		p.warmOnce(pack.Extent{
			Pack:   extent.Pack,
			Offset: extent.Offset / cache.StripeSize * cache.StripeSize,
			Length: cache.StripeSize,
		})
	}
}

// warmOnce sends no request for a part of a stripe that it was recently called with, as it is for each next commit of
// a trunk and each package of a crawl. It needs p.mutex.
func (p *Prefetcher) warmOnce(part pack.Extent) {
	if !p.warmedStripes.Contains(part) {
		p.warmedStripes.Add(part, struct{}{})
		p.warm(part)
	}
}
