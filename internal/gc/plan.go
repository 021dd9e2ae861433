package gc

import (
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
)

// maxFrontierBytes keeps a narrowing within one command. A workspace with more keeps its references, which is safe.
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
func (c *cycle) planTask(ctx context.Context, v view, task *catalogv1.Task, canPostpone bool) (*plan, error) {
	id := task.GetWorkspaceId()
	isDue := c.isDue(task)
	if !isDue && !task.GetIsDeleted() {
		return nil, nil
	}
	reader := v.newReader()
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
	case !isDue:
		return nil, nil
	case canPostpone && len(inventory.DependentsToNarrow) > 0:
		if c.postponed[id] {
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

func (c *cycle) planTrace(ctx context.Context, reader *catalog.Reader, inventory *catalog.Inventory, p *plan) error {
	// Frontiers must follow every change, or they would keep what the workspace has released.
	isNarrowing := inventory.NeedsNarrowing || len(inventory.Outbound) > 0
	marks := newMarks(inventory.Workspace.GetId(), isNarrowing, c.largeSlots)
	defer marks.slot.release()
	switch err := marks.trace(ctx, c.trees, inventory); {
	case ctx.Err() != nil:
		return ctx.Err()
	case isCorruption(err):
		// Empty frontiers break a cycle of references that nothing live reaches.
		isAbandoned, readErr := reader.IsAbandoned(inventory.Workspace.GetId())
		p.completion.IsNarrowed = isAbandoned
		if !isAbandoned {
			p.corruption = err
		}
		return readErr
	case err != nil:
		p.failure = err
		return c.config.Store.Verify(ctx) // An outage of the whole store ends the cycle.
	}
	p.addDeadPacks(inventory, marks.own)
	p.completion.TraceCost = marks.readNodeCount + 1
	if marks.isNarrowing {
		p.completion.Frontiers = marks.buildFrontiers()
		isUnchanged := !inventory.NeedsNarrowing && slices.EqualFunc(p.completion.Frontiers, inventory.Outbound,
			func(a, b *catalogv1.Frontier) bool { return proto.Equal(a, b) })
		p.completion.IsNarrowed = !isUnchanged && proto.Size(p.completion) <= maxFrontierBytes
		if !p.completion.IsNarrowed {
			p.completion.Frontiers = nil
		}
	}
	return c.planRewrite(ctx, reader, inventory, marks, p.completion)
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
