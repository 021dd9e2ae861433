package mount

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/requestlog"
)

// unrecoveredMount is a mount whose record or layer is missing or cannot be opened. It is kept, with its pins, until a
// later try recovers it or a user discards it. As an error it says so.
type unrecoveredMount struct {
	id string
	// record is nil if it is missing or unreadable.
	record      *record.Mount
	lease       checkpoint.Lease
	placeholder placeholder.Placeholder
	cause       error
	stage       record.Stage
	// mutex serializes discards and retries, and guards isRecovered.
	mutex       sync.Mutex
	isRecovered bool
}

// getName returns the mount's id if its workspace is unknown.
func (u *unrecoveredMount) getName() string {
	if u.record == nil {
		return u.id
	}
	return u.record.Base.GetWorkspace()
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

func (g *Manager) keepUnrecovered(ctx context.Context, found recovered, cause error) {
	id := found.id
	// Claiming the id keeps its pins, so its layer stays usable. If the layer or the record is missing, the disk is an
	// older one, and a lease that has published is given up.
	var attempt uint64
	if mayRecover(cause) {
		attempt = lease.UnknownAttempt
	}
	u := &unrecoveredMount{
		id: id, lease: g.Leases.Adopt(id, lease.State{}, attempt), placeholder: g.choosePlaceholder(found),
		cause: cause, stage: found.stage,
	}
	u.record, _, _ = g.Records.LoadMount(id) // cause has the error, if there is one.
	hasPath := u.record != nil && found.stage == record.Mounted
	if found.stage == record.Unmounted {
		u.lease.ReleaseKeepingPins(ctx)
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
		err = g.Layers.DetachOverlay(id, u.record.Path, func() {
			rollbackErr = g.recordRollback(id) // The layer's image may have failed.
			if u.placeholder == 0 {
				u.placeholder = installPlaceholderBeneath(u.record)
			}
		})
	}
	if hasPath && u.placeholder == 0 {
		u.placeholder = g.installPlaceholder(u.record)
	}
	g.unrecovered.Store(id, u)
	g.unrecoveredGauge.Inc()
	g.Logger.Error("cannot recover a mount; its layer is kept for a later try",
		"mount_id", id, "error", cause, "seal_error", errors.Join(err, rollbackErr))
}

// findUnrecovered returns nil unless selector is the id, workspace or path of an unrecovered mount that the caller may
// use.
func (g *Manager) findUnrecovered(c *call.Call, selector string) *unrecoveredMount {
	identity := c.Identity
	for _, value := range g.unrecovered.Range {
		u := value.(*unrecoveredMount)
		isSelected := selector == u.id || selector == u.getName() ||
			(u.record != nil && filepath.Clean(selector) == u.record.Path)
		if isSelected && (identity.IsRoot() || (u.record != nil && identity.UID == u.record.Owner.UID)) {
			return u
		}
	}
	return nil
}

func (g *Manager) discardUnrecovered(ctx context.Context, u *unrecoveredMount) error {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if u.isRecovered {
		return errcode.Unavailable.Errorf("the mount %s has just been recovered; repeat the call", u.id)
	} else if _, isKept := g.unrecovered.Load(u.id); !isKept {
		return nil
	}
	if err := g.Records.SetStage(u.id, record.Removed); err != nil {
		return fmt.Errorf("update the record of mount %s: %w", u.id, err)
	}
	ctx = context.WithoutCancel(ctx)
	g.unrecovered.Delete(u.id)
	g.unrecoveredGauge.Dec()
	g.deleteClosedLayer(ctx, u.id)
	if u.record != nil {
		g.recordAbandonedPaths(u.record)
	}
	g.removePlaceholder(u.placeholder)
	g.forgetRollback(u.id)
	g.releaseRemoved(ctx, u.lease)
	return nil
}

func (g *Manager) removePlaceholder(removed placeholder.Placeholder) {
	if err := removed.Remove(); err != nil {
		g.Logger.Warn("cannot unmount the placeholder of a removed mount", "error", err)
	}
}
