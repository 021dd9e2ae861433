package localdir

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// lookaheadWorkerCount is a queue depth for the disk, not a number of cores.
	lookaheadWorkerCount = 16
	// The listings that wait for the build hold maxLookaheadCost entries, plus one listing for each worker.
	// Each counts as directoryCost entries more, which bounds their open descriptors.
	maxLookaheadCost = 16 << 10
	directoryCost    = 32
)

// listing is one directory's entries, read by a worker or by the build, whichever comes first.
type listing struct {
	// sortKey orders listings as the build visits them.
	sortKey string
	read    func() ([]snapshot.Change, error)

	isClaimed atomic.Bool
	isRead    chan struct{}
	changes   []snapshot.Change
	err       error
}

func newListing(path string, read func() ([]snapshot.Change, error)) *listing {
	return &listing{sortKey: strings.ReplaceAll(path, "/", "\x00"), read: read, isRead: make(chan struct{})}
}

func compareDescending(a, b *listing) int { return strings.Compare(b.sortKey, a.sortKey) }

// lookahead lists the directories that a build will visit next, since one goroutine that waits for the disk at each
// directory cannot keep the cores busy. The zero value is ready.
type lookahead struct {
	workers sync.WaitGroup

	mutex sync.Mutex
	// pending is in descending order, so the next listing is the last.
	pending     []*listing
	workerCount int
	cost        int
	isStopped   bool
}

// add schedules the subdirectories of one directory, and reorders them.
func (a *lookahead) add(siblings []*listing) {
	if len(siblings) == 0 {
		return
	}
	slices.SortFunc(siblings, compareDescending)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	index, _ := slices.BinarySearchFunc(a.pending, siblings[0], compareDescending)
	a.pending = slices.Insert(a.pending, index, siblings...)
	a.startWorkers()
}

// take returns the entries of l. It is called at most once for each listing.
func (a *lookahead) take(l *listing) ([]snapshot.Change, error) {
	if l.isClaimed.CompareAndSwap(false, true) {
		return l.read()
	}
	<-l.isRead
	changes := l.changes
	l.changes = nil
	a.mutex.Lock()
	defer a.mutex.Unlock()
	// Waiting for half of the budget lets each new worker read many directories.
	a.cost -= directoryCost + len(changes)
	if a.cost < maxLookaheadCost/2 {
		a.startWorkers()
	}
	return changes, l.err
}

// startWorkers needs the mutex.
func (a *lookahead) startWorkers() {
	for ; a.hasWork() && a.workerCount < min(lookaheadWorkerCount, len(a.pending)); a.workerCount++ {
		a.workers.Go(a.runWorker)
	}
}

func (a *lookahead) hasWork() bool {
	return len(a.pending) > 0 && a.cost < maxLookaheadCost && !a.isStopped
}

func (a *lookahead) runWorker() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for a.hasWork() {
		last := len(a.pending) - 1
		next := a.pending[last]
		a.pending = slices.Delete(a.pending, last, last+1)
		if next.isClaimed.CompareAndSwap(false, true) {
			a.mutex.Unlock()
			next.changes, next.err = next.read()
			a.mutex.Lock()
			a.cost += directoryCost + len(next.changes)
			close(next.isRead)
		}
	}
	a.workerCount--
}

// stop returns once no worker runs.
func (a *lookahead) stop() {
	a.mutex.Lock()
	a.isStopped = true
	a.mutex.Unlock()
	a.workers.Wait()
}
