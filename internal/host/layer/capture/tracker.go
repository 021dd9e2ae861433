// Package capture finds the changes in a layer's upper directory and takes point-in-time images of them.
//
// A Tracker keeps two versions of the upper tree in memory: the latest that it scanned, and the one that the
// workspace's head was built from. Hints say which names a scan must examine; signatures say what changed.
package capture

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/gate"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

// Config connects a Tracker to its layer.
type Config struct {
	// Root is the directory that contains the upper directory.
	Root int
	Gate *gate.Gate
	// Subscription may be nil. Every scan is then a full one.
	Subscription *watch.Subscription
	Clock        Clock
	// MaxNameCount bounds the names in the layer. Hard links and whiteouts take no inode, so no other limit does.
	MaxNameCount int64
	// SpoolDirectory is outside the layers' filesystem.
	SpoolDirectory string
	// SpoolMemory is the budget, in bytes, for the copies that all trackers hold in memory while the disk is full.
	SpoolMemory *semaphore.Weighted
	// ReserveSpace is called before byteCount bytes are spooled.
	ReserveSpace func(byteCount int64)
	// StartPause holds the mount's opens, and what pause names, until resume is called.
	// It gives errcode.Unavailable if the volume cannot be frozen.
	StartPause func(ctx context.Context, pause Pause) (resume func(), err error)
	// PrepareSearch looks up paths, relative to the mount's root, which could wait for the locks of a pause.
	// Each call of search returns the Access to each of them at that time, and may be made in a pause.
	PrepareSearch func(paths []string) (search func() []Access)
	// ObserveScan and ObservePause feed metrics.
	ObserveScan  func(isFull bool, examinedCount int64)
	ObservePause func(time.Duration)
}

// Tracker finds the changes of one layer. It is safe for concurrent use.
//
// index is the upper directory as of the last successful scan, and committed is the version of it that the head holds.
// A scan examines only the names in the Subscription's hints, unless those are incomplete or needsFullScan is set. A
// failed scan returns its hints, so that the next one misses no change. index is nil after Close.
//
// lock is taken before the mutexes of aliases and of the watch.Group.
type Tracker struct {
	config   Config
	aliases  *aliases
	progress *progress
	// committed is nil if the head's relation to the layer is unknown.
	committed atomic.Pointer[node]
	newPolicy atomic.Pointer[Policy]
	// storedMoves caches readMoves.
	storedMoves atomic.Pointer[[]moves]

	// lock is a mutex that a context can stop waiting for. It guards the fields below.
	lock          chan struct{}
	index         *index
	history       history
	links         linkTracker
	policy        *Policy
	needsFullScan bool
	// needsRenameCheck makes the next scan examine the directories of index.replacements.
	needsRenameCheck bool
	// hasRecentChange is true if the last scan saw a timestamp of the current tick of a coarse clock.
	hasRecentChange bool
}

// NewTracker returns a tracker for a layer with an unknown history.
func NewTracker(config Config) *Tracker {
	return &Tracker{
		config: config, aliases: &aliases{byInode: map[watch.Inode]alias{}}, lock: make(chan struct{}, 1),
		index: newIndex(nil), history: newHistory(), policy: &Policy{}, needsFullScan: true,
		progress: &progress{},
		links:    newLinkTracker(),
	}
}

// NewEmptyTracker returns a tracker for a layer that was never mounted, and so equals the head.
func NewEmptyTracker(ctx context.Context, config Config) (*Tracker, error) {
	tracker := NewTracker(config)
	if err := tracker.scan(ctx); err != nil {
		return nil, err
	}
	tracker.committed.Store(tracker.index.root)
	tracker.history = newHistory()
	return tracker, nil
}

// Reset makes the next capture a full scan, relative to the base.
func (t *Tracker) Reset() { t.committed.Store(nil) }

// SetPolicy replaces the policy. If its rules are new, the next scan is a full one.
func (t *Tracker) SetPolicy(policy Policy) { t.newPolicy.Store(&policy) }

// Close waits for the running scan. Every later one fails, so the volume may then be closed.
func (t *Tracker) Close() {
	t.lock <- struct{}{}
	defer t.releaseLock()
	t.index = nil
}

func (t *Tracker) acquireLock(ctx context.Context) error {
	select {
	case t.lock <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	if t.index == nil {
		t.releaseLock()
		return errors.New("the layer is closed")
	}
	return nil
}

func (t *Tracker) releaseLock() { <-t.lock }

func (t *Tracker) applyNewPolicy() {
	if policy := t.newPolicy.Swap(nil); policy != nil {
		t.needsFullScan = t.needsFullScan || policy.Rules != t.policy.Rules
		t.policy = policy
	}
}

// newIndependentTracker returns a tracker of the same layer that has no hints and no result of an earlier scan.
func (t *Tracker) newIndependentTracker() *Tracker {
	t.applyNewPolicy()
	config := t.config
	config.Subscription = nil
	independent := NewTracker(config)
	independent.policy = t.policy
	independent.progress = t.progress
	independent.aliases = t.aliases // A read-only switch may still be flagging the files.
	return independent
}

// skipCorruptDirectories applies Options.SkipsCorruptDirectories until restore is called. That discards what was found
// meanwhile, because an operator may put the directories' packs back.
func (t *Tracker) skipCorruptDirectories() (restore func()) {
	t.applyNewPolicy()
	policy := t.policy
	links := t.links
	tolerant := *policy
	tolerant.Reader = policy.Reader.WithoutCorruptDirectories()
	t.policy = &tolerant
	t.links = newLinkTracker()
	return func() {
		if t.policy == &tolerant {
			t.policy = policy
		}
		t.links = links
		t.needsFullScan = true
	}
}

// takeHints returns incomplete hints if events in a directory of this layer were dropped.
func (t *Tracker) takeHints() *watch.Hints {
	hints := t.config.Subscription.TakeHints()
	for inode := range hints.UnroutedDirectories {
		if _, isFound := t.index.findDirectory(inode); isFound {
			return &watch.Hints{Incomplete: true}
		}
	}
	return hints
}

// scan updates the index with every operation that completed before the call.
func (t *Tracker) scan(ctx context.Context) error {
	t.applyNewPolicy()
	hints := t.takeHints()
	isFull := t.needsFullScan || hints.Incomplete
	scanner := &scanner{
		ctx: ctx, tracker: t, hints: hints, candidates: t.index.findCandidates(hints, t.needsRenameCheck),
		helpers: make(chan struct{}, helperCount),
	}
	previous := t.index.root
	at := position{
		parent: t.config.Root, name: overlay.UpperDirectory, isFull: isFull,
		knowsOpens: !isFull || t.config.Subscription == nil,
	}
	root, err := scanner.examineDirectory(at, previous)
	if err == nil && root == nil {
		err = errors.New("the layer has no upper directory")
	}
	if err == nil && t.policy.Base.HasLinks() {
		root, err = scanner.examineIndex(at, root, previous)
	}
	if err == nil {
		err = t.checkLimits(root)
	}
	if err != nil {
		t.config.Subscription.ReturnHints(hints)
		return err
	}
	t.needsFullScan = false
	t.needsRenameCheck = false
	t.hasRecentChange = scanner.hasRecentChange.Load()
	t.config.ObserveScan(isFull, scanner.examinedCount.Load())
	defer t.progress.beginComputation()()
	t.history.recordScan(t.index, root, hints)
	return nil
}
