package snapshot

import (
	"cmp"
	"context"
	"sync/atomic"
	"unsafe"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const (
	packListCacheBytes = 16 << 20
	// minCachedNodeCount is the number of nodes that a subtree must have cost for its packs to be cached.
	minCachedNodeCount = 32
	// maxListPrefetchBytes bounds the large directories that an estimate fetches at once.
	maxListPrefetchBytes = 128 << 20
)

// PackLister lists the packs that hold a snapshot. It caches the lists of subtrees, so the next snapshot of a
// workspace costs about its changed directories. It reads one node at a time, and is safe for concurrent use.
type PackLister struct {
	reader     *Reader
	isEstimate bool
	subtrees   *sizedCache[nodeKey, []pack.Extent]
	readCount  atomic.Uint64
}

// packEnds has the end of the last referenced byte of each pack.
type packEnds map[pack.ID]uint32

func (p packEnds) add(extents ...pack.Extent) {
	for _, extent := range extents {
		if extent.Length > 0 {
			p[extent.Pack] = max(p[extent.Pack], extent.End())
		}
	}
}

// NewPackLister returns a PackLister that reads every node, and so lists exactly the packs of a snapshot.
func NewPackLister(reader *Reader) *PackLister {
	return &PackLister{reader: reader, subtrees: newSizedCache[nodeKey, []pack.Extent](packListCacheBytes)}
}

// NewPackEstimator returns a PackLister that reads only the large directories, and takes the packs of the small ones
// from their layouts. It may miss the packs that hold only chunks of large files.
func NewPackEstimator(reader *Reader) *PackLister {
	lister := NewPackLister(reader)
	lister.isEstimate = true
	return lister
}

// ListPacks returns one extent for each pack of root, from the pack's start to the end of its last referenced byte.
// The caller must not modify the result.
func (l *PackLister) ListPacks(ctx context.Context, root tree.Entry) ([]pack.Extent, error) {
	if large := getLayout(&root).Trees; l.isEstimate && pack.SumLengths(large) <= maxListPrefetchBytes {
		l.reader.Prefetch(large...)
	}
	extents, _, err := l.listSubtree(ctx, nodeKey{root.Ref, root.Type}, 0)
	return extents, err
}

// GetReadCount returns the number of nodes that all calls of ListPacks have read.
func (l *PackLister) GetReadCount() uint64 { return l.readCount.Load() }

// listSubtree also returns how many nodes it read or found in the cache.
func (l *PackLister) listSubtree(ctx context.Context, key nodeKey, depth int) ([]pack.Extent, int, error) {
	if extents, isCached := l.subtrees.get(key); isCached {
		return extents, 1, nil
	}
	node, err := l.reader.ReadNode(ctx, key.ref, key.entryType)
	err = cmp.Or(err, ctx.Err(), checkStoredDepth(depth))
	if err != nil {
		return nil, 0, err
	}
	l.readCount.Add(1)
	ends := packEnds{}
	ends.add(key.ref.Locator.Extent)
	if node.Delta != nil {
		ends.add(node.Delta.Base.Locator.Extent)
	}
	nodeCount := 1
	addChild := func(child nodeKey, depth int) error {
		ends.add(child.ref.Locator.Extent)
		if !child.ref.IsNode(child.entryType) || !child.ref.Locator.IsStored() ||
			(l.isEstimate && child.entryType != tree.Directory) {
			return nil
		}
		extents, count, err := l.listSubtree(ctx, child, depth)
		ends.add(extents...)
		nodeCount += count
		return err
	}
	for index := range node.Children {
		if err := addChild(nodeKey{node.Children[index].Ref, key.entryType}, depth); err != nil {
			return nil, 0, err
		}
	}
	for index := range node.Entries {
		entry := &node.Entries[index]
		if layout := getLayout(entry); l.isEstimate && layout.Complete {
			ends.add(layout.Trees...)
			ends.add(layout.Data...)
		} else if err := addChild(nodeKey{entry.Ref, entry.Type}, depth+1); err != nil {
			return nil, 0, err
		}
	}
	extents := make([]pack.Extent, 0, len(ends))
	for id, end := range ends {
		extents = append(extents, pack.Extent{Pack: id, Length: end})
	}
	if nodeCount >= minCachedNodeCount {
		l.subtrees.put(key, extents, int64(len(extents))*int64(unsafe.Sizeof(pack.Extent{})))
	}
	return extents, nodeCount, nil
}
