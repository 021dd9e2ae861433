package traffic

import (
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// agent is a sequential client with at most one mount. So the contents of that mount are known exactly at each call.
type agent struct {
	*recorder
	index  int
	random *rand.Rand
	// requestedKind and takeoverWorkspace are empty unless a fault needs a call; see readRequests.
	requestedKind     history.Kind
	takeoverWorkspace string

	// The fields below follow from the agent's operations alone; see observe.
	mount *agentMount
	// pending is a mutating call whose result an earlier process did not record.
	pending *history.Operation
}

type agentMount struct {
	id, workspace string
	// firstSequence is the one at which the mount began.
	firstSequence, sequence uint64
	// needsScan is true until a scan has shown what a new mount, a restore, a failed edit or a power loss left.
	needsScan   bool
	needsStatus bool
	isFenced    bool
	isRescued   bool
	isForgotten bool
	// mayLackBase is true for a mount of a staged checkpoint until a scan succeeds.
	mayLackBase bool
	// hasFailedScan is true if the last scan failed while isForgotten was set.
	hasFailedScan bool
	// isWriteRejected is true from a failed edit until one that writes succeeds.
	isWriteRejected bool
	// hasUnsavedEdit is true from a write to a file of the trunk until the next edit, checkpoint or restore.
	hasUnsavedEdit bool
}

// getLength returns the workspace's count of checkpoints, or the mount's if a restore of the catalog made that unknown.
func (m *agentMount) getLength() uint64 {
	if m.firstSequence >= history.MinRestoredSequence {
		return m.sequence - m.firstSequence
	}
	return m.sequence
}

// getMountID returns the mount that the agent has or is making, or "".
func (a *agent) getMountID() string {
	switch {
	case a.mount != nil:
		return a.mount.id
	case a.pending != nil:
		return a.pending.MountID
	default:
		return ""
	}
}

// replay restores the state that the agent had in the previous process.
func (a *agent) replay(operations []*history.Operation) {
	for _, operation := range operations {
		if operation.Agent != a.index {
			continue
		}
		switch a.pending = nil; {
		case operation.Result != nil:
			a.observe(operation)
		case isMutatingCall(operation.Kind):
			a.pending = operation
		}
	}
	if a.mount != nil {
		a.mount.needsScan = true
		a.mount.needsStatus = true
	}
}

func isMutatingCall(kind history.Kind) bool {
	switch kind {
	case history.Fork, history.Mount, history.Save, history.Restore, history.Unmount, history.Discard, history.Rescue,
		history.Delete:
		return true
	default:
		return false
	}
}

// observe updates the agent's state from a finished operation.
func (a *agent) observe(o *history.Operation) {
	checkpoint, hasCheckpoint := o.GetCheckpoint()
	if (o.Kind == history.Fork || o.Kind == history.Mount) && o.IsAcknowledged() {
		a.mount = &agentMount{
			id:            o.MountID,
			workspace:     o.Workspace,
			firstSequence: checkpoint.Sequence,
			needsScan:     true,
			mayLackBase:   o.Result.IsStaged,
		}
	}
	m := a.mount
	if m == nil || o.MountID != m.id {
		return
	}
	if hasCheckpoint && checkpoint.Workspace == m.workspace {
		m.sequence = checkpoint.Sequence
	}
	m.isFenced = m.isFenced || o.HasFailedWith(client.Fenced) || o.Result.State == "fenced"
	m.isForgotten = m.isForgotten || o.Result.IsForgotten
	m.needsStatus = !o.IsAcknowledged() && o.Kind != history.Status
	switch o.Kind {
	case history.Scan:
		m.needsScan = !o.IsAcknowledged()
		m.mayLackBase = m.mayLackBase && m.needsScan
		m.hasFailedScan = m.needsScan && m.isForgotten
	case history.Edit:
		m.needsScan = !o.IsAcknowledged()
		m.isWriteRejected = !o.IsAcknowledged() || m.isWriteRejected && !o.Files.HasContent()
		m.hasUnsavedEdit = o.IsAcknowledged() && writesTrunkFile(o)
	case history.Save:
		m.hasUnsavedEdit = false
	case history.Restore:
		m.needsScan = true
		m.hasUnsavedEdit = false
	case history.Rescue:
		m.isRescued = o.IsAcknowledged()
	case history.Status:
		if o.HasFailedWith(client.NotFound) {
			a.mount = nil
		}
	case history.Unmount, history.Discard:
		if o.IsAcknowledged() {
			a.mount = nil
		}
	}
}

// run works until loadCtx ends, and then saves and removes the mount.
func (a *agent) run(ctx, loadCtx context.Context) error {
	if a.pending != nil {
		if err := a.resolveCall(ctx, a.pending, true); err != nil {
			return err
		}
		a.observe(a.pending)
	}
	var last *history.Operation
	for loadCtx.Err() == nil || a.mount != nil {
		if ctx.Err() != nil {
			return fmt.Errorf(
				"%w: the last operation was %v, with result %+v", context.Cause(ctx), last, getResult(last),
			)
		}
		isDraining := loadCtx.Err() != nil
		if err := a.readRequests(isDraining); err != nil {
			return err
		}
		operation, changes := a.chooseOperation(ctx, isDraining)
		if operation == nil {
			continue
		}
		if err := a.execute(ctx, operation, changes); err != nil {
			return err
		}
		last = operation
		if !operation.IsAcknowledged() {
			sleep(ctx, retryDelay)
		}
	}
	return a.writer.Append(&history.Operation{Kind: history.Finish, Agent: a.index})
}

func getResult(operation *history.Operation) *history.Result {
	if operation == nil {
		return nil
	}
	return operation.Result
}

func (a *agent) execute(ctx context.Context, operation *history.Operation, changes []change) (err error) {
	operation.Agent = a.index
	if isMutatingCall(operation.Kind) || operation.Kind == history.Edit {
		err = a.writer.Begin(operation)
	} else {
		err = a.writer.Append(operation)
	}
	switch {
	case err != nil:
		return err
	case operation.SaveID != "":
		return a.editDuringSave(ctx, operation, changes)
	case operation.Kind == history.Edit:
		err = a.writer.End(operation, applyChanges(a.getMountPath(operation.MountID), changes, operation.IsSynced))
	default:
		err = a.resolveCall(ctx, operation, false)
	}
	if err == nil {
		a.observe(operation)
	}
	return err
}

// maxOverlapDelay covers the time from a call to its capture.
const maxOverlapDelay = 2 * time.Millisecond

// editDuringSave runs edit, which has been recorded, beside a checkpoint of its mount.
func (a *agent) editDuringSave(ctx context.Context, edit *history.Operation, changes []change) error {
	save := &history.Operation{
		ID: edit.SaveID, Kind: history.Save, Agent: a.index, MountID: edit.MountID, Workspace: edit.Workspace,
	}
	if err := a.writer.Begin(save); err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return a.resolveCall(ctx, save, false) })
	sleep(ctx, time.Duration(a.random.Int64N(int64(maxOverlapDelay))))
	group.Go(func() error { return a.writer.End(edit, applyChanges(a.getMountPath(edit.MountID), changes, false)) })
	if err := group.Wait(); err != nil {
		return err
	}
	a.observe(edit)
	a.observe(save)
	a.mount.needsStatus = !edit.IsAcknowledged() || !save.IsAcknowledged()
	return nil
}
