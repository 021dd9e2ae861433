package lowerfs

import (
	"sync/atomic"
	"time"
)

const (
	// denseReadCount is how many files of one directory a job must read before it is expected to read the rest.
	denseReadCount = 2
	// denseLookupCount is the same for names. It is higher, so that a job that reads is recognized as such first.
	denseLookupCount = 3
	// A directory that a job lists and then reads lets the next listingCredit listings of its snapshot populate their
	// directories. The one after those is left to the job again, and so shows whether it still reads.
	listingCredit    = 16
	maxListingCredit = 256
	// populateMemory is how long the evidence about a directory counts. The kernel may have evicted it since.
	populateMemory = 30 * time.Second
)

// populateState is what is known about the use of one directory. Races between its fields cost speed only.
type populateState struct {
	// startTime is when the other fields were last reset, in Unix nanoseconds.
	startTime              atomic.Int64
	readCount, lookupCount atomic.Int32
	// isDense means that a job has read several files of this directory, or of one close below it.
	isDense atomic.Bool
	// wasListed means that a job has listed the directory.
	wasListed atomic.Bool
	// listingCredit is used in a snapshot's root only.
	listingCredit atomic.Int32
	// isClaimed is held by the task that populates the directory.
	isClaimed atomic.Bool
	// listedCount and storedCount are how many entries, from the first, have been given dentries and pages.
	listedCount, storedCount atomic.Uint64
}

func (d *Directory) getPopulateState() *populateState {
	s, now := &d.populate, time.Now().UnixNano()
	if start := s.startTime.Load(); now-start > int64(populateMemory) && s.startTime.CompareAndSwap(start, now) {
		s.readCount.Store(0)
		s.lookupCount.Store(0)
		s.isDense.Store(false)
		s.wasListed.Store(false)
		s.listingCredit.Store(0)
		s.listedCount.Store(0)
		s.storedCount.Store(0)
	}
	return s
}

// isSmall reports whether the directory's whole subtree is a few hundred files at most, and is fetched as a unit.
func (d *Directory) isSmall() bool {
	return d != nil && d.Entry.Layout != nil && d.Entry.Layout.Complete
}

// recordRead counts a file of d that missed the page cache. It returns the directory to populate, or nil.
//
// A job that reads one file per directory triggers nothing. The second file of a directory makes it dense. From then on
// the first miss next to it is enough, and populates the smallest subtree that holds both, if that is small.
func (d *Directory) recordRead() *Directory {
	scope := d
	if d.getPopulateState().readCount.Add(1) < denseReadCount {
		for !scope.getPopulateState().isDense.Load() && scope.Parent.isSmall() {
			scope = scope.Parent
		}
		if !scope.getPopulateState().isDense.Load() && (scope.Parent == nil || !scope.Parent.getPopulateState().isDense.Load()) {
			return nil
		}
	}
	for marked := d; marked != nil; marked = marked.Parent {
		marked.getPopulateState().isDense.Store(true)
		if marked != d && !marked.isSmall() {
			break
		}
	}
	return scope
}

// recordLookup counts a file of d that had no dentry, and reports whether the rest should get theirs.
func (d *Directory) recordLookup() bool {
	return d.getPopulateState().lookupCount.Add(1) >= denseLookupCount
}

func (d *Directory) grantListingCredit() {
	if credit := &d.GetRoot().getPopulateState().listingCredit; credit.Load() < maxListingCredit {
		credit.Add(listingCredit)
	}
}

func (d *Directory) takeListingCredit() bool {
	credit := &d.GetRoot().getPopulateState().listingCredit
	return credit.Load() > 0 && credit.Add(-1) >= 0
}
