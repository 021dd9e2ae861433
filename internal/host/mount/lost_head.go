package mount

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/lease"
)

// statusConfirmationTimeout keeps a status prompt in an outage that the host has not detected yet.
const statusConfirmationTimeout = time.Second

// confirmHeadIntact returns errcode.UnsavedChanges if the cluster has lost the mount's head, because a layer that
// equals that head may be its last copy. A lease proves that the catalog has the head. Only the last check of an
// unmount asks for the head's packs.
func (m *Mount) confirmHeadIntact(ctx context.Context, c *call.Call) (err error) {
	state := m.lease.GetState()
	if state.Phase == lease.Lost {
		err = m.confirmHeadInCatalog(ctx, c, state.Head)
	} else if state.Phase != lease.Held {
		return nil
	}
	if err != nil || m.getLifecycle().Phase != lifecycle.Unmounting {
		return err
	}
	return m.checkNoPackLost(ctx, c, state.Head, nil)
}

// confirmHeadInCatalog detects a head that a restore of the catalog has lost.
func (m *Mount) confirmHeadInCatalog(ctx context.Context, c *call.Call, head *controlv1.Checkpoint) error {
	request := &controlv1.ConfirmCheckpointRequest{Id: &controlv1.CheckpointID{
		WorkspaceId: head.GetWorkspaceId(), Sequence: head.GetSequence(), Epoch: head.GetEpoch(),
	}}
	response, err := call.Control(ctx, c, m.manager.Catalog.Control.ConfirmCheckpoint, request)
	if err != nil || response.GetIsIntact() {
		return err
	}
	return errcode.UnsavedChanges.Errorf("the cluster no longer has all of checkpoint %s, "+
		"so this mount may hold its last copy: keep it with `tine rescue`, or remove it with `tine discard`",
		checkpoint.FormatRef(head))
}

// describeLostHead returns what a status adds to its reason if the head is known to be lost, and otherwise "".
func (m *Mount) describeLostHead(ctx context.Context, c *call.Call) string {
	if m.manager.Leases.GetStatus().Err != nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, statusConfirmationTimeout)
	defer cancel()
	if err := m.confirmHeadIntact(ctx, c); errors.Is(err, errcode.UnsavedChanges) {
		return "; " + err.Error()
	}
	return ""
}
