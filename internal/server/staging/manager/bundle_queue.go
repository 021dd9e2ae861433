package manager

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// publishDelay is how long after the end of its slot a bundle waits for packs that are still being published.
	publishDelay = 250 * time.Millisecond
	// A later pack waits for further ones for as long as it was late, within these bounds, since each object takes a
	// number.
	minLateDelay = 500 * time.Millisecond
	maxLateDelay = 2 * time.Second
	// These bound the queue in an outage of the store. The other staged packs wait in the catalog.
	maxQueuedPackCount   = 1 << 16
	maxQueuedBundleCount = 1 << 10
)

// getBundle returns the bundle of staged, if it has one.
func getBundle(staged *catalogv1.StagedPack) (id pack.BundleID, isBundled bool) {
	id, hasBundle := contract.DecodePackID(staged.GetId()).GetBundle()
	return id, hasBundle && staged.GetSize() <= uint64(bundle.MaxContentBytes)
}

// bundleQueue has the staged packs that wait for a write. It is not safe for concurrent use.
type bundleQueue struct {
	bundles   map[pack.BundleID]*queuedBundle
	packCount int
}

// queuedBundle has the waiting packs of one bundle, of which there is at least one.
type queuedBundle struct {
	id        pack.BundleID
	packs     []*catalogv1.StagedPack
	byteCount uint64
	// firstIndex is the lowest index that packs has had.
	firstIndex uint64
	dueAt      time.Time
	// retryAt is the end of the backoff after a failed write.
	retryAt time.Time
}

func newBundleQueue() *bundleQueue { return &bundleQueue{bundles: map[pack.BundleID]*queuedBundle{}} }

func (q *bundleQueue) isFull() bool {
	return q.packCount >= maxQueuedPackCount || len(q.bundles) >= maxQueuedBundleCount
}

// getWriteDelay returns how long after stagedAt the first pack of an object of the bundle id is written.
func getWriteDelay(id pack.BundleID, stagedAt time.Time) time.Duration {
	delay := staging.GetSlotEnd(id).Add(publishDelay).Sub(stagedAt)
	if delay < 0 {
		return min(max(-delay, minLateDelay), maxLateDelay)
	}
	return min(delay, staging.SlotDuration+publishDelay) // The slot may be that of a leader whose clock was ahead.
}

// addPack queues staged, which has the bundle id.
func (q *bundleQueue) addPack(id pack.BundleID, staged *catalogv1.StagedPack, now time.Time) *queuedBundle {
	queued := q.bundles[id]
	if queued == nil {
		stagedAt := time.Unix(0, staged.GetStagedAt())
		remaining := getWriteDelay(id, stagedAt) - now.Sub(stagedAt).Abs()
		queued = &queuedBundle{id: id, firstIndex: staged.GetIndex(), dueAt: now.Add(remaining)}
		q.bundles[id] = queued
	}
	queued.packs = append(queued.packs, staged)
	queued.byteCount += staged.GetSize()
	queued.firstIndex = min(queued.firstIndex, staged.GetIndex())
	q.packCount++
	return queued
}

func (b *queuedBundle) isDue(now time.Time) bool {
	fillsObject := len(b.packs) >= bundle.MaxPackCount || b.byteCount >= uint64(bundle.MaxContentBytes)
	return !now.Before(b.retryAt) && (fillsObject || !now.Before(b.dueAt))
}

// listDue returns the bundles that should be written now, oldest first.
func (q *bundleQueue) listDue(now time.Time) []*queuedBundle {
	due := slices.Collect(maps.Values(q.bundles))
	due = slices.DeleteFunc(due, func(b *queuedBundle) bool { return !b.isDue(now) })
	slices.SortFunc(due, func(a, b *queuedBundle) int { return cmp.Compare(a.firstIndex, b.firstIndex) })
	return due
}

// takeObject removes as many packs of queued as fit in one object.
func (q *bundleQueue) takeObject(queued *queuedBundle) (packs []*catalogv1.StagedPack, byteCount uint64) {
	for _, staged := range queued.packs[:min(len(queued.packs), bundle.MaxPackCount)] {
		if byteCount+staged.GetSize() > uint64(bundle.MaxContentBytes) {
			break
		}
		packs = append(packs, staged)
		byteCount += staged.GetSize()
	}
	queued.packs = queued.packs[len(packs):]
	queued.byteCount -= byteCount
	q.packCount -= len(packs)
	if len(queued.packs) == 0 {
		delete(q.bundles, queued.id)
	}
	return packs, byteCount
}
