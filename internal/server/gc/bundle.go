package gc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// A bundled pack ends with its row, and its bytes with its object, whose states are these:
//
//	open --RecordBundle--> live --its last pack ends or moves--> dead --DELETE, then Collect--> unlisted
//	  \---------------------its writer has failed-----------------^
//
// spec/bundle.pml checks these rules, beside those of package catalog:
//
//  1. A deferred pack is live, so compaction carries it along and the newest backup restores whole.
//  2. Compaction writes a higher number and records it. Only that makes the source dead, so a pack is always in the
//     object that its row names.
//  3. Only a dead or unlisted object is deleted, and neither state has a way back. So a view of any age will do.
//  4. A backup may name an object whose packs have moved since. Its DELETE always has a record, even in a full store.
//  5. After a restore, the only copy of a pack may be in an object that the lost log has recorded. So nothing here runs
//     before the audit is complete, and an object that this catalog has not recorded is deleted only once each pack in
//     its index has no row, or is in an object that the store has. If the index is unreadable, that must hold for
//     every pack of the bundle that is not under its own key.
//  6. A restored catalog copies what it finds in such an object, and never adopts it, since its PUT may be in doubt.

const (
	bundlePageSize = 1024
	// A compaction waits for a view, two commits and three store requests. 2,500 checkpoints a second fill ten objects
	// a second, and each of those is compacted several times.
	baseCompactionCount     = 8
	extraCompactionCount    = 56
	extraCompactionInterval = time.Second / 128
	// maxCompactedBytes bounds the objects of concurrent compactions, whose memory is three times that.
	maxCompactedBytes = baseCompactionCount * bundle.MaxSize
	// The packs of one bundle often die within a few cycles, so a scheduled compaction waits for settlingCycleCount.
	settlingCycleCount = 3
)

// CompactionMessage is logged with the count of the objects whose packs have moved since its last occurrence.
const CompactionMessage = "compacted objects of bundles"

// objectID names one object of a bundle.
type objectID struct {
	bundle pack.BundleID
	number uint64
}

func (o objectID) getKey(clusterID string) string { return o.bundle.GetKey(clusterID, o.number) }

// listedObject is an object with its entry in a bundle's row.
type listedObject struct {
	objectID
	entry *catalogv1.BundleObject
}

// bundlePage is the state of some bundles in one view.
type bundlePage struct {
	viewIndex uint64
	now       int64
	cluster   *catalogv1.Cluster
	objects   []listedObject
	// emptyIDs have no object.
	emptyIDs []pack.BundleID
}

// isAudited reports whether the audit of the last restore or recovery, if there was one, is complete.
func (c *cycle) isAudited(ctx context.Context) (isComplete bool, err error) {
	err = c.target.readView(ctx, func(v view) error {
		cluster, err := v.newReader().GetCluster()
		isComplete = cluster.GetAuditCursor() == nil
		return err
	})
	return isComplete, err
}

// collectBundles makes one pass over the due bundles. A full scan takes every bundle with a dead pack.
func (c *cycle) collectBundles(ctx context.Context) error {
	isAudited, err := c.isAudited(ctx)
	c.collectsBundles = isAudited && !c.isDryRun // The totals of a dry run count packs, not objects.
	if err != nil || !c.collectsBundles {
		return err
	}
	if c.flushPause != nil && time.Now().After(c.flushPause.expiresAt) {
		c.endFlushPause(ctx)
	}
	for cursor := []byte{}; cursor != nil; {
		var ids []pack.BundleID
		err := c.target.readView(ctx, func(v view) (err error) {
			reader := v.newReader()
			horizon := c.getCompactionHorizon(reader.GetSteadyTime(c.config.Catalog.ReadClock()).UnixNano())
			ids, cursor, err = reader.ListDueBundles(cursor, horizon, bundlePageSize)
			return err
		})
		if err == nil {
			err = c.collectBundlePage(ctx, ids)
		}
		if err != nil {
			return err
		}
	}
	if c.awaitsSpace {
		return nil
	}
	c.endFlushPause(ctx) // No object may be due any more.
	if c.interval > 0 {
		c.fillReserve(ctx, 0)
	}
	return nil
}

func (c *cycle) getCompactionHorizon(now int64) int64 {
	if c.isFullScan {
		return math.MaxInt64
	}
	return now
}

// collectBundlePage deletes before it compacts, so that a full store gets the space for that.
func (c *cycle) collectBundlePage(ctx context.Context, ids []pack.BundleID) error {
	if len(ids) == 0 {
		return nil
	}
	for _, runStep := range []func(context.Context, *bundlePage) error{
		c.closeAbandonedNumbers, c.deleteDeadObjects, c.compactObjects, c.deleteDeadObjects, c.compactInFullStore,
		c.deleteEmptyRows,
	} {
		page, err := c.readBundlePage(ctx, ids)
		if err == nil {
			err = runStep(ctx, page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *cycle) readBundlePage(ctx context.Context, ids []pack.BundleID) (page *bundlePage, err error) {
	err = c.target.readView(ctx, func(v view) error {
		reader := v.newReader()
		page = &bundlePage{viewIndex: v.index, now: reader.GetSteadyTime(c.config.Catalog.ReadClock()).UnixNano()}
		for _, id := range ids {
			row, _ := reader.GetBundle(id) // GetCluster returns the same error.
			for _, entry := range row.GetObjects() {
				page.objects = append(page.objects, listedObject{objectID{id, entry.GetNumber()}, entry})
			}
			if row != nil && len(row.GetObjects()) == 0 && row.GetDueAt() <= page.now {
				page.emptyIDs = append(page.emptyIDs, id)
			}
		}
		page.cluster, err = reader.GetCluster()
		return err
	})
	return page, err
}

// closeAbandonedNumbers is safe for any number, but a writer whose number it closes has to start again.
func (c *cycle) closeAbandonedNumbers(ctx context.Context, page *bundlePage) error {
	var collections []*catalogv1.BundleCollection
	for _, object := range page.objects {
		if object.entry.GetIsOpen() && !c.config.IsWritingBundle(object.bundle) {
			collections = append(collections, &catalogv1.BundleCollection{
				Bundle: contract.EncodeBundleID(object.bundle), ClosedNumbers: []uint64{object.number},
			})
		}
	}
	return c.commitBundles(ctx, page, collections)
}

func (c *cycle) deleteEmptyRows(ctx context.Context, page *bundlePage) error {
	var collections []*catalogv1.BundleCollection
	for _, id := range page.emptyIDs {
		collections = append(collections, &catalogv1.BundleCollection{Bundle: contract.EncodeBundleID(id)})
	}
	return c.commitBundles(ctx, page, collections)
}

func (c *cycle) commitBundles(ctx context.Context, page *bundlePage, collections []*catalogv1.BundleCollection) error {
	var commands []*catalogv1.Collect
	for chunk := range slices.Chunk(collections, maxCommandRowCount/bundleRowCount) {
		commands = append(commands, &catalogv1.Collect{ViewIndex: page.viewIndex, Bundles: chunk})
	}
	return c.commitCollections(ctx, commands...)
}

func (c *cycle) deleteDeadObjects(ctx context.Context, page *bundlePage) error {
	var ordinary, moved, unrecorded []objectID
	for _, object := range page.objects {
		switch {
		case !catalog.IsDeadObject(object.entry):
		case object.entry.GetSize() == 0:
			unrecorded = append(unrecorded, object.objectID)
		case object.entry.GetMoveIndex() > page.cluster.GetBackupReleasedIndex():
			moved = append(moved, object.objectID)
		default:
			ordinary = append(ordinary, object.objectID)
		}
	}
	unneeded, err := c.selectUnneeded(ctx, unrecorded)
	if err != nil {
		return err
	}
	if err := c.deleteListedObjects(ctx, page, append(ordinary, unneeded...)); err != nil {
		return err
	}
	err = c.deleteListedObjects(withBackupNeed(ctx), page, moved)
	if errors.Is(err, ErrDeletionUnrecorded) {
		c.recordFailedDeletion(err)
		return nil
	}
	return err
}

// deleteListedObjects also unlists the objects that the store fails to delete, which so become orphans.
func (c *cycle) deleteListedObjects(ctx context.Context, page *bundlePage, objects []objectID) error {
	if err := c.deleteObjects(ctx, objects); err != nil {
		return err
	}
	var collections []*catalogv1.BundleCollection
	for _, object := range objects {
		collections = append(collections, &catalogv1.BundleCollection{
			Bundle: contract.EncodeBundleID(object.bundle), DeletedNumbers: []uint64{object.number},
		})
	}
	return c.commitBundles(ctx, page, collections)
}

func (c *cycle) deleteObjects(ctx context.Context, objects []objectID) error {
	var keyGroups [][]string
	for _, object := range objects {
		keyGroups = append(keyGroups, []string{object.getKey(c.config.ClusterID)})
	}
	failures, err := c.target.deleteKeys(ctx, keyGroups)
	if err != nil {
		return err
	}
	for index, failure := range failures {
		c.recordFailedDeletion(fmt.Errorf("delete %q: %w", keyGroups[index][0], failure))
	}
	c.metrics.deletedCount.WithLabelValues("bundle_object").Add(float64(len(objects) - len(failures)))
	return nil
}

func (c *cycle) isCompactionDue(page *bundlePage, object listedObject) bool {
	entry := object.entry
	if entry.GetLiveCount() == 0 || !catalog.HasDeadPacks(entry) {
		return false
	}
	delay := catalog.MaxDeadAge
	if catalog.IsSparse(entry) {
		delay = min(delay, settlingCycleCount*c.interval)
	}
	return entry.GetFirstDeadAt()+int64(delay) <= c.getCompactionHorizon(page.now)
}

func (c *cycle) listDueObjects(page *bundlePage) []listedObject {
	return slices.DeleteFunc(page.objects, func(object listedObject) bool { return !c.isCompactionDue(page, object) })
}

func (c *cycle) compactDueObject(ctx context.Context, object listedObject, retryPause time.Duration) error {
	if err := c.compactObject(ctx, object.objectID, retryPause); err != nil {
		return fmt.Errorf("compact %q: %w", object.getKey(c.config.ClusterID), err)
	}
	return nil
}

// compactObjects ends the cycle's compactions at the first one that fails, since each failed write uses up a number.
// In a full store it leaves the others to compactInFullStore.
func (c *cycle) compactObjects(ctx context.Context, page *bundlePage) error {
	if c.hasFailedCompaction {
		return nil
	}
	if c.isStoreFull = c.flushPause != nil; c.isStoreFull {
		return nil
	}
	due := c.listDueObjects(page)
	compactionSlots := newElasticSlots(baseCompactionCount, extraCompactionCount, extraCompactionInterval)
	memory := semaphore.NewWeighted(maxCompactedBytes)
	err := runWithSlots(ctx, compactionSlots, len(due), func(ctx context.Context, index int) error {
		size := int64(min(due[index].entry.GetSize(), bundle.MaxSize))
		if err := memory.Acquire(ctx, size); err != nil {
			return err
		}
		defer memory.Release(size)
		return c.compactDueObject(ctx, due[index], maxDeferredCycleCount*c.interval)
	})
	c.reportCompactions()
	c.isStoreFull = isNoSpace(err)
	if err == nil || c.isStoreFull {
		return nil
	}
	return c.recordFailedCompaction(ctx, err)
}

func (c *cycle) reportCompactions() {
	if count := c.moveCount.Swap(0); count > 0 {
		c.config.Logger.Info(CompactionMessage, "count", count)
		failpoint.Reach("gc-after-compaction")
	}
}

// recordFailedCompaction returns nil if the cycle can continue after err.
func (c *cycle) recordFailedCompaction(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return err
	}
	c.hasFailedCompaction = true
	c.recordFailedDeletion(err)
	return c.config.Store.Verify(ctx) // An outage of the whole store ends the cycle.
}
