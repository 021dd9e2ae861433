package mount

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// Discard removes a mount with its unsaved changes, and then its workspace if request asks for that.
func (g *Manager) Discard(ctx context.Context, c *call.Call, request *tinev1.DiscardRequest) error {
	m, removal, err := g.findMountToRemove(c, request.GetMount(), anyPhase)
	u, isUnrecovered := errors.AsType[*unrecoveredMount](err)
	switch {
	case removal.IsGone && !removal.HasResult:
		return newRemovedMountError(c)
	case removal.IsGone:
		return g.deleteDiscardedWorkspace(ctx, c, removal.Result)
	case err != nil && (!isUnrecovered || request.GetDeleteWorkspace()):
		return err
	}
	var deletion []byte
	if request.GetDeleteWorkspace() {
		deletion, err = m.encodeDeletion()
		if err != nil {
			return err
		}
	}
	if err := c.Request.RecordRemoval(deletion); err != nil {
		return err
	}
	if isUnrecovered {
		return u.discard(ctx, c)
	}
	c.Usage = measureUsage(ctx, m)
	failpoint.Reach("discard-before-removal")
	if err := m.discard(ctx, c, request.GetDeleteWorkspace()); err != nil && m.getLifecycle().IsListed() {
		return err
	} else if deletion == nil {
		g.waitForRepeatedRelease(ctx, c)
	}
	return g.deleteDiscardedWorkspace(ctx, c, deletion)
}

// discard removes m. Its workspace goes too: at once with deletesWorkspace, or else with m's owner process, if any.
func (m *Mount) discard(ctx context.Context, c *call.Call, deletesWorkspace bool) error {
	stage := record.Deleting
	if !deletesWorkspace && m.record.OwnerProcess == nil {
		return m.remove(ctx, c)
	} else if !deletesWorkspace {
		stage = record.Discarded
	}
	if isCommitted, err := m.commitDiscard(stage); err != nil {
		return err
	} else if !isCommitted {
		return m.remove(ctx, c)
	}
	// The mount must be gone whether or not the catalog replies, and the reconciler repeats a failed report.
	_ = m.reconciler.reconcile(context.WithoutCancel(ctx), c, false)
	if !deletesWorkspace && m.manager.Leases.GetStatus().IsReachable {
		_ = m.reconciler.reconcile(ctx, c, true)
	}
	return nil
}

// encodeDeletion returns the name, id and epoch of m's workspace, for the request log.
func (m *Mount) encodeDeletion() ([]byte, error) {
	if m.record.IsReadOnly {
		return nil, errcode.InvalidArgument.Errorf(
			"the mount of %q is read-only, so delete_workspace does not apply", m.getName())
	}
	return proto.Marshal(&controlv1.DeleteWorkspaceRequest{
		Name: m.getName(), WorkspaceId: m.record.Base.GetWorkspaceId(), Epoch: m.lease.GetState().Epoch,
	})
}

// deleteDiscardedWorkspace waits for the deletion of a result of encodeDeletion, unless encoded is empty.
func (g *Manager) deleteDiscardedWorkspace(ctx context.Context, c *call.Call, encoded []byte) error {
	var target controlv1.DeleteWorkspaceRequest
	if err := proto.Unmarshal(encoded, &target); err != nil || len(encoded) == 0 {
		return err
	}
	c.MayHaveCommitted = true
	if err := g.finishDeletion(ctx, c, &target); err != nil {
		return fmt.Errorf("the mount is discarded, but workspace %q is not deleted: %w", target.GetName(), err)
	}
	return nil
}

// finishDeletion succeeds if the workspace target is gone, or another mount has had it since.
func (g *Manager) finishDeletion(ctx context.Context, c *call.Call, target *controlv1.DeleteWorkspaceRequest) error {
	if r := g.findReconciler(c.Request.GetMountID()); r != nil {
		if err := r.reconcile(ctx, c, true); err != nil || r.getState().isWorkspaceDeleted {
			return err
		}
	}
	resolved, err := call.Control(ctx, c, g.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: target.GetName()})
	switch workspace := resolved.GetWorkspace(); {
	case err != nil && !errors.Is(err, errcode.NotFound):
		return err
	case workspace.GetId() != target.GetWorkspaceId() || workspace.GetEpoch() != target.GetEpoch():
		return nil
	case workspace.GetOptions().GetProtect():
		return errcode.PermissionDenied.Errorf("it is protected; run `tine set %s --protect=false` first",
			target.GetName())
	default:
		return errcode.FailedPrecondition.Errorf(
			"the mount's lease had ended; check `tine log %s`, then run `tine delete %[1]s`", target.GetName())
	}
}
