package profile

import (
	"context"
	"maps"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

const (
	// One step loads the directories of maxStepCount accesses. Its fetches all start at once.
	maxStepCount = 512
	// After a commit, a view ignores further ones for this many times as long as it has spent in the filesystem. The
	// second factor applies if this host has had no job of the trunk for idleTime. That host may use 2% of a processor,
	// and the requests' handlers run beside the view.
	commitPauseFactor     = 8
	idleCommitPauseFactor = 200
	idleTime              = time.Minute
	// The delay after a step with a failure doubles between these bounds.
	minFailureDelay = 250 * time.Millisecond
	maxFailureDelay = 5 * time.Minute
)

// view loads a trunk's accesses for one owner. The fields below stop are guarded by warmer.mutex.
type view struct {
	trunk *warmedTrunk
	// owner is nil for the view that only fetches.
	owner *inode.Owner
	stop  context.CancelFunc
	// budget is the number of file bytes that the view may still load.
	budget atomic.Int64

	// The first loadedCount accesses are loaded in root, which is the head of headVersion.
	root        tree.Entry
	headVersion uint64
	loadedCount int
	// directoryCounts has the directories whose later accesses are loaded in root too. It is for takeDirectories.
	directoryCounts map[string]int
	// nextCommitAt ends the pause after a commit.
	nextCommitAt time.Time
	// isReloading is set while the view loads all accesses again, for a commit that has changed too much. Each commit
	// does that to the directories that have hard links.
	isReloading bool
	startedAt   time.Time
}

// step is a view's next work. It loads accesses, or if index is set, what has changed since previousRoot.
type step struct {
	root, previousRoot tree.Entry
	headVersion        uint64
	accesses           []access
	// advanceCount is how far accesses move the view in its trunk.
	advanceCount int
	// directoryCounts replaces those of the view once the step has succeeded.
	directoryCounts map[string]int
	index           *directoryIndex
}

// startView needs w.mutex.
func (w *warmer) startView(ctx context.Context, t *warmedTrunk, owner *inode.Owner) {
	v := &view{trunk: t, owner: owner, startedAt: time.Now()}
	v.budget.Store(w.getLoadLimit())
	ctx, v.stop = context.WithCancel(ctx)
	t.views = append(t.views, v)
	w.views.Go(func() { w.runView(ctx, v) })
}

func (w *warmer) runView(ctx context.Context, v *view) {
	// The kernel keeps the dentries of an attached snapshot until it needs the memory.
	detach := func() {}
	defer func() { detach() }()
	failureDelay := minFailureDelay
	for {
		next, isRunning := w.waitForStep(ctx, v)
		if !isRunning {
			return
		}
		if !w.takeStep(ctx, v, next) {
			tick.Sleep(ctx, failureDelay)
			failureDelay = min(2*failureDelay, maxFailureDelay)
			continue
		}
		failureDelay = minFailureDelay
		detachPrevious := detach
		detach = w.attach(next.root, v.owner)
		detachPrevious()
	}
}

func (w *warmer) attach(root tree.Entry, owner *inode.Owner) (detach func()) {
	if owner != nil {
		if path, err := w.config.Lower.Attach(root, owner.UID, owner.GID); err == nil {
			return func() { _ = w.config.Lower.Detach(path) } // A failure leaves only cached dentries.
		}
	}
	return func() {}
}

func (w *warmer) waitForStep(ctx context.Context, v *view) (_ step, isRunning bool) {
	for ctx.Err() == nil {
		w.mutex.Lock()
		next, isDue := w.planStep(v)
		updated := w.updated
		var pauseEnd <-chan time.Time
		if v.headVersion != v.trunk.headVersion {
			pauseEnd = time.After(time.Until(v.nextCommitAt))
		}
		w.mutex.Unlock()
		if isDue {
			return next, true
		}
		select {
		case <-updated:
		case <-pauseEnd:
		case <-ctx.Done():
		}
	}
	return step{}, false
}

// planStep needs w.mutex.
func (w *warmer) planStep(v *view) (next step, isDue bool) {
	t := v.trunk
	if v.loadedCount == 0 {
		v.directoryCounts = map[string]int{}
		v.root = t.head.root
		v.headVersion = t.headVersion
	}
	mayCommit := !time.Now().Before(v.nextCommitAt) || w.isAwaited(t.source)
	if v.headVersion != t.headVersion && mayCommit {
		if t.byDirectory == nil || len(t.byDirectory.accesses) < v.loadedCount {
			t.byDirectory = newDirectoryIndex(t.accesses)
		}
		return step{root: t.head.root, headVersion: t.headVersion, previousRoot: v.root, index: t.byDirectory}, true
	}
	var indexes []int
	for index := v.loadedCount; index < len(t.accesses) && len(indexes) < maxStepCount; index++ {
		indexes = append(indexes, index)
	}
	next = step{root: v.root, headVersion: v.headVersion, advanceCount: len(indexes)}
	next.accesses, next.directoryCounts = t.takeDirectories(indexes, v.loadedCount, v.directoryCounts)
	return next, len(indexes) > 0
}

// takeStep reports whether the step has succeeded.
func (w *warmer) takeStep(ctx context.Context, v *view, next step) bool {
	isUrgent := func() bool {
		w.mutex.Lock()
		defer w.mutex.Unlock()
		return w.isAwaited(v.trunk.source)
	}
	w.pacer.waitUntilIdle(ctx, maxWait, isUrgent)
	accesses := next.accesses
	budget := &v.budget
	if next.index != nil {
		var isSmall bool
		accesses, isSmall = next.index.listChanges(ctx, w.config.Reader, next.previousRoot, next.root)
		if !isSmall {
			w.restartView(v)
			return true
		}
		budget = new(atomic.Int64) // The changed files replace others.
		budget.Store(w.getLoadLimit())
	}
	remainingBytes := budget.Load()
	l := w.newLoader(next.root, v.owner, reasonHot, budget)
	l.isUrgent = isUrgent
	isComplete := l.load(ctx, accesses)

	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !isComplete {
		budget.Store(remainingBytes)
		w.metrics.failedSteps.Inc()
		return false
	}
	v.root = next.root
	v.headVersion = next.headVersion
	v.loadedCount += next.advanceCount
	if next.index != nil {
		clear(v.directoryCounts) // The index may lack the accesses beyond loadedCount.
	}
	maps.Copy(v.directoryCounts, next.directoryCounts)
	if next.index != nil || v.isReloading {
		pause := time.Duration(l.preloadTime.Load()) * w.getCommitPauseFactor(v.trunk)
		v.nextCommitAt = time.Now().Add(max(time.Until(v.nextCommitAt), 0) + pause)
	}
	v.isReloading = v.isReloading && v.loadedCount < len(v.trunk.accesses)
	broadcast(&w.progressed)
	return true
}

// getCommitPauseFactor needs w.mutex.
func (w *warmer) getCommitPauseFactor(t *warmedTrunk) time.Duration {
	if use, isUsed := w.uses.Peek(t.source); isUsed && time.Since(use.forks.countedAt) < idleTime {
		return commitPauseFactor
	}
	viewCount := 0
	for _, other := range w.trunks {
		viewCount += len(other.views)
	}
	return time.Duration(idleCommitPauseFactor * max(viewCount, 1))
}

func (w *warmer) restartView(v *view) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	v.loadedCount = 0
	v.isReloading = true
	v.budget.Store(w.getLoadLimit())
}
