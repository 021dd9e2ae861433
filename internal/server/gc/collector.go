// Package gc deletes the packs and catalog rows that nothing can reach, while the cluster runs.
//
// Every decision comes from one committed view of the catalog, and what is dead in a view stays dead. So the collector
// takes no lock, has no grace period, and may be paused, repeated or killed at any step. Its work is a queue of
// workspaces in the catalog, and so follows the garbage. docs/design/garbage-collection.md gives the argument, and
// bundle.go the rules for objects that packs share.
package gc

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/bundle"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

const (
	// A scheduled cycle traces a workspace once it has a release per nodesPerRelease nodes of its last trace,
	// or has waited for maxDeferredCycleCount cycles.
	nodesPerRelease       = 20
	maxDeferredCycleCount = 60
	// corruptionRetryCycleCount is the number of scheduled cycles between two traces of a corrupt workspace.
	corruptionRetryCycleCount = 10
	nodeCacheBytes            = 256 << 20
	// maxCachedWorkspaceBytes bounds the packs of a workspace whose traces use the node cache.
	maxCachedWorkspaceBytes = 64 << 20
)

// Catalog is the replicated catalog, as its leader sees it.
type Catalog interface {
	// OpenView returns a view with every acknowledged command. It fails on a server that is not the leader.
	OpenView(ctx context.Context) (*consensus.View, error)
	// Execute sets the time of command and commits it, and returns its response or rejection.
	Execute(ctx context.Context, command *catalogv1.Command) (any, error)
	// ReadClock returns the time that Execute would set.
	ReadClock() catalog.ClockReading
}

// Executor executes command, and returns its response or rejection.
type Executor func(ctx context.Context, command *catalogv1.Command) (any, error)

// Config configures a Collector. Only ReadPack, PrepareDeletions, IsOverloaded, Logger and Registerer are optional.
type Config struct {
	ClusterID string
	Catalog   Catalog
	Store     *storeid.Verifier
	// ReadPack is Store.Get for a pack, which may be staged. The default reads only the store.
	ReadPack func(ctx context.Context, id pack.ID, offset, length int64) ([]byte, error)
	// ReadRecentPack reads a copy that a server may still have. The result is short where the pack ends.
	ReadRecentPack func(ctx context.Context, extent pack.Extent) (data []byte, isFound bool)
	// StorePacks writes packs, which fit in one object, to a new location for their bundle, and records that.
	StorePacks func(ctx context.Context, id pack.BundleID, packs []bundle.Pack) error
	// IsWritingBundle reports whether this server may still record a number of the bundle id that is open now.
	IsWritingBundle func(id pack.BundleID) bool
	// GetLargestBundleBytes returns the size of the largest object of a bundle that this process has recorded.
	GetLargestBundleBytes func() uint64
	// PauseFlushes keeps staged packs from the store until resume is called.
	PauseFlushes func(ctx context.Context) (resume func(), err error)
	// PrepareDeletions runs before each cycle's first deletion. An error ends the cycle. simulation is nil except in a
	// dry run, which must send its commands there and write nothing.
	PrepareDeletions func(ctx context.Context, simulation Executor) (keepsOrphans bool, err error)
	// IsOverloaded reports whether clients' commands wait for this server. It must not block.
	IsOverloaded func() bool
	// Rate is the highest number of store reads, deleted objects and deleted catalog rows per second.
	Rate       int
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Collector runs one cycle at a time. It is safe for concurrent use.
//
// A cycle holds cycleSlot from its start to its end, and each of its large traces holds one of largeSlots. mutex guards
// the fields below it, and no other lock is taken under it.
type Collector struct {
	config               Config
	pacer                *pacer
	uncachedTrees, trees *snapshot.Reader
	graphs               *graphCache
	metrics              *metrics
	cycleSlot            slots
	// largeSlots are those of largeSlot.
	largeSlots slots
	// collectedBackupIndex is the backup whose released packs are all deleted. cycleSlot guards it.
	collectedBackupIndex uint64
	moveStates           *lru.Cache[objectID, *moveState]
	moveCount            atomic.Uint64
	// flushPause is nil unless a full store has made a cycle pause the flushes. cycleSlot guards it.
	flushPause *flushPause
	// pauseSignal tells RunFullStoreRetries that a flushPause has begun.
	pauseSignal chan struct{}

	mutex sync.Mutex
	// cancelCycle and cycleDone belong to the last cycle that was no dry run. They are nil before the first.
	cancelCycle context.CancelCauseFunc
	cycleDone   chan struct{}
	// corruptionTimes holds the workspaces whose last trace met an unreadable tree.
	corruptionTimes map[uint64]time.Time
}

// New returns a Collector, which does nothing until it is called.
func New(config Config) (*Collector, error) {
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.ReadPack == nil {
		config.ReadPack = config.Store.NewPackReader().Get
	}
	c := &Collector{
		config: config, pacer: newPacer(config.Rate),
		cycleSlot: make(chan struct{}, 1), largeSlots: make(chan struct{}, largeSlotCount),
		corruptionTimes: map[uint64]time.Time{}, pauseSignal: make(chan struct{}, 1),
	}
	c.pacer.isOverloaded = config.IsOverloaded
	source, err := c.newTreeSource()
	if err != nil {
		return nil, err
	}
	c.trees = snapshot.NewReader(source, snapshot.ReaderConfig{NodeCacheBytes: nodeCacheBytes})
	c.uncachedTrees = snapshot.NewReader(source, snapshot.ReaderConfig{NodeCacheBytes: 1})
	c.graphs, err = newGraphCache()
	if err != nil {
		return nil, err
	}
	c.moveStates, err = lru.New[objectID, *moveState](maxMoveStateCount)
	if err != nil {
		return nil, err
	}
	c.metrics, err = registerMetrics(c)
	return c, err
}

// Collect deletes all garbage that the catalog records at the time of the call, and some or all orphans.
func (c *Collector) Collect(
	ctx context.Context, request *controlv1.CollectRequest,
) (*controlv1.CollectResponse, error) {
	// A dry run opens its view after this, because another cycle deletes packs that an earlier view retains.
	if err := c.cycleSlot.acquire(ctx); err != nil {
		return nil, err
	}
	defer c.cycleSlot.release()
	if request.GetDryRun() {
		return c.simulateCycle(ctx, request.GetFullScan())
	}
	return c.runCycle(ctx, &cycle{target: liveTarget{c}, isFullScan: request.GetFullScan()})
}

// CollectDue is Collect for a schedule with the given interval. It defers traces that would cost much and free little.
func (c *Collector) CollectDue(ctx context.Context, interval time.Duration) error {
	if err := c.cycleSlot.acquire(ctx); err != nil {
		return err
	}
	defer c.cycleSlot.release()
	c.pacer.startRamp()
	defer c.pacer.endRamp()
	_, err := c.runCycle(markScheduled(ctx), &cycle{target: liveTarget{c}, interval: interval})
	return err
}

// GetBacklogAge returns for how long the first workspaces of the queue have waited, or 0 if it is empty.
func (c *Collector) GetBacklogAge(ctx context.Context) (age time.Duration, err error) {
	err = liveTarget{c}.readView(ctx, func(v view) error {
		tasks, err := v.newReader().ListTasks(0, batchSize)
		for _, task := range tasks {
			age = max(age, time.Since(time.Unix(0, task.GetQueuedAt())))
		}
		return err
	})
	return age, err
}

func (c *Collector) simulateCycle(
	ctx context.Context, isFullScan bool,
) (response *controlv1.CollectResponse, err error) {
	view, err := c.config.Catalog.OpenView(ctx)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, view.Close()) }()
	simulation, err := catalog.NewSimulation(view, view.Index)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, simulation.Close()) }()
	target := &simulatedTarget{simulation: simulation, startIndex: view.Index, readClock: c.config.Catalog.ReadClock}
	// A dry run is how an operator decides whether to resume collection.
	resume := &controlv1.SetCollectionRequest{RequestId: rand.Text()}
	command := &catalogv1.Command{Operation: &catalogv1.Command_SetCollection{SetCollection: resume}}
	if _, err := target.executeCommand(ctx, command, 0); err != nil {
		return nil, err
	}
	return c.runCycle(ctx, &cycle{target: target, isFullScan: isFullScan, isDryRun: true})
}

// WaitForCycle returns once the cycle that is running, if there is one, has ended.
func (c *Collector) WaitForCycle(ctx context.Context) error {
	err := c.cycleSlot.acquire(ctx)
	if err == nil {
		c.cycleSlot.release()
	}
	return err
}

// runCycle needs cycleSlot.
func (c *Collector) runCycle(ctx context.Context, run *cycle) (*controlv1.CollectResponse, error) {
	run.initialize(c)
	ctx, cancel := context.WithCancelCause(store.WithClass(ctx, store.ClassCollection))
	defer cancel(nil)
	if run.isDryRun {
		return run.totals, run.collectAll(ctx)
	}
	done := make(chan struct{})
	defer close(done)
	c.mutex.Lock()
	c.cancelCycle = cancel
	c.cycleDone = done
	c.mutex.Unlock()
	err := run.collectAll(ctx)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, catalog.ErrCollectionSuspended) {
		err = cause
	}
	run.reportProgress()
	if err == nil {
		c.metrics.recordCompleteCycle(time.Since(run.startedAt))
	}
	return run.totals, err
}

// StopCycle follows a suspension. It returns once the running cycle, if there is one, sends no further request.
func (c *Collector) StopCycle(ctx context.Context) error {
	c.mutex.Lock()
	cancel := c.cancelCycle
	done := c.cycleDone
	c.mutex.Unlock()
	if cancel == nil {
		return nil
	}
	cancel(catalog.ErrCollectionSuspended)
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return errcode.OutcomeUnknown.Errorf("collection is suspended, but its last cycle has not ended: %w", ctx.Err())
	}
}

// chooseReader keeps the nodes of a large workspace, which its graph replaces, from evicting those of all others.
func (c *Collector) chooseReader(inventory *catalog.Inventory) *snapshot.Reader {
	var packBytes uint64
	for _, row := range inventory.Packs {
		packBytes += row.GetSize()
	}
	if packBytes > maxCachedWorkspaceBytes {
		return c.uncachedTrees
	}
	return c.trees
}

// recordTrace notes whether a workspace is corrupt.
func (c *Collector) recordTrace(workspaceID uint64, corruption error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if corruption == nil {
		delete(c.corruptionTimes, workspaceID)
		return
	}
	c.corruptionTimes[workspaceID] = time.Now()
}

func (c *Collector) getCorruptionTime(workspaceID uint64) time.Time {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.corruptionTimes[workspaceID]
}

// ClearCorruption clears the alert, for a server that is no longer the leader.
func (c *Collector) ClearCorruption() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	clear(c.corruptionTimes)
}
