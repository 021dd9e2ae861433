package inode

import (
	"math"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/tree"
)

// sweepBatchSize is the number of records that Sweep examines before it lets requests take the lock.
const sweepBatchSize = 4096

// Retain keeps id valid after the kernel has forgotten it, until Sweep finds that no overlay can need it.
// Acquire retains every hard link.
//
// Overlayfs records the ID of a file that it copies up, and asks for that ID whenever it loads the copy again.
// The reply gives the copy its st_ino, and joins it to the other names of a hard link.
func (t *Table) Retain(id ID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if r := t.getRecord(id); r != nil {
		t.retain(r)
	}
}

func (t *Table) retain(r *record) {
	r.stamp.Store(t.header.clock.Add(1))
	if !r.isRetained.Load() {
		r.lookupCount.Add(1)
		r.isRetained.Store(true)
		t.header.retainedCount.Add(1)
	}
}

// Reacquire is Acquire for the ID of a file or symlink that the table still has.
func (t *Table) Reacquire(id ID) (key Key, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	r := t.getRecord(id)
	if r == nil || (r.key.Type != tree.File && r.key.Type != tree.Symlink) {
		return Key{}, false
	}
	r.lookupCount.Add(1)
	return r.key, true
}

// Sweep ends the retention of the hard links of each snapshot that has no holder and for which isAttached is false,
// and of the other files that were retained before the oldest holder was created. If more than maxCount other files
// are left, the least recently retained go too. Sweep also frees each edge whose parent or child is gone.
func (t *Table) Sweep(maxCount int, isAttached func(SnapshotID) bool) {
	if t.header.retainedCount.Load() <= 0 {
		return
	}
	// A holder that is created during the scan may be missed, and so may need anything that is retained after it.
	start := t.header.clock.Load()
	cutoff := uint64(math.MaxUint64)
	isHeld := map[SnapshotID]bool{}
	var stamps []uint64
	t.visitRecords(func(r *record) {
		switch {
		case r.key.Type == HolderType:
			isHeld[r.key.Snapshot] = true
			cutoff = min(cutoff, r.stamp.Load())
		case r.isRetained.Load() && r.key.LinkCount == 0 && r.key.Type != edgeType:
			stamps = append(stamps, r.stamp.Load())
		}
	})
	if len(stamps) > maxCount {
		slices.Sort(stamps)
		cutoff = max(cutoff, stamps[len(stamps)-maxCount])
	}
	t.visitRecords(func(r *record) {
		if !r.isRetained.Load() || r.stamp.Load() > start {
			return
		}
		isNeeded := r.stamp.Load() >= cutoff
		if r.key.LinkCount > 0 {
			isNeeded = isHeld[r.key.Snapshot] || isAttached(r.key.Snapshot)
		} else if r.key.Type == edgeType {
			isNeeded = t.isEdgeLive(r)
		}
		if !isNeeded {
			r.isRetained.Store(false)
			t.header.retainedCount.Add(-1)
			t.release(r, 1)
		}
	})
}

// visitRecords calls visit, under the mutex, for each record that is in use.
func (t *Table) visitRecords(visit func(*record)) {
	for start := uint32(1); start <= t.header.lastIndex.Load(); start += sweepBatchSize {
		t.mutex.Lock()
		for index := start; index < start+sweepBatchSize && index <= t.header.lastIndex.Load(); index++ {
			if r := &t.records[index]; r.lookupCount.Load() > 0 {
				visit(r)
			}
		}
		t.mutex.Unlock()
	}
}
