package lowerfs

import (
	"context"

	"github.com/nuvola-labs/tine/internal/lowerfs/inode"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

// Overlayfs counts down from a hard link's st_nlink as names are removed, and deletes the modified copy at 0. So the
// kernel must get the number of names that the snapshot really has, which the stored count need not be.

// maxQueuedRootCount bounds the attached snapshots that wait for countAttachedLinks. Others are counted on first use.
const maxQueuedRootCount = 1024

// countAttachedLinks counts the hard links of each new attachment until ctx ends, so that a later outage of the store
// stops neither their lookups nor their checkpoints.
func (f *Filesystem) countAttachedLinks(ctx context.Context) {
	reader := f.reader.WithRetryTimeout(0)
	for {
		select {
		case root := <-f.uncountedRoots:
			_, _ = reader.CountLinks(ctx, root) // A lookup repeats it, and reports the error.
		case <-ctx.Done():
			return
		}
	}
}

func (f *Filesystem) queueLinkCounting(root tree.Entry) {
	if !root.HasLinks() {
		return
	}
	select {
	case f.uncountedRoots <- root.Ref:
	default:
	}
}

// setLinkCount corrects the LinkCount of key, a hard link in the directory parent. It may wait for the store.
func (f *Filesystem) setLinkCount(ctx context.Context, parent inode.ID, key *inode.Key) error {
	if f.setCachedLinkCount(parent, key) {
		return nil
	}
	root, isFound := f.inodes.FindRoot(parent)
	if !isFound {
		return errUnknownInode
	}
	countLinks := func(ctx context.Context) (*snapshot.LinkCounts, error) { return f.reader.CountLinks(ctx, root) }
	counts, err := runRead(ctx, &f.failedReads, uint64(parent), countLinks)
	if err == nil {
		correctLinkCount(counts, key)
	}
	return err
}

// setCachedLinkCount is setLinkCount without any read. It reports whether the count is known.
func (f *Filesystem) setCachedLinkCount(parent inode.ID, key *inode.Key) bool {
	if id, isKnown := f.inodes.Find(key); isKnown {
		if known, _, isKnown := f.inodes.Get(id); isKnown {
			key.LinkCount = known.LinkCount
			return true
		}
	}
	root, _ := f.inodes.FindRoot(parent)
	counts := f.reader.PeekLinkCounts(root)
	if counts != nil {
		correctLinkCount(counts, key)
	}
	return counts != nil
}

func correctLinkCount(counts *snapshot.LinkCounts, key *inode.Key) {
	key.LinkCount = counts.GetCount(tree.FileID(key.Path), key.LinkCount)
}
