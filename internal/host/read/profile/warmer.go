package profile

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// A host warms the rankedCount trunks with the most forks, and the one whose activity is newest, as in a storm on a
	// new trunk. A fork on this host counts localForkFactor times.
	rankedCount     = 3
	localForkFactor = 100
	// updateInterval bounds how long a trunk outlasts its hints, whose expiry is no event.
	updateInterval = time.Minute
	// A trunk's list starts again once one in staleDivisor of its accesses has left the hot set.
	staleDivisor = 4
)

// warmer keeps the hot sets of the hints in this host's caches.
type warmer struct {
	*Service
	// hasUse tells run of a change of uses.
	hasUse chan struct{}
	views  sync.WaitGroup

	mutex  sync.Mutex
	trunks map[uint64]*warmedTrunk
	uses   *simplelru.LRU[uint64, *localUse]
	// updated is closed and replaced after each change of a trunk, and progressed after that or a change of a view.
	updated, progressed chan struct{}
	updateCount         uint64
}

// localUse is what this host knows by itself of the jobs of a source.
type localUse struct {
	// forks includes the calls of WaitUntilWarm.
	forks   forkCount
	history ownerHistory
	// owners were frequent in history, or were requested.
	owners []inode.Owner
	// waiterCount counts the calls of WaitUntilWarm.
	waiterCount int
}

func newWarmer(s *Service) *warmer {
	w := &warmer{
		Service: s, hasUse: make(chan struct{}, 1), trunks: map[uint64]*warmedTrunk{},
		updated: make(chan struct{}), progressed: make(chan struct{}),
	}
	w.uses, _ = simplelru.NewLRU[uint64, *localUse](maxSourceCount, nil) // The size is positive.
	return w
}

// getUse counts a use of source. It needs w.mutex.
func (w *warmer) getUse(source uint64) *localUse {
	use, exists := w.uses.Get(source)
	if !exists {
		use = &localUse{}
		w.uses.Add(source, use)
	}
	use.forks.add(1)
	return use
}

// isAwaited needs w.mutex.
func (w *warmer) isAwaited(source uint64) bool {
	use, isUsed := w.uses.Peek(source)
	return isUsed && use.waiterCount > 0
}

func (w *warmer) recordJob(job Job) {
	source := job.getSource()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	use := w.getUse(source)
	use.history.add(job.Owner)
	previousCount := len(use.owners)
	use.owners = appendOwners(use.owners, use.history.listFrequent())
	if len(use.owners) > previousCount || w.trunks[source] == nil {
		signal(w.hasUse)
	}
}

func (w *warmer) run(ctx context.Context) {
	defer w.views.Wait()
	for {
		changed := w.config.Hints.Watch()
		w.update(ctx)
		select {
		case <-changed:
		case <-w.hasUse:
		case <-time.After(updateInterval):
		case <-ctx.Done():
			return
		}
	}
}

// selectedTrunk is a trunk that has a head.
type selectedTrunk struct {
	listedTrunk
	head hint.Entry
	rank float64
}

// update brings the trunks and their views in line with the hints.
func (w *warmer) update(ctx context.Context) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	previous := w.trunks
	selection := w.selectTrunks()
	w.trunks = map[uint64]*warmedTrunk{}
	for _, selected := range selection {
		newest, err := decodeHead(selected.head.Value)
		if err != nil {
			continue
		}
		t := previous[selected.source]
		if t == nil || !w.applyHotSet(t) {
			t = newWarmedTrunk(selected.source)
			w.applyHotSet(t)
		}
		t.head = newest
		t.headVersion = selected.head.Version
		w.updateViews(ctx, t, selected.owners)
		w.trunks[t.source] = t
	}
	for source, t := range previous {
		if w.trunks[source] != t {
			for _, v := range t.views {
				v.stop()
			}
		}
	}
	w.updateCount++
	broadcast(&w.updated)
	broadcast(&w.progressed)
}

func broadcast(channel *chan struct{}) {
	close(*channel)
	*channel = make(chan struct{})
}

// selectTrunks needs w.mutex, as do applyHotSet and updateViews.
func (w *warmer) selectTrunks() (selected []selectedTrunk) {
	for _, listed := range listTrunks(w.config.Hints) {
		if newest, hasHead := w.config.Hints.Get(formatKey(listed.source, headName)); hasHead {
			selected = append(selected, selectedTrunk{listed, newest, w.rankTrunk(listed)})
		}
	}
	if len(selected) <= rankedCount+1 {
		return selected
	}
	slices.SortFunc(selected, func(first, second selectedTrunk) int { return cmp.Compare(second.rank, first.rank) })
	selected[rankedCount] = slices.MaxFunc(selected[rankedCount:], func(first, second selectedTrunk) int {
		return w.getRecency(first).Compare(w.getRecency(second))
	})
	return selected[:rankedCount+1]
}

// rankTrunk and getRecency favour a trunk that is warmed already, so that two do not keep displacing each other.
func (w *warmer) rankTrunk(listed listedTrunk) float64 {
	if w.isAwaited(listed.source) {
		return math.Inf(1)
	}
	rank := listed.forks.get()
	if use, isUsed := w.uses.Peek(listed.source); isUsed {
		rank += localForkFactor * use.forks.get()
	}
	if w.trunks[listed.source] != nil {
		rank *= 2
	}
	return rank
}

func (w *warmer) getRecency(selected selectedTrunk) time.Time {
	if w.trunks[selected.source] != nil {
		return selected.forks.countedAt.Add(activityInterval)
	}
	return selected.forks.countedAt
}

// applyHotSet appends the accesses that t lacks. It reports false if too many of t's are no longer hot.
func (w *warmer) applyHotSet(t *warmedTrunk) (isCurrent bool) {
	versions := map[string]uint64{}
	for _, entry := range listHotSetHints(w.config.Hints, t.source) {
		versions[entry.Key] = entry.Version
		if t.appliedVersions[entry.Key] == entry.Version {
			continue
		}
		hot := decodeHotSet(entry.Value)
		for _, next := range hot {
			if _, isKnown := t.indexes[next.access]; !isKnown && len(t.accesses) < 2*maxHotCount {
				t.appendAccess(next)
			}
		}
		// The additions to a first set can arrive before it.
		isReplacement := t.appliedVersions[entry.Key] != 0
		if isReplacement && (len(t.accesses)-len(hot))*staleDivisor > len(t.accesses) {
			return false
		}
	}
	t.appliedVersions = versions
	return true
}

// updateViews gives t a view for each of this host's owners and then the fleet's, up to maxOwnerCount.
func (w *warmer) updateViews(ctx context.Context, t *warmedTrunk, fleetOwners []inode.Owner) {
	var owners []inode.Owner
	if use, isUsed := w.uses.Peek(t.source); isUsed {
		owners = slices.Clone(use.owners)
	}
	owners = appendOwners(owners, fleetOwners)
	t.views = slices.DeleteFunc(t.views, func(v *view) bool {
		isObsolete := len(owners) > 0
		if v.owner != nil {
			isObsolete = !slices.Contains(owners, *v.owner)
		}
		if isObsolete {
			v.stop()
		}
		return isObsolete
	})
	for _, owner := range owners {
		if t.findView(owner) == nil {
			w.startView(ctx, t, &owner)
		}
	}
	if len(t.views) == 0 {
		w.startView(ctx, t, nil)
	}
}
