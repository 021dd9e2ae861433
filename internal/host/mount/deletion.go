package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
)

// pendingDeletion is the request to delete the workspace of a discarded mount, until the catalog has replied.
// The catalog decides: it deletes a workspace only for the mount whose discard ended its last lease. So the host
// claims the lease until it has reported the discard, through outages and restarts.
type pendingDeletion struct {
	record.Deletion
	lease checkpoint.Lease
	// isReported is true once the catalog knows of the discard.
	isReported atomic.Bool
	// resolution runs resolveOwnedFork's work for a deletion that has no workspace, and sets resolved.
	resolution sync.Once
	resolved   *pendingDeletion
}

// removeWithWorkspace is remove, and schedules the deletion of the workspace for when process has exited, or at once
// if process is nil. If an unmount or another removal has committed, it changes nothing and returns nil.
func (m *Mount) removeWithWorkspace(ctx context.Context, process *caller.Process) (*pendingDeletion, error) {
	deletion, err := m.commitDiscard(process)
	if deletion != nil {
		m.finishRemoval(ctx)
	}
	return deletion, err
}

func (m *Mount) commitDiscard(process *caller.Process) (*pendingDeletion, error) {
	m.recordMutex.Lock()
	defer m.recordMutex.Unlock()
	if phase := m.getLifecycle().Phase; phase != lifecycle.Active && phase != lifecycle.Unmounting {
		return nil, nil
	}
	deletion := m.manager.saveDeletion(m.record, m.lease, m.layer.SyncedAttempt(), process)
	if err := m.commitStageLocked(record.Removed, lifecycle.Remove); err != nil {
		return nil, errors.Join(err, m.manager.dropDeletion(m.record.ID))
	}
	return deletion, nil
}

// saveDeletion does not fail, because a full disk must not prevent the removal that frees it.
func (g *Manager) saveDeletion(
	saved *record.Mount, held checkpoint.Lease, syncedAttempt uint64, process *caller.Process,
) *pendingDeletion {
	return g.addDeletion(held, record.Deletion{
		MountID: saved.ID, Workspace: saved.Base.GetWorkspace(), WorkspaceID: saved.Base.GetWorkspaceId(),
		Epoch: max(held.GetState().Epoch, saved.Epoch), SyncedAttempt: syncedAttempt, Process: process,
	})
}

func (g *Manager) addDeletion(held checkpoint.Lease, saved record.Deletion) *pendingDeletion {
	g.writeDeletion(saved)
	deletion := &pendingDeletion{lease: held, Deletion: saved}
	g.deletions.Store(saved.MountID, deletion)
	return deletion
}

func (g *Manager) writeDeletion(saved record.Deletion) {
	if err := g.Records.SaveDeletion(saved); err != nil {
		g.Logger.Warn("a restart now would leave this workspace undeleted", "workspace", saved.Workspace, "error", err)
	}
}

func (g *Manager) dropDeletion(mountID string) error {
	g.deletions.Delete(mountID)
	return g.Records.DropDeletion(mountID)
}

// releaseRemoved ends the lease and the pins of a removed mount, unless a pendingDeletion does that.
func (g *Manager) releaseRemoved(ctx context.Context, held checkpoint.Lease) {
	if _, isPending := g.deletions.Load(held.GetMountID()); !isPending {
		held.Release(context.WithoutCancel(ctx))
	}
}

// hasLayer is hasMount for a mount in any phase.
func (g *Manager) hasLayer(id string) bool { return g.mounts.findByID(id) != nil || g.hasMount(id) }

// recoverDeletions follows the recovery of the mounts, and precedes the first reconciliation.
func (g *Manager) recoverDeletions() {
	for _, saved := range g.Records.ListDeletions() {
		if !g.hasLayer(saved.MountID) {
			held := g.Leases.Adopt(saved.MountID, lease.State{Name: saved.Workspace}, saved.SyncedAttempt)
			g.deletions.Store(saved.MountID, &pendingDeletion{Deletion: saved, lease: held})
		} else if err := g.dropDeletion(saved.MountID); err != nil {
			g.Logger.Warn("cannot delete the record of a discard that did not commit", "error", err)
		}
	}
}

// sendDeletion reports the discard, and requests the deletion if that is due.
func (g *Manager) sendDeletion(ctx context.Context, c *call.Call, d *pendingDeletion) (isDeleted bool, err error) {
	return g.reportDiscard(ctx, c, d, d.Process == nil || d.Process.HasExited())
}

// reportDiscard is sendDeletion for a deletion that is due exactly if isDue is set.
func (g *Manager) reportDiscard(
	ctx context.Context, c *call.Call, d *pendingDeletion, isDue bool,
) (isDeleted bool, err error) {
	d, err = g.resolveOwnedFork(ctx, c, d)
	if d == nil {
		return false, err
	}
	if !isDue && d.isReported.Load() {
		return false, nil
	}
	response, err := call.Control(ctx, c, d.lease.ReleaseDiscarded, &controlv1.ReleaseRequest{
		DiscardedWorkspaceId: d.WorkspaceID, DeleteWorkspace: isDue,
	})
	if err != nil {
		return false, err
	}
	d.isReported.Store(true)
	if isDue {
		if err := g.dropDeletion(d.MountID); err != nil {
			g.Logger.Warn("the next start repeats a deletion", "workspace", d.Workspace, "error", err)
		}
	}
	return response.GetIsWorkspaceDeleted(), nil
}

func (g *Manager) reapWorkspaces(ctx context.Context) error {
	for _, value := range g.deletions.Range {
		if deletion := value.(*pendingDeletion); !g.hasLayer(deletion.MountID) {
			failpoint.Pause("reap-before-workspace")
			if _, err := g.sendDeletion(ctx, call.New(caller.Identity{}), deletion); err != nil {
				return err
			}
		}
	}
	return nil
}
