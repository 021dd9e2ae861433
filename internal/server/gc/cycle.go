package gc

import (
	"cmp"
	"context"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

const (
	// batchSize is the number of workspaces that share one view and one round of deletions.
	batchSize = 256
	// Batches overlap, so that traces, deletions and commits do, and so that a large trace delays only its own batch.
	maxConcurrentBatches = 8
	queuePageSize        = 256 * batchSize
	// A heartbeat may wait behind every runnable goroutine of the traces, so their number follows that of the cores.
	plansPerCore       = 8
	maxConcurrentPlans = 64
	expiryBatchSize    = 64
	// maxTraceCount bounds how often one cycle traces a live workspace, whose writer may keep releasing checkpoints.
	maxTraceCount = 8
	// maxAttemptedPackCount bounds the failed deletions that a cycle remembers. It tries the others twice.
	maxAttemptedPackCount = 100_000
)

// cycle is one run of the collector. Its phases follow each other, and within one no two batches share a workspace.
type cycle struct {
	*Collector
	target target
	// interval is that of the schedule, or 0 if nothing may be deferred.
	interval              time.Duration
	isFullScan, isDryRun  bool
	startedAt             time.Time
	batchSlots, planSlots slots
	commandSlots          slotPool
	// keepsOrphans is the result of Config.PrepareDeletions.
	keepsOrphans, collectsBundles, hasFailedCompaction bool
	// isStoreFull is set from compactObjects to compactInFullStore.
	isStoreFull bool
	// awaitsSpace leaves Collector.flushPause to the next cycle.
	awaitsSpace bool
	// isRetry is set in the cycles of RunFullStoreRetries.
	isRetry bool

	// stateMutex guards the fields below while a phase has several goroutines. Collector.mutex may be taken under it.
	stateMutex             sync.Mutex
	totals, reportedTotals *controlv1.CollectResponse
	// followUps are the workspaces in which the cycle's own commands have made garbage, or asked for narrowing.
	followUps []uint64
	// postponed are the workspaces that wait for their dependents to be narrowed, which saves tracing them twice.
	postponed map[uint64]bool
	// skipped are the workspaces whose trace failed.
	skipped     map[uint64]bool
	traceCounts map[uint64]int
	// attemptedPacks are those that the listing still shows: all of a dry run, and otherwise the failed ones.
	attemptedPacks map[pack.ID]bool
}

func (c *cycle) initialize(collector *Collector) {
	c.Collector = collector
	c.startedAt = time.Now()
	c.planSlots = make(slots, min(plansPerCore*runtime.GOMAXPROCS(0), maxConcurrentPlans))
	c.batchSlots = make(slots, maxConcurrentBatches)
	c.commandSlots = newElasticSlots(baseCommandCount, extraCommandCount, extraCommandInterval)
	if c.isDryRun { // A simulation executes no command beside a read or another command.
		c.batchSlots = make(slots, 1)
		c.commandSlots = make(slots, 1)
	}
	c.totals = &controlv1.CollectResponse{}
	c.postponed = map[uint64]bool{}
	c.skipped = map[uint64]bool{}
	c.traceCounts = map[uint64]int{}
	c.attemptedPacks = map[pack.ID]bool{}
}

func (c *cycle) collectAll(ctx context.Context) (err error) {
	if err := c.expireWorkspaces(ctx); err != nil {
		return err
	}
	if err := c.config.Store.Verify(ctx); err != nil {
		return err
	}
	if c.config.PrepareDeletions != nil {
		var simulation Executor
		if c.isDryRun {
			simulation = func(ctx context.Context, command *catalogv1.Command) (any, error) {
				return c.target.executeCommand(ctx, command, 0)
			}
		}
		c.keepsOrphans, err = c.config.PrepareDeletions(ctx, simulation)
		if err != nil {
			return err
		}
	}
	if err := c.runPhase(ctx, "released", c.collectReleased); err != nil {
		return err
	}
	if err := c.runPhase(ctx, "workspaces", c.collectQueue); err != nil {
		return err
	}
	if err := c.runPhase(ctx, "workspaces", c.collectFollowUps); err != nil {
		return err
	}
	if err := c.runPhase(ctx, "bundles", c.collectBundles); err != nil || c.keepsOrphans {
		return err
	}
	return c.runPhase(ctx, "orphans", c.collectOrphans)
}

func (c *cycle) runPhase(ctx context.Context, name string, run func(context.Context) error) error {
	defer addElapsedTime(c.metrics.phaseSeconds, name, time.Now())
	return run(ctx)
}

func (c *cycle) expireWorkspaces(ctx context.Context) error {
	// A check is rescheduled to after the command's time, so the loop ends.
	var startTime time.Time
	for {
		var ids []uint64
		err := c.target.readView(ctx, func(v view) (err error) {
			reader := v.newReader()
			if startTime.IsZero() {
				startTime = reader.GetSteadyTime(c.config.Catalog.ReadClock())
			}
			ids, err = reader.ListExpiryChecks(startTime, expiryBatchSize)
			return err
		})
		if err != nil || len(ids) == 0 {
			return err
		}
		operation := &catalogv1.Command_ExpireWorkspaces{
			ExpireWorkspaces: &catalogv1.ExpireWorkspaces{WorkspaceIds: ids},
		}
		response, err := c.target.executeCommand(ctx, &catalogv1.Command{Operation: operation}, len(ids))
		if err != nil {
			return err
		}
		expiredCount, _ := response.(uint64)
		c.totals.ExpiredWorkspaceCount += expiredCount
	}
}

// collectQueue makes one pass over the workspaces that existed at its start.
func (c *cycle) collectQueue(ctx context.Context) error {
	var nextID, lastID uint64
	for {
		var tasks []*catalogv1.Task
		err := c.target.readView(ctx, func(v view) (err error) {
			lastID = cmp.Or(lastID, v.lastWorkspaceID)
			tasks, err = v.newReader().ListTasks(nextID, queuePageSize)
			return err
		})
		if err != nil {
			return err
		}
		var ids []uint64
		for _, task := range tasks {
			ids = append(ids, task.GetWorkspaceId())
			nextID = task.GetWorkspaceId() + 1
		}
		if err := c.collectWorkspaces(ctx, ids, true); err != nil {
			return err
		}
		if len(tasks) < queuePageSize || nextID > lastID {
			return nil
		}
	}
}

// collectFollowUps follows garbage from workspace to workspace until it ends.
func (c *cycle) collectFollowUps(ctx context.Context) error {
	for len(c.followUps) > 0 || len(c.postponed) > 0 {
		ids := c.followUps
		canPostpone := true
		if len(ids) == 0 {
			// These wait for each other, or for a dependent that cannot be narrowed.
			ids = slices.Collect(maps.Keys(c.postponed))
			canPostpone = false
			clear(c.postponed)
		}
		c.followUps = nil
		slices.Sort(ids)
		if err := c.collectWorkspaces(ctx, slices.Compact(ids), canPostpone); err != nil {
			return err
		}
	}
	return nil
}

// collectWorkspaces handles the tasks of ids, which are distinct.
func (c *cycle) collectWorkspaces(ctx context.Context, ids []uint64, canPostpone bool) error {
	batches := slices.Collect(slices.Chunk(ids, batchSize))
	return runWithSlots(ctx, c.batchSlots, len(batches), func(ctx context.Context, index int) error {
		return c.collectBatch(ctx, batches[index], canPostpone)
	})
}

// collectBatch plans the tasks of ids in one view, and then carries the plans out.
func (c *cycle) collectBatch(ctx context.Context, ids []uint64, canPostpone bool) error {
	plans := make([]*plan, len(ids))
	var viewIndex uint64
	err := c.target.readView(ctx, func(v view) error {
		defer addElapsedTime(c.metrics.stepSeconds, "trace", time.Now())
		viewIndex = v.index
		return runWithSlots(ctx, c.planSlots, len(ids), func(ctx context.Context, index int) error {
			reader := v.newReader()
			task, err := reader.GetTask(ids[index])
			if err == nil && c.mayPlan(task) {
				plans[index], err = c.planTask(ctx, reader, task, canPostpone)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	return c.executePlans(ctx, viewIndex, plans)
}

// mayPlan is false for a nil task.
func (c *cycle) mayPlan(task *catalogv1.Task) bool {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	id := task.GetWorkspaceId()
	if task == nil || c.skipped[id] {
		return false
	}
	return task.GetIsDeleted() || c.traceCounts[id] < maxTraceCount
}

func (c *cycle) isPostponed(id uint64) bool {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	return c.postponed[id]
}
