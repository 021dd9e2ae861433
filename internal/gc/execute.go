package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/pack"
)

const (
	// maxCommandRowCount keeps a command from delaying the checkpoints that are applied after it.
	maxCommandRowCount = 64
	// workspaceRowCount is the cost of a workspace's own rows, task and references.
	workspaceRowCount = 3
	// frontierBytesPerRow counts frontiers against maxCommandRowCount.
	frontierBytesPerRow = 4 << 10
)

// executePlans deletes packs from the store before their rows, and ends a task last. After a crash at any step the
// task is still queued, and the next cycle finds the remaining rows dead again.
func (c *cycle) executePlans(ctx context.Context, viewIndex uint64, plans []*plan) error {
	plans = slices.DeleteFunc(plans, func(p *plan) bool { return !c.recordPlan(p) })
	deadPacks := map[pack.ID]deadPack{}
	for _, p := range plans {
		maps.Copy(deadPacks, p.deadPacks)
	}
	if _, err := c.deleteDeadPacks(ctx, deadPacks); err != nil {
		return err
	}
	command := &catalogv1.Collect{ViewIndex: viewIndex}
	commandRowCount := 0
	for _, p := range plans {
		c.totals.DeletedCheckpointCount += uint64(len(p.deadSequences))
		c.totals.DeferredPackCount += uint64(len(p.deferredPacks))
		for _, part := range p.splitIntoParts() {
			rowCount := countRows(part)
			if commandRowCount > 0 && commandRowCount+rowCount > maxCommandRowCount {
				if err := c.commitCollection(ctx, command, commandRowCount); err != nil {
					return err
				}
				command = &catalogv1.Collect{ViewIndex: viewIndex}
				commandRowCount = 0
			}
			command.Workspaces = append(command.Workspaces, part)
			commandRowCount += rowCount
		}
	}
	if commandRowCount == 0 {
		return nil
	}
	return c.commitCollection(ctx, command, commandRowCount)
}

// recordPlan updates the cycle's state, and reports whether p is to be executed.
func (c *cycle) recordPlan(p *plan) bool {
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
func (c *cycle) recordFailure(err error) {
	if err != nil && c.totals.GetFirstFailure() == "" {
		c.totals.FirstFailure = strings.ToValidUTF8(err.Error(), "\uFFFD")
		c.config.Logger.Warn("collection skips what the store failed on, and continues", "error", err)
	}
}

// splitIntoParts leaves a dead checkpoint for the last part: as long as one remains, the next cycle traces again.
func (p *plan) splitIntoParts() (parts []*catalogv1.WorkspaceCollection) {
	id := p.completion.GetWorkspaceId()
	for chunk := range slices.Chunk(slices.SortedFunc(maps.Keys(p.deadPacks), pack.ID.Compare), maxCommandRowCount) {
		parts = append(parts, &catalogv1.WorkspaceCollection{WorkspaceId: id, DeadPacks: encodePackIDs(chunk)})
	}
	for chunk := range slices.Chunk(p.deferredPacks, maxCommandRowCount) {
		parts = append(parts, &catalogv1.WorkspaceCollection{WorkspaceId: id, DeferredPacks: encodePackIDs(chunk)})
	}
	remaining := p.deadSequences
	for ; len(remaining) > maxCommandRowCount; remaining = remaining[maxCommandRowCount:] {
		parts = append(parts, &catalogv1.WorkspaceCollection{
			WorkspaceId:   id,
			DeadSequences: remaining[:maxCommandRowCount],
		})
	}
	p.completion.DeadSequences = remaining
	return append(parts, p.completion)
}

func countRows(part *catalogv1.WorkspaceCollection) int {
	count := len(part.GetDeadPacks()) + len(part.GetDeadSequences()) + len(part.GetDependantsToNarrow()) +
		len(part.GetSparsePacks()) + len(part.GetDeferredPacks())
	if part.GetIsComplete() {
		count += workspaceRowCount + len(part.GetFrontiers()) + proto.Size(part)/frontierBytesPerRow
	}
	return count
}

func (c *cycle) commitCollection(ctx context.Context, command *catalogv1.Collect, rowCount int) error {
	response, err := c.target.executeCommand(
		ctx, &catalogv1.Command{Operation: &catalogv1.Command_Collect{Collect: command}}, rowCount,
	)
	queuedIDs, _ := response.([]uint64)
	c.followUps = append(c.followUps, queuedIDs...)
	return err
}
