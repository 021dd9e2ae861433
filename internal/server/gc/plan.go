package gc

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

// maxFrontierBytes keeps a narrowing within one command. A workspace with more keeps its references, which is safe,
// until it is abandoned.
const maxFrontierBytes = consensus.MaxCommandBytes / 2

// plan is what to do about one workspace. Making one changes nothing.
type plan struct {
	workspace *catalogv1.Workspace
	deadPacks map[pack.ID]deadPack
	// deferredPacks are dead too, but stay in the store for the newest backup.
	deferredPacks []pack.ID
	deadSequences []uint64
	// completion is committed after the dead rows are gone. It is not complete if the workspace is postponed.
	completion *catalogv1.WorkspaceCollection
	// If corruption or failure is set, nothing of the workspace may be deleted or narrowed. corruption is a tree that
	// is missing or corrupt, and failure a store request that failed while others succeeded.
	corruption, failure error
}

// planTask returns nil for a task that stays in the queue untouched.
func (c *cycle) planTask(
	ctx context.Context, reader *catalog.Reader, task *catalogv1.Task, canPostpone bool,
) (*plan, error) {
	id := task.GetWorkspaceId()
	isDue := c.isDue(task)
	if !isDue && !task.GetIsDeleted() {
		return nil, nil
	}
	inventory, err := reader.GetInventory(id)
	if err != nil {
		return nil, err
	}
	p := &plan{
		workspace: inventory.Workspace, deadSequences: inventory.DeadSequences,
		completion: &catalogv1.WorkspaceCollection{
			WorkspaceId:   id,
			IsComplete:    true,
			IsUnreachable: inventory.IsUnreachable(),
		},
	}
	switch {
	case inventory.IsUnreachable():
		p.addDeadPacks(inventory, newUsage())
		c.replaceGraph(inventory, nil, nil)
	case !isDue:
		return nil, nil
	case canPostpone && len(inventory.DependentsToNarrow) > 0:
		if c.isPostponed(id) {
			return nil, nil
		}
		p.deadSequences = nil
		p.completion.IsComplete = false
		p.completion.DependantsToNarrow = inventory.DependentsToNarrow
	case len(inventory.DeadSequences) > 0 || inventory.NeedsNarrowing || task.GetHasFrontierChange():
		if err := c.planTrace(ctx, reader, inventory, p); err != nil {
			return nil, err
		}
	}
	cluster, err := reader.GetCluster()
	if err != nil || !p.deferPacks(cluster, task, inventory) {
		return nil, err
	}
	return p, nil
}

// isDue keeps the cost of tracing in proportion to the garbage, on a schedule.
func (c *cycle) isDue(task *catalogv1.Task) bool {
	if c.interval == 0 {
		return true
	}
	if time.Since(c.getCorruptionTime(task.GetWorkspaceId())) < corruptionRetryCycleCount*c.interval {
		return false
	}
	return task.GetReleaseCount()*nodesPerRelease >= task.GetTraceCost() ||
		time.Since(time.Unix(0, task.GetQueuedAt())).Abs() >= maxDeferredCycleCount*c.interval
}

// planTrace returns only the errors that end the cycle. It records the others in p.
func (c *cycle) planTrace(ctx context.Context, reader *catalog.Reader, inventory *catalog.Inventory, p *plan) error {
	// Frontiers must follow every change, or they would keep what the workspace has released.
	isNarrowing := inventory.NeedsNarrowing || len(inventory.Outbound) > 0
	marks := newMarks(inventory.Workspace.GetId(), isNarrowing, c.largeSlots)
	defer marks.slot.release()
	if !isNarrowing {
		isPlanned, err := c.planDifference(ctx, inventory, p)
		if isPlanned || err != nil {
			return c.handleTraceError(ctx, reader, p, err)
		}
		marks.graph = newGraph(inventory.Workspace.GetId())
	}
	if err := marks.trace(ctx, c.chooseReader(inventory), inventory); err != nil {
		return c.handleTraceError(ctx, reader, p, err)
	}
	c.metrics.nodeCount.Add(float64(marks.readNodeCount))
	p.addDeadPacks(inventory, marks.own)
	p.completion.TraceCost = marks.readNodeCount + 1
	if marks.isNarrowing {
		if err := p.addFrontiers(reader, inventory, marks.buildFrontiers()); err != nil {
			return err
		}
	}
	if err := c.planRewrite(ctx, reader, inventory, marks, p.completion); err != nil {
		return err
	}
	c.replaceGraph(inventory, marks.graph, p.completion.GetRewriteHint())
	return nil
}

func (c *cycle) handleTraceError(ctx context.Context, reader *catalog.Reader, p *plan, err error) error {
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case isCorruption(err):
		// Empty frontiers break a cycle of references that nothing live reaches.
		isAbandoned, readErr := reader.IsAbandoned(p.workspace.GetId())
		p.completion.IsNarrowed = isAbandoned
		if !isAbandoned {
			p.corruption = err
		}
		return readErr
	case err != nil:
		p.failure = err
		return c.config.Store.Verify(ctx) // An outage of the whole store ends the cycle.
	}
	return nil
}

func (p *plan) addFrontiers(
	reader *catalog.Reader, inventory *catalog.Inventory, frontiers []*catalogv1.Frontier,
) (err error) {
	p.completion.Frontiers = frontiers
	isUnchanged := !inventory.NeedsNarrowing && slices.EqualFunc(frontiers, inventory.Outbound,
		func(a, b *catalogv1.Frontier) bool { return proto.Equal(a, b) })
	if !isUnchanged && proto.Size(p.completion) <= maxFrontierBytes {
		p.completion.IsNarrowed = true
		return nil
	}
	p.completion.Frontiers = nil
	if !isUnchanged {
		// The references may be part of a cycle, which only empty frontiers can break now.
		p.completion.IsNarrowed, err = reader.IsAbandoned(p.workspace.GetId())
	}
	return err
}

// isCorruption reports whether err is a property of stored objects, rather than of one request for them.
func isCorruption(err error) bool {
	code := errcode.Classify(err)
	return code == errcode.Corrupt || code == errcode.Unsupported || code == errcode.LimitExceeded
}

func (p *plan) addDeadPacks(inventory *catalog.Inventory, live *usage) {
	p.deadPacks = map[pack.ID]deadPack{}
	for id, row := range inventory.Packs {
		if live.packs[id] == nil {
			p.deadPacks[id] = newDeadPack(id, row)
		}
	}
}
