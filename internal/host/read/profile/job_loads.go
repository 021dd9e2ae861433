package profile

import (
	"slices"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

// JobLoads holds the loads that run beside jobs. It is safe for concurrent use, and the zero value is empty.
type JobLoads struct {
	mutex   sync.RWMutex
	loaders []*loader
}

// add needs l.directories to be complete.
func (s *JobLoads) add(l *loader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loaders = append(s.loaders, l)
}

func (s *JobLoads) remove(l *loader) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.loaders = slices.DeleteFunc(s.loaders, func(other *loader) bool { return other == l })
}

func (s *JobLoads) isEmpty() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return len(s.loaders) == 0
}

// hasDirectory compares only the path, because a Directory that snapshots share has the root of any one of them.
// It omits the large directories that a load only passes through, which are on the way of unrelated jobs too.
func (s *JobLoads) hasDirectory(directory *lowerfs.Directory) bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	if len(s.loaders) == 0 {
		return false
	}
	path := directory.GetPath()
	return slices.ContainsFunc(s.loaders, func(l *loader) bool {
		loaded := l.directories[path]
		return loaded != nil && (len(loaded.accesses) > 0 || directory.IsSmall())
	})
}

// filteredObserver keeps a predictor from fetching and caching files in the directories that a load is about to fill.
// The load has what earlier jobs have used there, and the predictor would take about three times as much.
type filteredObserver struct {
	lowerfs.Observer
	loads *JobLoads
}

// FilterObserver returns predictor, less its speculation in the directories of s.
func (s *JobLoads) FilterObserver(predictor lowerfs.Observer) lowerfs.Observer {
	return filteredObserver{predictor, s}
}

func (o filteredObserver) ObserveDirectory(directory *lowerfs.Directory, isListing bool) {
	if !o.loads.hasDirectory(directory) {
		o.Observer.ObserveDirectory(directory, isListing)
	}
}

func (o filteredObserver) ObserveListingEnd(directory *lowerfs.Directory) (shouldPopulate bool) {
	return !o.loads.hasDirectory(directory) && o.Observer.ObserveListingEnd(directory)
}

func (o filteredObserver) ObserveRead(tag uint32, directory *lowerfs.Directory, file tree.Ref) lowerfs.Population {
	if o.loads.hasDirectory(directory) {
		return lowerfs.Population{}
	}
	return o.Observer.ObserveRead(tag, directory, file)
}
