package gc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	deletionBatchSize      = 250
	maxConcurrentDeletions = 8
)

// deadPack is a pack with the numbers of all keys that the store may have of it.
type deadPack struct {
	id         pack.ID
	size       uint64
	keyNumbers []uint64
}

// newDeadPack leaves out the key that the host of a bundled pack rarely writes too. The search for orphans finds that.
func newDeadPack(id pack.ID, row *catalogv1.Pack) deadPack {
	dead := deadPack{id: id, size: row.GetSize(), keyNumbers: row.GetFlushNumbers()}
	if row.GetBundleNumber() == 0 {
		dead.keyNumbers = append([]uint64{0}, dead.keyNumbers...)
	}
	return dead
}

func (p deadPack) listKeys(clusterID string) (keys []string) {
	for _, number := range p.keyNumbers {
		keys = append(keys, p.id.GetNumberedKey(clusterID, number))
	}
	return keys
}

// ErrDeletionUnrecorded is the error of a Config.Store that has not sent a DELETE, and sends none for other packs.
var ErrDeletionUnrecorded = errors.New("the store accepts no record of a deletion")

type backupNeedKey struct{}

func withBackupNeed(ctx context.Context) context.Context {
	return context.WithValue(ctx, backupNeedKey{}, true)
}

// MayBackupNameKeys reports whether ctx is that of a Config.Store.Delete of keys that even the newest backup may name.
func MayBackupNameKeys(ctx context.Context) bool { return ctx.Value(backupNeedKey{}) != nil }

// deletion is one call of deleteKeys.
type deletion struct {
	liveTarget
	keyGroups [][]string

	mutex    sync.Mutex
	failures map[int]error
}

func (t liveTarget) deleteKeys(ctx context.Context, keyGroups [][]string) (failures map[int]error, err error) {
	d := &deletion{liveTarget: t, keyGroups: keyGroups, failures: map[int]error{}}
	var indexes []int
	for index, keys := range keyGroups {
		if len(keys) > 0 {
			indexes = append(indexes, index)
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentDeletions)
	for batch := range slices.Chunk(indexes, deletionBatchSize) {
		group.Go(func() error { return d.deleteBatch(ctx, batch) })
	}
	return d.failures, group.Wait()
}

// deleteBatch bisects a batch that fails, to find the groups that cause it.
func (d *deletion) deleteBatch(ctx context.Context, indexes []int) error {
	var keys []string
	for _, index := range indexes {
		keys = append(keys, d.keyGroups[index]...)
	}
	if err := d.pacer.waitForDeletions(ctx, len(keys)); err != nil {
		return err
	}
	// Safety within one catalog needs no such check.
	// It makes a suspension prompt, and stops a server that a restore left behind.
	if err := d.readView(ctx, func(view) error { return nil }); err != nil {
		return err
	}
	failpoint.Reach("gc-before-delete")
	batchErr := d.config.Store.Delete(ctx, keys)
	if batchErr == nil {
		failpoint.Reach("gc-after-delete")
		return nil
	}
	if errors.Is(batchErr, ErrDeletionUnrecorded) {
		return batchErr
	}
	// No workspace has the id 0, so this deletes nothing. It fails only if the store deletes nothing at all.
	if err := d.config.Store.Delete(ctx, []string{pack.ID{}.Key(d.config.ClusterID)}); err != nil {
		return cmp.Or(ctx.Err(), batchErr)
	}
	if len(indexes) == 1 {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.failures[indexes[0]] = batchErr
		return nil
	}
	if err := d.deleteBatch(ctx, indexes[:len(indexes)/2]); err != nil {
		return err
	}
	return d.deleteBatch(ctx, indexes[len(indexes)/2:])
}

// deleteDeadPacks deletes packs, and returns how many of them the store deleted.
// The others need no record: once a pack has no row it is an orphan, which every pass over the store tries again.
func (c *cycle) deleteDeadPacks(ctx context.Context, packs map[pack.ID]deadPack) (deletedCount uint64, err error) {
	selected := c.selectUnattempted(packs)
	keyGroups := make([][]string, len(selected))
	for index, dead := range selected {
		keyGroups[index] = dead.listKeys(c.config.ClusterID)
	}
	failures, err := c.target.deleteKeys(ctx, keyGroups)
	if err != nil {
		return 0, err
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	for index, dead := range selected {
		failure := failures[index]
		if c.isDryRun || (failure != nil && len(c.attemptedPacks) < maxAttemptedPackCount) {
			c.attemptedPacks[dead.id] = true
		}
		if failure != nil {
			c.recordFailedDeletion(fmt.Errorf("delete pack %s: %w", dead.id, failure))
			continue
		}
		deletedCount++
		c.totals.DeletedBytes += dead.size
	}
	c.totals.DeletedPackCount += deletedCount
	return deletedCount, nil
}

func (c *cycle) selectUnattempted(packs map[pack.ID]deadPack) (selected []deadPack) {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	for id, dead := range packs {
		if !c.attemptedPacks[id] {
			selected = append(selected, dead)
		}
	}
	slices.SortFunc(selected, func(a, b deadPack) int { return a.id.Compare(b.id) })
	return selected
}
