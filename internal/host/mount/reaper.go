package mount

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/requestlog"
)

// reapInterval is about how long a mount outlives its owner process.
const reapInterval = time.Second

// runReaper discards each active mount whose owner process has exited, and sends the pending deletions.
func (g *Manager) runReaper(ctx context.Context) {
	for call.Sleep(ctx, reapInterval) {
		g.getSurvivors().Prune()
		if g.Leases.GetStatus().Err != nil {
			continue
		}
		err := errors.Join(g.reapTombstones(),
			g.reapMounts(ctx), g.reapUnrecovered(ctx), g.reapWorkspaces(ctx), g.reapAbandonedForks(ctx))
		if err != nil && ctx.Err() == nil {
			g.Logger.Warn("cannot remove a discarded fork, or that of an exited process, yet", "error", err)
		}
	}
}

func hasOwnerExited(saved *record.Mount) bool {
	return saved != nil && saved.OwnerProcess != nil && saved.OwnerProcess.HasExited()
}

// checkServiceResponds precedes each removal of unsaved changes. The last renewal is no proof: it fails only seconds
// into an outage.
func checkServiceResponds(ctx context.Context, held checkpoint.Lease) error {
	if _, err := call.Control(ctx, call.New(caller.Identity{}), held.Confirm, ""); !errors.Is(err, errcode.Fenced) {
		return err
	}
	return nil
}

func (g *Manager) reapMounts(ctx context.Context) (err error) {
	for _, m := range g.mounts.listVisible() {
		if !hasOwnerExited(m.record) || m.getLifecycle().Phase != lifecycle.Active {
			continue
		}
		if serviceErr := checkServiceResponds(ctx, m.lease); serviceErr != nil {
			return errors.Join(err, serviceErr)
		}
		g.Logger.Info("removing a mount whose owner process has exited",
			"workspace", m.getName(), "pid", m.record.OwnerProcess.ID)
		_, removeErr := m.removeWithWorkspace(ctx, nil)
		err = errors.Join(err, removeErr)
	}
	return err
}

func (g *Manager) reapUnrecovered(ctx context.Context) (err error) {
	for _, value := range g.unrecovered.Range {
		u := value.(*unrecoveredMount)
		if !hasOwnerExited(u.record) || u.stage != record.Mounted {
			continue
		}
		if serviceErr := checkServiceResponds(ctx, u.lease); serviceErr != nil {
			return errors.Join(err, serviceErr)
		}
		g.saveDeletion(u.record, u.lease, 0, nil)
		if discardErr := g.discardUnrecovered(ctx, u); discardErr != nil {
			err = errors.Join(err, discardErr, g.dropDeletion(u.id))
		}
	}
	return err
}

// checkSameOwner rejects the repetition of a fork with another owner process, whose exit would remove the first
// caller's mount, or from under which the mount would be removed.
func checkSameOwner(saved *record.Mount, repeated *caller.Process) error {
	switch first := saved.OwnerProcess; {
	case first == nil && repeated != nil:
		return requestlog.NewReuseError(saved.RequestID)
	case first != nil && (repeated == nil || *first != *repeated):
		return errcode.FailedPrecondition.Errorf(
			"the fork of request id %q belongs to process %d, and is deleted when that exits: use a new request id",
			saved.RequestID, first.ID)
	default:
		return nil
	}
}

// checkOwnableHead rejects an owner process for a repeated fork whose workspace has saved work since it was forked.
func checkOwnableHead(saved *record.Mount, head *controlv1.Checkpoint) error {
	if saved.OwnerProcess != nil && head.GetForkedFrom() == "" {
		return errcode.InvalidArgument.Errorf(
			"the fork of request id %q has saved %s, which an owner process would delete: use a new request id",
			saved.RequestID, checkpoint.FormatRef(head))
	}
	return nil
}
