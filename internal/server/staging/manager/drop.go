package manager

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

const (
	// dropPauseFactor keeps dropUnneeded to a twentieth of a core.
	dropPauseFactor = 20
	maxDropPause    = 10 * time.Second
	// dropPagePause lets a server with one core handle its calls between two pages of a long pass.
	dropPagePause = 2 * time.Millisecond
	// A stagedSet forgets its packs while it has at most minRememberedCount, and when it exceeds the catalog's count of
	// staged packs by a staleDivisor-th.
	minRememberedCount = 1024
	staleDivisor       = 8
	// maxRememberedDuration bounds how long a stored pack takes space if a flush stops early.
	maxRememberedDuration = 5 * time.Minute
	maxPartialDuration    = 10 * time.Second
)

// stagedSet has the packs that were staged at their last lookup. It spares a server the lookups of all its packs in
// each pass during a store outage, when none of them can be dropped.
type stagedSet map[pack.ID]struct{}

// selectUnknown returns those of ids that need a lookup, given the catalog's count of staged packs. It modifies ids.
func (s stagedSet) selectUnknown(ids []pack.ID, stagedCount uint64) []pack.ID {
	if len(s) <= minRememberedCount || uint64(len(s)) > stagedCount+stagedCount/staleDivisor {
		clear(s)
	}
	return slices.DeleteFunc(ids, func(id pack.ID) bool {
		_, isStaged := s[id]
		return isStaged
	})
}

// dropper is the state of the goroutine that frees the space of the staging file.
type dropper struct {
	*Manager
	staged    stagedSet
	clearedAt time.Time
	// partialSince has the stored packs of which the log lacks a part, and when that was first seen.
	partialSince map[pack.ID]time.Time
}

// releaseStored leaves a pack maxPartialDuration to arrive whole, since hosts also send packs that are stored.
func (d *dropper) releaseStored(id pack.ID) {
	since, isKnown := d.partialSince[id]
	if d.log.Has(id) || (isKnown && time.Since(since) > maxPartialDuration) {
		d.log.Release(id)
		delete(d.partialSince, id)
	} else if !isKnown {
		d.partialSince[id] = time.Now()
	}
}

// dropUnneeded makes one pass over the log.
func (d *dropper) dropUnneeded(ctx context.Context) error {
	startedAt := time.Now()
	if time.Since(d.clearedAt) > maxRememberedDuration {
		d.clearedAt = startedAt
		clear(d.staged)
		clear(d.partialSince)
	}
	ids := d.staged.selectUnknown(d.log.List(), d.state.Load().cluster.GetStagedPackCount())
	busyDuration := time.Since(startedAt)
	for page := range slices.Chunk(ids, pageSize) {
		startedAt = time.Now()
		if err := d.dropPage(page); err != nil || ctx.Err() != nil {
			return err
		}
		busyDuration += time.Since(startedAt)
		tick.Sleep(ctx, dropPagePause)
	}
	tick.Sleep(ctx, min(dropPauseFactor*busyDuration, maxDropPause))
	return nil
}

// dropPage drops those of ids that are stored, or that can never be published. Both hold in every later view, so a
// replica that lags may decide. A pack that the view does not know may yet be published, and stays.
func (d *dropper) dropPage(ids []pack.ID) error {
	return d.readCatalog(func(reader *catalog.Reader, viewIndex uint64) error {
		for _, id := range ids {
			row, err := reader.GetPack(id)
			isUnneeded := row.GetStagedIndex() == 0 || failpoint.Enabled("drop-before-stored")
			if row == nil {
				isUnneeded, err = reader.IsOrphan(id, viewIndex) // A lost pack is none.
			}
			switch {
			case err != nil:
				return err
			case isUnneeded && row != nil:
				d.releaseStored(id)
			case isUnneeded:
				d.log.Drop(id)
			case row != nil:
				d.staged[id] = struct{}{}
			}
		}
		return nil
	})
}
