package gc

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// deferPacks moves the dead packs that the newest backup may need from p.deadPacks to p.deferredPacks. It reports
// whether p may be executed: a backup in progress needs its staged packs flushed, and so needs their rows.
func (p *plan) deferPacks(cluster *catalogv1.Cluster, task *catalogv1.Task, inventory *catalog.Inventory) bool {
	// Every release moves the task, so all of this garbage precedes the newest backup.
	if task.GetIndex() < cluster.GetBackupReleasedIndex() {
		return true
	}
	for id := range p.deadPacks {
		row := inventory.Packs[id]
		if row.GetStagedIndex() != 0 && cluster.GetBackupCoveredIndex() == math.MaxUint64 {
			return false
		}
		if row.GetRegisteredIndex() < cluster.GetBackupCoveredIndex() {
			p.deferredPacks = append(p.deferredPacks, id)
			delete(p.deadPacks, id)
		}
	}
	slices.SortFunc(p.deferredPacks, pack.ID.Compare)
	return true
}

// collectReleased deletes the deferred packs that a newer backup has released.
func (c *cycle) collectReleased(ctx context.Context) error {
	var releasedIndex uint64
	err := c.target.readView(ctx, func(v view) error {
		cluster, err := v.newReader().GetCluster()
		releasedIndex = cluster.GetBackupReleasedIndex()
		return err
	})
	if err != nil || releasedIndex == c.collectedBackupIndex {
		return err
	}
	for next := new(pack.ID); next != nil && err == nil; {
		next, err = c.collectReleasedPage(ctx, *next)
	}
	if err == nil && !c.isDryRun {
		c.collectedBackupIndex = releasedIndex
	}
	return err
}

func (c *cycle) collectReleasedPage(ctx context.Context, start pack.ID) (next *pack.ID, err error) {
	var rows map[pack.ID]*catalogv1.Pack
	var viewIndex uint64
	err = c.target.readView(ctx, func(v view) (err error) {
		viewIndex = v.index
		rows, next, err = v.newReader().ListReleasedPacks(start, maxConcurrentDeletions*deletionBatchSize)
		return err
	})
	if err != nil {
		return nil, err
	}
	packs := map[pack.ID]deadPack{}
	for id, row := range rows {
		packs[id] = newDeadPack(id, row)
	}
	if _, err := c.deleteDeadPacks(ctx, packs); err != nil {
		return nil, err
	}
	var commands []*catalogv1.Collect
	for chunk := range slices.Chunk(slices.Collect(maps.Keys(packs)), maxCommandRowCount) {
		commands = append(commands, &catalogv1.Collect{ViewIndex: viewIndex, ReleasedPacks: encodePackIDs(chunk)})
	}
	c.reportProgress()
	return next, c.commitCollections(ctx, commands...)
}

func encodePackIDs(ids []pack.ID) (encoded []*controlv1.PackID) {
	for _, id := range ids {
		encoded = append(encoded, contract.EncodePackID(id))
	}
	return encoded
}
