package lastcopy

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

// statusConfirmationTimeout keeps a status prompt in an outage that the host has not detected yet.
const statusConfirmationTimeout = time.Second

// ConfirmHead returns errcode.UnsavedChanges if the cluster has lost the mount's head, because a layer that equals that
// head may be its last copy. A lease proves that the catalog has the head. With checksPacks it
// also reads the head's packs.
func (g *Guard) ConfirmHead(ctx context.Context, c *call.Call, checksPacks bool) (err error) {
	state := g.GetLeaseState()
	if state.Phase == lease.Lost {
		err = g.confirmHeadInCatalog(ctx, c, state.Head)
	} else if state.Phase != lease.Held {
		return nil
	}
	if err != nil || !checksPacks {
		return err
	}
	_, err = g.CheckPacks(ctx, c, state.Head, nil, nil)
	return err
}

// confirmHeadInCatalog detects a head that a restore of the catalog has lost.
func (g *Guard) confirmHeadInCatalog(ctx context.Context, c *call.Call, head *controlv1.Checkpoint) error {
	request := &controlv1.ConfirmCheckpointRequest{Id: &controlv1.CheckpointID{
		WorkspaceId: head.GetWorkspaceId(), Sequence: head.GetSequence(), Epoch: head.GetEpoch(),
	}}
	response, err := call.Control(ctx, c, g.Catalog.ConfirmCheckpoint, request)
	if err != nil || response.GetIsIntact() {
		return err
	}
	return errcode.UnsavedChanges.Errorf("the cluster no longer has all of checkpoint %s, "+
		"so this mount may hold its last copy: keep it with `tine rescue`, or remove it with `tine discard`",
		checkpoint.FormatRef(head))
}

// DescribeLostHead returns what a status adds to its reason if the head is known to be lost, and otherwise "".
func (g *Guard) DescribeLostHead(ctx context.Context, c *call.Call) string {
	ctx, cancel := context.WithTimeout(ctx, statusConfirmationTimeout)
	defer cancel()
	if err := g.ConfirmHead(ctx, c, false); errors.Is(err, errcode.UnsavedChanges) {
		return "; " + err.Error()
	}
	return ""
}
