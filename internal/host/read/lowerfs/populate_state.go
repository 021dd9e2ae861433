package lowerfs

import (
	"sync/atomic"
	"time"
)

// PopulateMemory is how long a directory counts as populated. The kernel may have evicted it since.
const PopulateMemory = 30 * time.Second

// populateState is the progress of populating one directory. Races between its fields cost speed only.
type populateState struct {
	// startTime is when the counts were last reset, in Unix nanoseconds.
	startTime atomic.Int64
	// isClaimed is held by the task that populates the directory.
	isClaimed atomic.Bool
	// listedFiles is the selection of the latest listing by a job.
	listedFiles atomic.Pointer[FileSelection]
	// listedCount and storedCount are how many entries, from the first, have been given dentries and pages.
	listedCount, storedCount atomic.Uint64
}

func (d *Directory) getPopulateState() *populateState {
	s := &d.populate
	now := time.Now().UnixNano()
	if start := s.startTime.Load(); now-start > int64(PopulateMemory) && s.startTime.CompareAndSwap(start, now) {
		s.listedCount.Store(0)
		s.storedCount.Store(0)
	}
	return s
}

// IsSmall reports whether the directory's whole subtree is a few hundred files at most, and is fetched as a unit.
// It is false if d is nil.
func (d *Directory) IsSmall() bool {
	return d != nil && d.Entry.IsSmallSubtree()
}
