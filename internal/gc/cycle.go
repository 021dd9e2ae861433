package gc

import (
	"context"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/pack"
)

const (
	// batchSize is the number of workspaces that share one view and one round of deletions.
	batchSize = 256
	// A heartbeat may wait behind every runnable goroutine of the traces, so their number follows that of the cores.
	plansPerCore       = 8
	maxConcurrentPlans = 64
	expiryBatchSize    = 64
	// maxTraceCount bounds how often one cycle traces a live workspace, whose writer may keep releasing checkpoints.
	maxTraceCount = 8
	// maxAttemptedPackCount bounds the failed deletions that a cycle remembers. It tries the others twice.
	maxAttemptedPackCount = 100_000
)

// cycle is one run of the collector.
type cycle struct {
	*Collector
	target target
	// interval is that of the schedule, or 0 if nothing may be deferred.
	interval             time.Duration
	isFullScan, isDryRun bool
	startedAt            time.Time
	totals               *controlv1.CollectResponse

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

func (c *cycle) collectAll(ctx context.Context) (err error) {
	if err := c.expireWorkspaces(ctx); err != nil {
		return err
	}
	if err := c.config.Store.Verify(ctx); err != nil {
		return err
	}
	var keepsOrphans bool
	if c.config.PrepareDeletions != nil && !c.isDryRun {
		keepsOrphans, err = c.config.PrepareDeletions(ctx)
		if err != nil {
			return err
		}
	}
	if err := c.collectReleased(ctx); err != nil {
		return err
	}
	if err := c.collectQueue(ctx); err != nil {
		return err
	}
	if err := c.collectFollowUps(ctx); err != nil || keepsOrphans {
		return err
	}
	return c.collectOrphans(ctx)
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
	for isDone := false; !isDone; {
		err := c.collectBatch(ctx, true, func(v view) ([]*catalogv1.Task, error) {
			if nextID == 0 {
				lastID = v.lastWorkspaceID
			}
			tasks, err := v.newReader().ListTasks(nextID, batchSize)
			isDone = len(tasks) < batchSize
			if !isDone {
				nextID = tasks[len(tasks)-1].GetWorkspaceId() + 1
				isDone = nextID > lastID
			}
			return tasks, err
		})
		if err != nil {
			return err
		}
	}
	return nil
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
		for batch := range slices.Chunk(slices.Compact(ids), batchSize) {
			err := c.collectBatch(ctx, canPostpone, func(v view) ([]*catalogv1.Task, error) {
				return c.loadTasks(v, batch)
			})
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cycle) loadTasks(v view, ids []uint64) (tasks []*catalogv1.Task, err error) {
	reader := v.newReader()
	for _, id := range ids {
		task, err := reader.GetTask(id)
		if err != nil {
			return nil, err
		}
		if task != nil && !c.skipped[id] && (task.GetIsDeleted() || c.traceCounts[id] < maxTraceCount) {
			tasks = append(tasks, task)
		}
	}
	return tasks, nil
}

// collectBatch plans the tasks that selectTasks finds in one view, and then carries the plans out.
func (c *cycle) collectBatch(
	ctx context.Context, canPostpone bool, selectTasks func(view) ([]*catalogv1.Task, error),
) error {
	var plans []*plan
	var viewIndex uint64
	err := c.target.readView(ctx, func(v view) error {
		tasks, err := selectTasks(v)
		if err != nil {
			return err
		}
		plans = make([]*plan, len(tasks))
		viewIndex = v.index
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(min(plansPerCore*runtime.GOMAXPROCS(0), maxConcurrentPlans))
		for index, task := range tasks {
			group.Go(func() (err error) {
				plans[index], err = c.planTask(ctx, v, task, canPostpone)
				return err
			})
		}
		return group.Wait()
	})
	if err != nil {
		return err
	}
	return c.executePlans(ctx, viewIndex, slices.DeleteFunc(plans, func(p *plan) bool { return p == nil }))
}
