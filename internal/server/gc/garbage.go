package gc

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// maxGarbageTraceCount bounds the traces of one IsGarbage.
const maxGarbageTraceCount = 4

// IsGarbage reports whether the pack id is an orphan, or is registered and unreachable. The row of such a pack outlives
// its keys, so this repeats the collector's decision, in a view that follows the call. It keeps no state, and so also
// covers the deletions of an earlier leader.
func (c *Collector) IsGarbage(ctx context.Context, id pack.ID) (bool, error) {
	var corruptTaskIndex uint64
	for range maxGarbageTraceCount {
		isGarbage, taskIndex, err := c.tracePack(ctx, id)
		if err == nil || taskIndex == 0 || !isCorruption(err) {
			return isGarbage, err
		}
		// A tree that is live in one view can be collected during the trace only after a release, which moves the task.
		if taskIndex == corruptTaskIndex {
			return false, nil // A corrupt workspace keeps all of its packs.
		}
		corruptTaskIndex = taskIndex
	}
	return false, errcode.Unavailable.Errorf("the workspace of pack %s changed during each of %d traces",
		id, maxGarbageTraceCount)
}

// tracePack decides in one view. taskIndex is that of the workspace's task, or 0 if the decision needed no trace.
func (c *Collector) tracePack(ctx context.Context, id pack.ID) (isGarbage bool, taskIndex uint64, err error) {
	opened, err := c.config.Catalog.OpenView(ctx)
	if err != nil {
		return false, 0, err
	}
	defer func() { err = errors.Join(err, opened.Close()) }()
	reader := catalog.NewReader(opened)
	row, err := reader.GetPack(id)
	if err != nil {
		return false, 0, err
	}
	if row == nil {
		isGarbage, err = reader.IsOrphan(id, opened.Index)
		return isGarbage, 0, err
	}
	// A workspace leaves the queue only after the rows of its dead packs are gone.
	task, err := reader.GetTask(id.Workspace)
	if task == nil || err != nil {
		return false, 0, err
	}
	inventory, err := reader.GetInventory(id.Workspace)
	if err != nil {
		return false, 0, err
	}
	marks := newMarks(id.Workspace, false, c.largeSlots)
	defer marks.slot.release()
	err = marks.trace(ctx, c.chooseReader(inventory), inventory)
	return err == nil && marks.own.packs[id] == nil, task.GetIndex(), err
}
