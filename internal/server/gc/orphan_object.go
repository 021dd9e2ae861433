package gc

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/store"
)

// deleteOrphanObjects deletes the unlisted objects of bundles among listed: late PUTs, failed deletions, and those of
// the lost log of a restored catalog.
func (c *cycle) deleteOrphanObjects(ctx context.Context, listed []store.Object) error {
	if !c.collectsBundles {
		return nil
	}
	var orphans []objectID
	err := c.target.readView(ctx, func(v view) error {
		reader := v.newReader()
		for _, object := range listed {
			id, number, err := pack.ParseBundleKey(c.config.ClusterID, object.Key)
			if err != nil {
				continue
			}
			isOrphan, err := reader.IsOrphanObject(id, number)
			if err != nil {
				return err
			}
			if isOrphan {
				orphans = append(orphans, objectID{bundle: id, number: number})
			}
		}
		return nil
	})
	if err == nil {
		orphans, err = c.selectUnneeded(ctx, orphans)
	}
	if err != nil {
		return err
	}
	return c.deleteObjects(ctx, orphans)
}

// selectUnneeded returns those of objects, which this catalog has not recorded and never will, that may be deleted.
func (c *cycle) selectUnneeded(ctx context.Context, objects []objectID) (unneeded []objectID, err error) {
	if c.keepsOrphans {
		return nil, nil
	}
	checkSlots := make(slots, baseCompactionCount)
	err = runWithSlots(ctx, checkSlots, len(objects), func(ctx context.Context, index int) error {
		isNeeded, err := c.isObjectNeeded(ctx, objects[index])
		if err != nil { // An outage of the whole store ends the cycle.
			if err := cmp.Or(ctx.Err(), c.config.Store.Verify(ctx)); err != nil {
				return err
			}
		}
		c.stateMutex.Lock()
		defer c.stateMutex.Unlock()
		if err != nil {
			key := objects[index].getKey(c.config.ClusterID)
			c.recordFailedDeletion(fmt.Errorf("check the orphan %q: %w", key, err))
		} else if !isNeeded {
			unneeded = append(unneeded, objects[index])
		}
		return nil
	})
	return unneeded, err
}

// isObjectNeeded reports whether an unrecorded object may have the store's only copy of a pack that has a row.
// It first copies such packs, unless they are staged or lost, which the flush and the audit see to.
func (c *Collector) isObjectNeeded(ctx context.Context, object objectID) (bool, error) {
	ids, err := c.listPossibleMembers(ctx, object)
	if err != nil {
		return false, err
	}
	unstored, err := c.listUnstored(ctx, ids)
	if len(unstored) == 0 || err != nil {
		return false, err
	}
	for _, id := range unstored {
		if err := c.searchForMoved(ctx, id); err != nil {
			return false, err
		}
	}
	unstored, err = c.listUnstored(ctx, ids)
	return len(unstored) > 0, err
}

// listPossibleMembers returns the packs in the index of object or, if that is unreadable, all packs of its bundle.
func (c *Collector) listPossibleMembers(ctx context.Context, object objectID) (ids []pack.ID, err error) {
	index, err := c.readIndex(ctx, object)
	if err != nil {
		if err := c.checkUnreadable(ctx, err); err != nil {
			return nil, err
		}
		return c.listBundlePacks(ctx, object.bundle)
	}
	for _, entry := range index {
		ids = append(ids, entry.ID)
	}
	return ids, nil
}

// listBundlePacks returns the packs of the bundle id that are staged, lost, or live in one of its objects.
func (c *Collector) listBundlePacks(ctx context.Context, id pack.BundleID) (ids []pack.ID, err error) {
	err = c.readCatalog(ctx, func(reader *catalog.Reader) error {
		row, _ := reader.GetBundle(id) // ListLostPacks returns the reader's first error.
		for _, object := range row.GetObjects() {
			members, _ := reader.ListLiveMembers(id, object.GetNumber())
			for _, member := range members {
				ids = append(ids, member.ID)
			}
		}
		staged, _ := reader.ListStagedPacks(0, math.MaxInt)
		lost, err := reader.ListLostPacks()
		for _, unstored := range slices.Concat(staged, lost) {
			packID := contract.DecodePackID(unstored.GetId())
			if bundleID, hasBundle := packID.GetBundle(); hasBundle && bundleID == id {
				ids = append(ids, packID)
			}
		}
		return err
	})
	return ids, err
}

// checkUnreadable returns nil if err, of a GET, concerns only that object: the store still returns its marker.
func (c *Collector) checkUnreadable(ctx context.Context, err error) error {
	if errcode.Classify(err) == errcode.Unavailable && c.isStoreServing(ctx) {
		return nil
	}
	return err
}

func (c *Collector) isStoreServing(ctx context.Context) bool {
	return ctx.Err() == nil && c.config.Store.Verify(ctx) == nil
}

// listUnstored returns those of ids that have a row, but no readable object in the store that the row names.
// An object that ends before the last of those packs counts as unreadable.
func (c *Collector) listUnstored(ctx context.Context, ids []pack.ID) (unstored []pack.ID, err error) {
	idsByKey := map[string][]pack.ID{}
	lastOffsets := map[string]int64{}
	err = c.readCatalog(ctx, func(reader *catalog.Reader) error {
		for _, id := range ids {
			row, err := reader.GetKeptPack(id)
			switch {
			case err != nil:
				return err
			case row.GetStagedIndex() != 0 || row.GetIsLost():
				unstored = append(unstored, id)
			case row != nil:
				key, offset := catalog.LocatePack(c.config.ClusterID, id, row)
				lastOffsets[key] = max(lastOffsets[key], offset+int64(row.GetSize())-1)
				idsByKey[key] = append(idsByKey[key], id)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	for key, ids := range idsByKey {
		data, err := c.config.Store.Get(ctx, key, lastOffsets[key], 1)
		if len(data) > 0 {
			continue
		}
		if err != nil && errcode.Classify(err) != errcode.NotFound && c.checkUnreadable(ctx, err) != nil {
			return nil, err
		}
		unstored = append(unstored, ids...)
	}
	return unstored, nil
}
