package mount

import (
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
)

// From before its lease until its mount has a record, a fork with an owner process has a record.Deletion. If it gets
// no further, it counts as a discarded mount: the host claims the mount id, and the catalog decides on the deletion.

func newForkDeletion(mountID, requestID string, owner *caller.Process) record.Deletion {
	return record.Deletion{MountID: mountID, Process: owner, ForkRequestID: requestID}
}

// takeForkLease is Leases.Fork for a fork whose owner may be nil.
func (g *Manager) takeForkLease(
	ctx context.Context, fork *controlv1.ForkRequest, owner *caller.Process,
) (checkpoint.Lease, bool, error) {
	if owner == nil {
		return g.Leases.Fork(ctx, fork)
	}
	saved := newForkDeletion(lease.NewMountID(), fork.GetRequestId(), owner)
	g.writeDeletion(saved)
	held, isReplayed, err := g.Catalog.Keeper.ForkWithID(ctx, saved.MountID, fork)
	if held == nil {
		g.dropForkDeletion(owner, saved.MountID)
		return nil, false, err
	} else if err != nil {
		g.deletions.Store(saved.MountID, &pendingDeletion{Deletion: saved, lease: held})
	}
	return held, isReplayed, err
}

// dropForkDeletion undoes the record of takeForkLease, unless owner is nil.
func (g *Manager) dropForkDeletion(owner *caller.Process, mountID string) {
	if owner == nil {
		return
	}
	if err := g.dropDeletion(mountID); err != nil {
		g.Logger.Warn("cannot delete the record of a fork; the next start tries again", "error", err)
	}
}

// resolveOwnedFork returns d with its workspace. It drops d and returns nil if the fork has no lease to discard.
func (g *Manager) resolveOwnedFork(ctx context.Context, c *call.Call, d *pendingDeletion) (*pendingDeletion, error) {
	if d.WorkspaceID != 0 {
		return d, nil
	}
	if err := g.Catalog.WaitForSession(ctx, c); err != nil {
		return nil, err
	}
	state := d.lease.GetState()
	if state.Phase == lease.Unconfirmed {
		return nil, errcode.Unavailable.Errorf("the lease of the fork %q is not confirmed yet", d.ForkRequestID)
	}
	d.resolution.Do(func() {
		// A repetition may have taken a workspace with saved work, which checkOwnableHead would have rejected.
		if state.Phase != lease.Held || state.Head.GetForkedFrom() == "" {
			d.lease.Release(context.WithoutCancel(ctx))
			g.dropForkDeletion(d.Process, d.MountID)
			return
		}
		saved := d.Deletion
		saved.Workspace = state.Name
		saved.WorkspaceID = state.WorkspaceID
		saved.Epoch = state.Epoch
		d.resolved = g.addDeletion(d.lease, saved)
	})
	return d.resolved, nil
}

// releaseEarlierTries ends the leases that earlier tries of the fork c still claim, so that c can take the workspace.
func (g *Manager) releaseEarlierTries(ctx context.Context, c *call.Call) error {
	for _, value := range g.deletions.Range {
		if d := value.(*pendingDeletion); d.ForkRequestID != "" && d.ForkRequestID == c.RequestID {
			if _, err := g.reportDiscard(ctx, c, d, false); err != nil {
				return errcode.OutcomeUnknown.Errorf("an earlier try may hold the workspace: %s", err.Error())
			}
		}
	}
	return nil
}
