package profile

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/hint"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// The pause after an addition starts at minPublishDelay, and grows by publishDelayStep for each that is still a
	// hint. So a storm's first jobs teach the hosts at once, and a steady stream takes about a hundred hints.
	minPublishDelay  = 20 * time.Millisecond
	publishDelayStep = 5 * time.Millisecond
	additionLifetime = 30 * time.Second
	// The whole set is written once it has not grown for saveQuietTime, and at least twice in an additionLifetime.
	// Every host gets it again, so after a save the next one waits for as long as it takes at saveBytesPerSecond.
	saveQuietTime      = time.Second
	saveBytesPerSecond = 32 << 10
	maxSaveDelay       = additionLifetime / 2
	// Every host loads a hot set, so a large fleet makes a source a trunk only at one fork for hostsPerFork hosts.
	hostsPerFork = 32
	// activityInterval is how often forks renew the activity.
	activityInterval = 10 * time.Minute
	// maxLearnedCount bounds the accesses that a learner holds for all trunks, at about 200 bytes each.
	maxLearnedCount = 2 * (maxCountedCount + maxHotCount)
)

// learner turns the reports of jobs into the hints of their trunks. mutex guards trunks and their fields.
type learner struct {
	hints        *hint.Board
	getHostCount func() uint64
	// hasWork tells run that a trunk has something to publish.
	hasWork chan struct{}

	mutex  sync.Mutex
	trunks *simplelru.LRU[uint64, *learnedTrunk]
}

// learnedTrunk is a source that jobs have forked. It is a trunk once it has an activity.
type learnedTrunk struct {
	*hotSet
	source uint64
	owners ownerHistory
	// windowForkCount jobs have started since windowStart, and unpublishedForkCount since the activity was written.
	windowStart                           time.Time
	windowForkCount, unpublishedForkCount int
	// wasActive means that the trunk's activity has existed, so its absence is a deletion.
	wasActive bool
	// unpublished are the hot accesses that are in no hint.
	unpublished []sizedAccess
	// firstUnsavedAt and lastUnsavedAt are the times of the additions that the hint of the whole set lacks, or zero.
	firstUnsavedAt, lastUnsavedAt time.Time
	savedAt                       time.Time
	// knownVersions has the hints of the hot set that hotSet includes, by key.
	knownVersions map[string]uint64
}

func newLearner(hints *hint.Board, getHostCount func() uint64) *learner {
	l := &learner{hints: hints, getHostCount: getHostCount, hasWork: make(chan struct{}, 1)}
	l.trunks, _ = simplelru.NewLRU[uint64, *learnedTrunk](maxSourceCount, nil) // The size is positive.
	return l
}

// addReport reports whether the source of request is a trunk. An ignored job counts only as a fork.
func (l *learner) addReport(request report, isIgnored bool) (isTrunk bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	t, isKnown := l.trunks.Get(request.Source)
	if !isKnown || l.isForgotten(t) {
		t = &learnedTrunk{hotSet: newHotSet(), source: request.Source}
		l.trunks.Add(request.Source, t)
		l.adoptHints(t)
	}
	now := time.Now()
	if request.IsFirst {
		if !isIgnored {
			t.jobCount++
		}
		t.owners.add(request.Owner)
		l.renewActivity(t)
	}
	threshold := t.getThreshold(int(l.getHostCount()))
	for _, miss := range request.misses {
		miss.group = groupID(request.JobID)
		if t.addMiss(miss, request.Workspace, threshold, now) {
			t.unpublished = append(t.unpublished, miss)
		}
	}
	if t.wasActive && (len(t.unpublished) > 0 || !t.firstUnsavedAt.IsZero()) {
		signal(l.hasWork)
	}
	if request.IsFirst {
		l.limitMemory()
	}
	return t.wasActive
}

func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

func (l *learner) isForgotten(t *learnedTrunk) bool {
	_, isActive := l.hints.Get(formatKey(t.source, activityName))
	t.wasActive = t.wasActive || isActive
	return t.wasActive && !isActive
}

func (l *learner) limitMemory() {
	learnedCount := 0
	for _, t := range slices.Backward(l.trunks.Values()) {
		learnedCount += len(t.counts) + len(t.members)
		if learnedCount > maxLearnedCount {
			l.trunks.Remove(t.source) // Its hints stay, and its next job adopts them.
		}
	}
}

// renewActivity follows a fork. It starts the activity of a source that is forked often.
func (l *learner) renewActivity(t *learnedTrunk) {
	if time.Since(t.windowStart) >= limits.FrequentForkWindow {
		t.windowStart = time.Now()
		t.windowForkCount = 0
	}
	t.windowForkCount++
	t.unpublishedForkCount++
	entry, isActive := l.hints.Get(formatKey(t.source, activityName))
	minForkCount := max(limits.FrequentForkCount, int(l.getHostCount())/hostsPerFork)
	if !isActive && t.windowForkCount < minForkCount {
		return
	}
	previous := decodeActivity(entry)
	next := activity{previous.forks, t.owners.listFrequent()}
	next.forks.add(float64(t.unpublishedForkCount))
	isDue := time.Until(entry.ExpiresAt) < trunkLifetime-activityInterval
	if !isDue || len(t.owners.owners) < ownerHistoryLength {
		// An owner leaves only at a renewal, and only if a whole history lacks it.
		next.owners = appendOwners(slices.Clone(previous.owners), next.owners)
	}
	hasDoubled := next.forks.get() >= 2*previous.forks.get()
	if isDue || hasDoubled || !slices.Equal(next.owners, previous.owners) {
		l.hints.Put(formatKey(t.source, activityName), next.encode(), trunkLifetime)
		t.unpublishedForkCount = 0
	}
	t.wasActive = true
	if saved, exists := l.hints.Get(formatKey(t.source, hotSetName)); exists && needsRenewal(saved) {
		t.markUnsaved()
	}
}

// appendOwners appends those of added that owners lacks, up to maxOwnerCount in all.
func appendOwners(owners, added []inode.Owner) []inode.Owner {
	for _, owner := range added {
		if len(owners) < maxOwnerCount && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	return owners
}

func (t *learnedTrunk) markUnsaved() {
	t.lastUnsavedAt = time.Now()
	if t.firstUnsavedAt.IsZero() {
		t.firstUnsavedAt = t.lastUnsavedAt
	}
}

// adoptHints adds what another coordinator has published, before this one or beside it.
func (l *learner) adoptHints(t *learnedTrunk) {
	versions := map[string]uint64{}
	for _, entry := range listHotSetHints(l.hints, t.source) {
		versions[entry.Key] = entry.Version
		if t.knownVersions[entry.Key] == entry.Version {
			continue
		}
		_, name := parseKey(entry.Key)
		for _, adopted := range decodeHotSet(entry.Value) {
			if t.add(adopted, time.Unix(0, int64(entry.Version))) && name != hotSetName {
				t.markUnsaved()
			}
		}
	}
	t.knownVersions = versions
}

// listHotSetHints returns the whole set, if there is one, and then the additions in their order.
func listHotSetHints(hints *hint.Board, source uint64) []hint.Entry {
	listed := hints.List(formatKey(source, hotSetName+"/"))
	if saved, exists := hints.Get(formatKey(source, hotSetName)); exists {
		return slices.Insert(listed, 0, saved)
	}
	return listed
}

func (l *learner) run(ctx context.Context) {
	var retry <-chan time.Time
	for {
		select {
		case <-l.hasWork:
		case <-retry:
		case <-ctx.Done():
			return
		}
		additionCount, hasUnsaved := l.publishAll()
		retry = nil
		if hasUnsaved {
			retry = time.After(saveQuietTime)
		}
		tick.Sleep(ctx, minPublishDelay+time.Duration(additionCount)*publishDelayStep)
	}
}

// publishAll returns the number of additions that are hints, of the trunks that have a new one.
func (l *learner) publishAll() (additionCount int, hasUnsaved bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, t := range l.trunks.Values() {
		if !t.wasActive || l.isForgotten(t) {
			continue
		}
		if len(t.unpublished) > 0 {
			l.adoptHints(t)
			l.putHotSet(t, fmt.Sprintf("%s/%x", hotSetName, rand.Uint64()), t.unpublished, additionLifetime)
			t.unpublished = nil
			t.markUnsaved()
			additionCount += len(t.knownVersions)
		}
		// Until the hints are loaded, a save could replace a larger set that the servers hold.
		if t.isSaveDue() && l.hints.IsLoaded() {
			l.adoptHints(t)
			l.putHotSet(t, hotSetName, t.listAccesses(), trunkLifetime)
			t.firstUnsavedAt = time.Time{}
			t.savedAt = time.Now()
		}
		hasUnsaved = hasUnsaved || !t.firstUnsavedAt.IsZero()
	}
	return additionCount, hasUnsaved
}

func (t *learnedTrunk) isSaveDue() bool {
	saveInterval := time.Duration(t.encodedBytes) * time.Second / saveBytesPerSecond
	if t.firstUnsavedAt.IsZero() || time.Since(t.savedAt) < saveInterval {
		return false
	}
	return time.Since(t.lastUnsavedAt) >= saveQuietTime || time.Since(t.firstUnsavedAt) >= maxSaveDelay
}

func (l *learner) putHotSet(t *learnedTrunk, name string, accesses []sizedAccess, lifetime time.Duration) {
	key := formatKey(t.source, name)
	l.hints.Put(key, encodeHotSet(accesses), lifetime)
	written, _ := l.hints.Get(key)
	t.knownVersions[key] = written.Version
}
