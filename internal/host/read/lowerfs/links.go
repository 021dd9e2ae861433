package lowerfs

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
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
		applyLinkCounts(counts, key)
	}
	return err
}

// setCachedLinkCount is setLinkCount without any read. It reports whether the count is known.
func (f *Filesystem) setCachedLinkCount(parent inode.ID, key *inode.Key) bool {
	ordinary := *key
	ordinary.LinkCount = 0
	if _, isKnown := f.inodes.Find(&ordinary); isKnown {
		*key = ordinary
		return true
	}
	if id, isKnown := f.inodes.Find(key); isKnown {
		if known, _, isKnown := f.inodes.Get(id); isKnown {
			key.LinkCount = known.LinkCount
			return true
		}
	}
	root, _ := f.inodes.FindRoot(parent)
	counts := f.reader.PeekLinkCounts(root)
	if counts != nil {
		applyLinkCounts(counts, key)
	}
	return counts != nil
}

// applyLinkCounts makes a hard link with one name an ordinary file. Overlayfs does not index it, so its handle is stale
// after a restart, and must stay so: a lookup by any fork would revive a hard link's id, and split the file's names.
func applyLinkCounts(counts *snapshot.LinkCounts, key *inode.Key) {
	if correctLinkCount(counts, key); key.LinkCount == 1 {
		key.LinkCount = 0
	}
}

func correctLinkCount(counts *snapshot.LinkCounts, key *inode.Key) {
	key.LinkCount = counts.GetCount(tree.FileID(key.Path), key.LinkCount)
}

// mayBeSingleNameLink reports whether id, which the inode table does not have, can be a hard link that has only one
// name in an attached snapshot. Earlier releases gave such a file that id, which a layer can have recorded with no
// entry in its index, so LoadLinks never gets it.
//
// The result is true for any id while the links of a snapshot cannot be counted. That separates no names: the table has
// every id of a mounted overlay's index, from LoadLinks or from the lookup before the copy-up.
func (f *Filesystem) mayBeSingleNameLink(ctx context.Context, id inode.ID) bool {
	// An outage of the store must not delay a snapshot whose counts are cached.
	withoutFetching, cancel := context.WithCancel(ctx)
	cancel()
	attachments := f.attachments.listWithLinks()
	return slices.ContainsFunc(attachments, func(attached *attachment) bool {
		return f.loadSingleNameLinks(withoutFetching, attached)[id]
	}) || slices.ContainsFunc(attachments, func(attached *attachment) bool {
		ids := f.loadSingleNameLinks(ctx, attached)
		return ids == nil || ids[id]
	})
}

// loadSingleNameLinks returns attached.singleNameLinks, or nil if its hard links cannot be counted.
func (f *Filesystem) loadSingleNameLinks(ctx context.Context, attached *attachment) map[inode.ID]bool {
	if ids := attached.singleNameLinks.Load(); ids != nil {
		return *ids
	}
	counts, err := f.reader.WithRetryTimeout(0).CountLinks(ctx, attached.root.Ref)
	if err != nil {
		return nil
	}
	ids := map[inode.ID]bool{}
	for _, fileID := range counts.ListSingleNameFiles() {
		key := inode.Key{Snapshot: attached.key.Snapshot, Path: inode.PathHash(fileID)}
		ids[key.ComputeLinkID()] = true
	}
	attached.singleNameLinks.Store(&ids)
	return ids
}
