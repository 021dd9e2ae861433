package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
)

// unrecoveredMount is a mount whose record or layer is missing or cannot be opened. It is kept, with its pins, until a
// later try recovers it or a user discards it. As an error it says so.
type unrecoveredMount struct {
	reconciler *reconciler
	id         string
	// record is nil if it is missing or unreadable.
	record      *record.Mount
	placeholder placeholder.Placeholder
	cause       error
	// mayRecover is true if cause can pass, as a failure of the disk does.
	mayRecover bool
}

// getName returns the mount's id if its workspace is unknown.
func (u *unrecoveredMount) getName() string {
	return cmp.Or(u.record.GetWorkspaceName(), u.id)
}

func (u *unrecoveredMount) getTarget() requestlog.Target {
	target := requestlog.Target{MountID: u.id, Workspace: u.getName()}
	if u.record != nil {
		target.Path = u.record.Path
	}
	return target
}

func (u *unrecoveredMount) Error() string {
	return fmt.Sprintf(
		"the mount %s could not be recovered: %v; try again with `tine host upgrade`, "+
			"or delete its changes with `tine discard %[1]s`",
		u.id, u.cause)
}

func (r *reconciler) keepUnrecovered(ctx context.Context, found recovered, cause error) {
	g := r.manager
	id := r.id
	state := r.getState()
	u := &unrecoveredMount{
		reconciler: r, id: r.id, placeholder: found.choosePlaceholder(state.record), cause: cause,
		mayRecover: !errors.Is(cause, errNoRecord) && !errors.Is(cause, errNoLayer),
	}
	if state.record.HasBase() {
		u.record = state.record
	}
	// Claiming the id keeps its pins, so its layer stays usable. If the layer or the record is missing, the disk is an
	// older one, and a lease that has published is given up.
	var attempt uint64
	if u.mayRecover {
		attempt = lease.UnknownAttempt
	}
	adopted := r.adoptLease(lease.State{}, attempt)
	hasPath := u.record != nil && state.stage.HasPath()
	if state.stage == record.Unmounted {
		adopted.ReleaseKeepingPins(ctx)
	}
	// Nothing would enforce the grace window on an overlay that an earlier worker left.
	opened, err := g.Layers.Open(ctx, id)
	var rollbackErr error
	if err == nil {
		if opened.HasFailedOverlay() {
			rollbackErr = g.recordRollback(id)
		}
		err = opened.SetReadOnly(ctx)
		if err == nil && u.record != nil {
			err = opened.SelectMount(u.record.Path, false)
		}
		if err == nil && hasPath {
			u.placeholder, err = g.replaceWithPlaceholder(u.record, opened, u.placeholder)
		} else if err == nil {
			err = opened.Detach()
		}
		opened.Close()
	} else if hasPath {
		err = g.Layers.DetachOverlay(id, u.record.Path, func(overlayDevice uint64) {
			rollbackErr = g.recordRollback(id) // The layer's image may have failed.
			if u.placeholder == 0 {
				u.placeholder = installPlaceholderBeneath(u.record, overlayDevice)
			}
		})
	}
	if hasPath && u.placeholder == 0 {
		u.placeholder = g.installPlaceholder(u.record)
	}
	u.add("seal_error", errors.Join(err, rollbackErr))
}

// keepUnbuilt lists a recovered request that has its lease, and has failed with cause. The next worker tries again.
func (r *reconciler) keepUnbuilt(cause error) {
	if r.getState().close != nil {
		r.close(r.manager.lifetime)
	}
	(&unrecoveredMount{reconciler: r, id: r.id, record: r.getState().record, cause: cause}).add()
}

func (u *unrecoveredMount) add(logArguments ...any) {
	g := u.reconciler.manager
	u.reconciler.update(func(state *reconcilerState) { state.close = u.close })
	g.unrecovered.Store(u.id, u)
	g.unrecoveredGauge.Inc()
	g.Logger.With(logArguments...).Error("cannot recover a mount; its layer is kept for a later try",
		"mount_id", u.id, "error", u.cause)
}

func (u *unrecoveredMount) remove() {
	u.reconciler.manager.unrecovered.Delete(u.id)
	u.reconciler.manager.unrecoveredGauge.Dec()
}

// reopen is the step lifecycle.Reopen.
func (r *reconciler) reopen(ctx context.Context) error {
	g := r.manager
	g.reopenMutex.Lock()
	defer g.reopenMutex.Unlock()
	saved, _, loadErr := g.Records.LoadMount(r.id)
	placeholders, listErr := placeholder.List()
	if loadErr != nil || listErr != nil || g.attachGate.enter() != nil {
		return errPending
	}
	defer g.attachGate.leave()
	isPathTaken := len(g.mounts.filter(func(m *Mount) bool { return m.record.Path == saved.Path })) > 0
	if isPathTaken || r.recoverMount(ctx, recovered{placeholders: placeholders[r.id], isOverlayDead: true}) != nil {
		return errPending
	}
	g.findUnrecoveredByID(r.id).remove()
	g.Logger.Info("recovered a mount at a later try", "mount_id", r.id)
	g.mounts.findByID(r.id).resume()
	return nil
}

// findUnrecoveredByID returns nil unless id is that of an unrecovered mount.
func (g *Manager) findUnrecoveredByID(id string) *unrecoveredMount {
	value, _ := g.unrecovered.Load(id)
	u, _ := value.(*unrecoveredMount)
	return u
}

// findUnrecovered returns nil unless selector is the id, workspace or path of an unrecovered mount that the caller may
// use.
func (g *Manager) findUnrecovered(c *call.Call, selector string) *unrecoveredMount {
	for _, value := range g.unrecovered.Range {
		u := value.(*unrecoveredMount)
		isSelected := selector == u.id || selector == u.getName() ||
			(u.record != nil && filepath.Clean(selector) == u.record.Path)
		isAllowed := c.Identity.IsRoot()
		if saved := u.record; saved != nil {
			isAllowed = c.CheckMountAccess(u.getName(), saved.Owner.UID, saved.IsReadOnly, saved.RequestID) == nil
		}
		if isSelected && isAllowed && c.CanSeeMount(u.getName()) {
			return u
		}
	}
	return nil
}

func (u *unrecoveredMount) discard(ctx context.Context, c *call.Call) error {
	if err := u.reconciler.lock(ctx); err != nil {
		return err
	}
	var err error
	switch {
	case u.reconciler.getState().stage.IsEnded():
	case u.reconciler.manager.findUnrecoveredByID(u.id) != u:
		err = errcode.Unavailable.Errorf("the mount %s has just been recovered; repeat the call", u.id)
	default:
		err = u.reconciler.commitStage(record.Removed)
	}
	u.reconciler.unlock()
	if err != nil {
		return err
	}
	return u.reconciler.reconcile(context.WithoutCancel(ctx), c, false)
}

// close is reconcilerState.close.
func (u *unrecoveredMount) close(ctx context.Context) (layerErr error) {
	g := u.reconciler.manager
	u.remove()
	layerErr = g.deleteClosedLayer(ctx, u.id, u.record)
	if u.record != nil {
		g.mounts.jobPaths.MarkAbandoned(u.record)
	}
	g.removePlaceholder(u.placeholder)
	g.forgetRollback(u.id)
	return layerErr
}

func (g *Manager) removePlaceholder(removed placeholder.Placeholder) {
	if err := removed.Remove(""); err != nil {
		g.Logger.Warn("cannot unmount the placeholder of a removed mount", "error", err)
	}
}
