package gc

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/pack"
)

const (
	deletionBatchSize      = 250
	maxConcurrentDeletions = 8
	// deletionShare of Config.Rate may be deleted keys. Each counts against S3's 3,500 writes a second for a prefix.
	deletionShare = 0.25
)

// deadPack is a pack with the numbers of all keys that the store may have of it.
type deadPack struct {
	id         pack.ID
	size       uint64
	keyNumbers []uint64
}

func newDeadPack(id pack.ID, row *catalogv1.Pack) deadPack {
	return deadPack{id: id, size: row.GetSize(), keyNumbers: append([]uint64{0}, row.GetFlushNumbers()...)}
}

// deletionFailures are the packs that the store did not delete while it deleted others.
type deletionFailures struct {
	mutex      sync.Mutex
	ids        map[pack.ID]bool
	firstError error
}

func (f *deletionFailures) add(id pack.ID, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.ids[id] = true
	f.firstError = cmp.Or(f.firstError, fmt.Errorf("delete pack %s: %w", id, err))
}

func (t liveTarget) deletePacks(ctx context.Context, packs []deadPack, failures *deletionFailures) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletions)
	for batch := range slices.Chunk(packs, deletionBatchSize) {
		group.Go(func() error { return t.deleteBatch(ctx, batch, failures) })
	}
	return group.Wait()
}

// deleteBatch bisects a batch that fails, to find the packs that cause it.
func (t liveTarget) deleteBatch(ctx context.Context, packs []deadPack, failures *deletionFailures) error {
	var keys []string
	for _, dead := range packs {
		for _, number := range dead.keyNumbers {
			keys = append(keys, dead.id.GetNumberedKey(t.config.ClusterID, number))
		}
	}
	if err := t.waitForQuota(ctx, len(keys)); err != nil {
		return err
	}
	for chunk := range slices.Chunk(keys, deletionBatchSize) {
		if err := t.deletionLimiter.WaitN(ctx, len(chunk)); err != nil {
			return err
		}
	}
	// Safety within one catalog needs no such check.
	// It makes a suspension prompt, and stops a server that a restore left behind.
	if err := t.readView(ctx, func(view) error { return nil }); err != nil {
		return err
	}
	failpoint.Reach("gc-before-delete")
	batchErr := t.config.Store.Delete(ctx, keys)
	if batchErr == nil {
		failpoint.Reach("gc-after-delete")
		return nil
	}
	// No workspace has the id 0, so this deletes nothing. It fails only if the store deletes nothing at all.
	if err := t.config.Store.Delete(ctx, []string{pack.ID{}.Key(t.config.ClusterID)}); err != nil {
		return cmp.Or(ctx.Err(), batchErr)
	}
	if len(packs) == 1 {
		failures.add(packs[0].id, batchErr)
		return nil
	}
	if err := t.deleteBatch(ctx, packs[:len(packs)/2], failures); err != nil {
		return err
	}
	return t.deleteBatch(ctx, packs[len(packs)/2:], failures)
}

// deleteDeadPacks deletes packs, and returns how many of them the store deleted.
// The others need no record: once a pack has no row it is an orphan, which every pass over the store tries again.
func (c *cycle) deleteDeadPacks(ctx context.Context, packs map[pack.ID]deadPack) (deletedCount uint64, err error) {
	var selected []deadPack
	for id, dead := range packs {
		if !c.attemptedPacks[id] {
			selected = append(selected, dead)
		}
	}
	slices.SortFunc(selected, func(a, b deadPack) int { return a.id.Compare(b.id) })
	failures := &deletionFailures{ids: map[pack.ID]bool{}}
	if err := c.target.deletePacks(ctx, selected, failures); err != nil {
		return 0, err
	}
	for _, dead := range selected {
		id := dead.id
		if c.isDryRun || (failures.ids[id] && len(c.attemptedPacks) < maxAttemptedPackCount) {
			c.attemptedPacks[id] = true
		}
		if !failures.ids[id] {
			deletedCount++
			c.totals.DeletedBytes += dead.size
		}
	}
	c.totals.DeletedPackCount += deletedCount
	c.totals.FailedDeletionCount += uint64(len(failures.ids))
	c.recordFailure(failures.firstError)
	return deletedCount, nil
}
