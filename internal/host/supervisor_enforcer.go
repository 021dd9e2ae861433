package host

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// supervisorEnforcer is the supervisor.Enforcer that enforces the grace deadline while no worker does.
type supervisorEnforcer struct {
	config *Config
	layers *layer.Enforcer
	// claimed is nil before the first claim.
	claimed *record.Deadline
}

// ClaimDeadline leaves SetAllReadOnly the time that the largest layers get, since no layer is open to estimate its
// duration. It waits for a worker for 1/40 of the window, so that a late heartbeat on a loaded host causes no
// replacement. A new supervisor has no deadline, so it first makes the overlays that survived its predecessor
// read-only.
func (e *supervisorEnforcer) ClaimDeadline(unattended time.Duration) bool {
	saved := record.LoadDeadline(e.config.getRuntimePath(deadlineFileName))
	lead := mount.GetMaxOverdueLead(saved.Grace)
	if (e.claimed != nil && *e.claimed == saved) || lease.Instant(saved.SinceBoot).GetRemaining() > lead ||
		unattended < saved.Grace/40 {
		return false
	}
	e.claimed = &saved
	return true
}

// Prepare opens the layers' filesystem, which can take as long as a sync of it.
func (e *supervisorEnforcer) Prepare(ctx context.Context) error { return e.layers.Prepare(ctx) }

// SetAllReadOnly makes every mount read-only. It also finishes the sync of a worker that was killed during a stop.
func (e *supervisorEnforcer) SetAllReadOnly(ctx context.Context) error {
	err := e.layers.SetAllReadOnly(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // No worker has created the directory yet.
	}
	markers := mount.StopMarkers(e.config.RuntimeDirectory)
	ids, _ := markers.List() // A marker that stays counts as a rollback.
	for _, id := range e.layers.SyncSharedLayers(ids) {
		err = errors.Join(err, markers.Remove(id))
	}
	return err
}
