package mount

import (
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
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
		return g.discardUnrecovered(ctx, u)
	}
	failpoint.Reach("discard-before-removal")
	if err := m.discard(ctx, c, request.GetDeleteWorkspace()); err != nil && m.getLifecycle().IsListed() {
		return err
	}
	return g.deleteDiscardedWorkspace(ctx, c, deletion)
}

// discard removes m. It schedules the deletion of the workspace if deletesWorkspace is set or m has an owner process.
func (m *Mount) discard(ctx context.Context, c *call.Call, deletesWorkspace bool) error {
	process := m.record.OwnerProcess
	if deletesWorkspace {
		process = nil
	} else if process == nil {
		return m.remove(ctx)
	}
	deletion, err := m.removeWithWorkspace(ctx, process)
	switch {
	case err != nil:
		return err
	case deletion == nil:
		return m.remove(ctx)
	case !deletesWorkspace && m.manager.Leases.GetStatus().IsReachable:
		_, _ = m.manager.sendDeletion(ctx, c, deletion) // This frees the lease. The reaper repeats a failed call.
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

// deleteDiscardedWorkspace sends the pending deletion of a result of encodeDeletion, unless encoded is empty.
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
	for _, value := range g.deletions.Range {
		if deletion := value.(*pendingDeletion); deletion.WorkspaceID == target.GetWorkspaceId() {
			if isDeleted, err := g.sendDeletion(ctx, c, deletion); isDeleted || err != nil {
				return err
			}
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
