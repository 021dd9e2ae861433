package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

// executePlans deletes packs from the store before their rows, and ends a task last. After a crash at any step the
// task is still queued, and the next cycle finds the remaining rows dead again.
func (c *cycle) executePlans(ctx context.Context, viewIndex uint64, plans []*plan) error {
	plans = slices.DeleteFunc(plans, func(p *plan) bool { return p == nil || !c.recordPlan(p) })
	deadPacks := map[pack.ID]deadPack{}
	for _, p := range plans {
		maps.Copy(deadPacks, p.deadPacks)
	}
	startTime := time.Now()
	if _, err := c.deleteDeadPacks(ctx, deadPacks); err != nil {
		return err
	}
	addElapsedTime(c.metrics.stepSeconds, "delete", startTime)
	defer addElapsedTime(c.metrics.stepSeconds, "commit", time.Now())
	if err := c.commitPlans(ctx, viewIndex, plans); err != nil {
		return err
	}
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	for _, p := range plans {
		c.totals.DeletedCheckpointCount += uint64(len(p.deadSequences))
		c.totals.DeferredPackCount += uint64(len(p.deferredPacks))
	}
	c.reportProgress()
	return nil
}

// recordPlan updates the cycle's state, and reports whether p is to be executed.
func (c *cycle) recordPlan(p *plan) bool {
	c.stateMutex.Lock()
	defer c.stateMutex.Unlock()
	id := p.completion.GetWorkspaceId()
	if !p.completion.GetIsComplete() {
		c.postponed[id] = true
		return true
	}
	delete(c.postponed, id)
	if p.failure != nil {
		c.skipped[id] = true
		c.totals.FailedWorkspaceCount++
		c.recordFailure(fmt.Errorf("trace workspace %q: %w", p.workspace.GetName(), p.failure))
		return false
	}
	if !c.isDryRun {
		c.recordTrace(id, p.corruption)
	}
	if p.corruption != nil {
		c.skipped[id] = true
		c.totals.DamagedWorkspaceCount++
		c.config.Logger.Error(
			"a tree is unreadable, so its workspace keeps all of its packs and sources; run `tine verify --all`",
			"workspace", p.workspace.GetName(), "workspace_id", id, "error", p.corruption,
		)
		return false
	}
	if p.completion.GetTraceCost() > 0 {
		c.traceCounts[id]++
		c.totals.TracedWorkspaceCount++
	}
	return true
}

// recordFailure keeps the cycle's first failure of a single pack or workspace. It ignores nil.
// It needs stateMutex.
func (c *cycle) recordFailure(err error) {
	if err != nil && c.totals.GetFirstFailure() == "" {
		c.totals.FirstFailure = strings.ToValidUTF8(err.Error(), "\uFFFD")
		c.config.Logger.Warn("collection skips what the store failed on, and continues", "error", err)
	}
}

// recordFailedDeletion needs stateMutex.
func (c *cycle) recordFailedDeletion(err error) {
	c.totals.FailedDeletionCount++
	c.recordFailure(err)
}

// reportProgress adds to the metrics what the cycle has done since the last call. It needs stateMutex.
func (c *cycle) reportProgress() {
	if !c.isDryRun {
		c.metrics.addDifference(c.totals, c.reportedTotals)
		c.reportedTotals = proto.CloneOf(c.totals)
	}
}
