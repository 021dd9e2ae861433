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
	m.scheduleDeletion()
	failpoint.Reach("discard-before-removal")
	if err := m.remove(ctx); err != nil && m.getLifecycle().IsListed() {
		return err
	}
	return g.deleteDiscardedWorkspace(ctx, c, deletion)
}

// encodeDeletion returns a request that deletes m's workspace only while no other mount has had it.
func (m *Mount) encodeDeletion() ([]byte, error) {
	if m.record.IsReadOnly {
		return nil, errcode.InvalidArgument.Errorf(
			"the mount of %q is read-only, so delete_workspace does not apply", m.getName())
	}
	return proto.Marshal(&controlv1.DeleteWorkspaceRequest{
		Name: m.getName(), WorkspaceId: m.record.Base.GetWorkspaceId(), Epoch: m.lease.GetState().Epoch,
	})
}

// deleteDiscardedWorkspace sends the result of encodeDeletion, unless encoded is empty.
func (g *Manager) deleteDiscardedWorkspace(ctx context.Context, c *call.Call, encoded []byte) error {
	var request controlv1.DeleteWorkspaceRequest
	if err := proto.Unmarshal(encoded, &request); err != nil || len(encoded) == 0 {
		return err
	}
	c.MayHaveCommitted = true
	_, err := call.Control(ctx, c, g.Catalog.Control.DeleteWorkspace, &request)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return fmt.Errorf("the mount is discarded, but workspace %q is not deleted: %w", request.GetName(), err)
	}
	return nil
}
