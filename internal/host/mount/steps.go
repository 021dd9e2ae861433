package mount

import (
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// maxRecordDeletionCount bounds the threads that wait for a commit of the layers' journal.
const maxRecordDeletionCount = 64

// runStep needs stepLock.
func (r *reconciler) runStep(ctx context.Context, c *call.Call, step lifecycle.Step) error {
	switch step {
	case lifecycle.Build:
		err := r.buildRequested(ctx, c)
		r.update(func(state *reconcilerState) { state.isUnbuilt = err != nil })
		return err
	case lifecycle.Abandon:
		r.commitUnusedEnd(record.Abandoned)
	case lifecycle.Reopen:
		return r.reopen(ctx)
	case lifecycle.Discard:
		return r.discardForOwner(ctx, c)
	case lifecycle.Verify:
		return r.manager.mounts.findByID(r.id).verifyUnmounted()
	case lifecycle.Close:
		r.close(context.WithoutCancel(ctx))
	case lifecycle.Release:
		r.getState().lease.Release(context.WithoutCancel(ctx))
	case lifecycle.ReportEnd, lifecycle.DeleteWorkspace:
		return r.reportEnd(ctx, c, step == lifecycle.DeleteWorkspace)
	case lifecycle.DeleteLayer:
		return r.deleteLayer(ctx)
	case lifecycle.DeleteRecord:
		return r.deleteRecord()
	case lifecycle.Wait:
	}
	return nil
}

// discardForOwner removes unsaved changes only after a reply of the control service. The last renewal is no proof: it
// fails only seconds into an outage.
func (r *reconciler) discardForOwner(ctx context.Context, c *call.Call) error {
	state := r.getState()
	m := r.manager.mounts.findByID(r.id)
	if m != nil {
		ctx = m.lifetime // A caller's discard then does not wait for this step.
	}
	if _, err := call.Control(ctx, c, state.lease.Confirm, ""); err != nil && !errors.Is(err, errcode.Fenced) {
		return err
	}
	r.manager.Logger.Info("removing a mount whose owner process has exited",
		"workspace", state.record.Base.GetWorkspace(), "pid", state.getOwner().ID)
	if m == nil {
		return r.commitStage(record.Deleting)
	}
	_, err := m.commitDiscard(record.Deleting)
	return err
}

func (r *reconciler) close(ctx context.Context) {
	layerErr := r.getState().close(ctx)
	if layerErr != nil {
		r.manager.Logger.Warn("cannot delete the layer of a removed mount yet", "mount_id", r.id, "error", layerErr)
	}
	r.update(func(state *reconcilerState) {
		state.close = nil
		state.hasLayer = layerErr != nil
	})
}

// reportEnd releases the mount, and tells the catalog what may happen to its workspace.
func (r *reconciler) reportEnd(ctx context.Context, c *call.Call, deletesWorkspace bool) error {
	failpoint.Pause("reap-before-workspace")
	state := r.getState()
	workspaceID, err := r.findDeletableWorkspace(ctx, c, state)
	if err != nil {
		return err
	}
	response, err := call.Control(ctx, c, state.lease.ReleaseDiscarded, &controlv1.ReleaseRequest{
		DiscardedWorkspaceId: workspaceID, DeleteWorkspace: deletesWorkspace,
		IsAbandoned: state.stage == record.Abandoned,
	})
	if err != nil {
		return err
	}
	r.update(func(state *reconcilerState) {
		state.isWorkspaceSettled = deletesWorkspace || workspaceID == 0
		state.isWorkspaceDeleted = response.GetIsWorkspaceDeleted()
	})
	return nil
}

// findDeletableWorkspace returns the id of the workspace that goes with an ended mount, now or later, or 0.
func (r *reconciler) findDeletableWorkspace(ctx context.Context, c *call.Call, state reconcilerState) (uint64, error) {
	if state.stage != record.Deleting && state.getOwner() == nil {
		return 0, nil
	} else if state.record.HasBase() {
		return state.record.Base.GetWorkspaceId(), nil
	}
	// The mount ended as a request. In the next session that cannot commit any more, and its lease has a state.
	catalog := r.manager.Catalog
	if err := catalog.WaitForSession(ctx, c); err != nil {
		return 0, err
	}
	switch leased := state.lease.GetState(); {
	case leased.Phase == lease.Unconfirmed:
		return 0, errcode.Unavailable.Errorf("the lease of mount %s is not confirmed yet", r.id)
	case leased.Base != nil && leased.Base.GetForkedFrom() == "":
		return 0, nil // A repetition has taken a workspace with saved work.
	case leased.Base != nil || state.record == nil:
		return leased.WorkspaceID, nil
	}
	// An earlier worker may have reported the end.
	request := &controlv1.LookupRequestRequest{RequestId: state.record.RequestID}
	result, err := call.Control(ctx, c, catalog.Control.LookupRequest, request)
	if errors.Is(err, errcode.NotFound) {
		return 0, nil
	}
	return result.GetWorkspaceId(), err
}

func (r *reconciler) deleteLayer(ctx context.Context) error {
	if err := r.manager.deleteClosedLayer(ctx, r.id, r.getState().record); err != nil {
		return err
	}
	r.update(func(state *reconcilerState) { state.hasLayer = false })
	return nil
}

// deleteClosedLayer deletes a layer that is not open, and may be corrupt or missing. saved may be nil.
func (g *Manager) deleteClosedLayer(ctx context.Context, id string, saved *record.Mount) error {
	opened, err := g.Layers.Open(ctx, id)
	if err == nil {
		if saved.HasBase() {
			err = opened.SelectMount(saved.Path, true)
		}
		err = errors.Join(err, opened.Destroy())
	} else if !errors.Is(err, errcode.NotFound) {
		err = g.Layers.DeleteImage(id)
	}
	if errors.Is(err, errcode.NotFound) {
		return nil
	}
	return err
}

func (r *reconciler) deleteRecord() error {
	g := r.manager
	g.recordDeletions <- struct{}{}
	defer func() { <-g.recordDeletions }()
	err := g.Layers.CommitDeletions()
	if err == nil {
		err = errors.Join(g.Layers.Cancel(r.id), g.Records.DeleteMount(r.id))
	}
	if err != nil {
		return fmt.Errorf("delete the record of a removed mount: %w", err)
	}
	g.reconcilers.Delete(r.id)
	r.ownerWatch.Close()
	return nil
}
