package prefetch

import "github.com/nuvola-labs/tine/internal/host/read/lowerfs"

const (
	// denseLookupCount is how many files of one directory a job must look up before it is expected to look up the rest.
	// It is above denseReadCount, so that a job that reads is recognized as such first.
	denseLookupCount = 3
)

// ObserveListingStart predicts that a job will use the files of directory as it did those of the last ones that it
// listed: all of them, or those with certain names.
func (p *Prefetcher) ObserveListingStart(directory *lowerfs.Directory) lowerfs.FileSelection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getSnapshotState(directory).listings.addListing(directory, p.getDirectoryState(directory))
}

// ObserveLookup predicts that a job which has looked up several files of directory will look up the rest.
func (p *Prefetcher) ObserveLookup(directory *lowerfs.Directory, name string) (shouldList bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	state := p.getDirectoryState(directory)
	state.lookupCount++
	p.getSnapshotState(directory).listings.addLookup(state, name)
	return state.lookupCount >= denseLookupCount && directory.Entry.Ref.Size > denseLookupCount
}

// ObserveSubdirectoryLookup predicts that a job which lists many directories will enter the other subdirectories too.
// make does that with the directories of its prerequisites, without listing their parents first.
func (p *Prefetcher) ObserveSubdirectoryLookup(directory *lowerfs.Directory) (shouldList bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.getSnapshotState(directory).crawl.isActive()
}

// ObserveListingEnd predicts that a job which has read the directories that it listed will read this one too.
func (p *Prefetcher) ObserveListingEnd(directory *lowerfs.Directory) (shouldPopulate bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	jobs := p.getSnapshotState(directory)
	if !jobs.listings.spendReadCredit(directory) {
		return false
	}
	p.fetchAround(directory, jobs)
	return true
}

// selectScope returns the subtree to populate after a read in directory, or nil. It needs p.mutex.
//
// A job that reads one file per directory triggers nothing. Once a directory has dense reads,
// the first miss next to it is enough, and populates the smallest subtree that holds both, if that is small.
func (p *Prefetcher) selectScope(
	directory *lowerfs.Directory, state *directoryState, isSelective bool,
) *lowerfs.Directory {
	isDense := func(d *lowerfs.Directory) bool { return d != nil && p.getDirectoryState(d).isDense }
	scope := directory
	if !state.hasDenseReads {
		if isSelective || directory.Entry.Ref.Size > maxNarrowEntryCount {
			return nil
		}
		for !isDense(scope) && scope.Parent.IsSmall() {
			scope = scope.Parent
		}
		if !isDense(scope) && !isDense(scope.Parent) {
			return nil
		}
	}
	for marked := directory; marked != nil; marked = marked.Parent {
		p.getDirectoryState(marked).isDense = true
		if marked != directory && !marked.IsSmall() {
			break
		}
	}
	return scope
}
