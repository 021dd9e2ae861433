package host

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
)

// graceWatchdog is the supervisor.Watchdog that enforces the grace deadline while no worker does.
type graceWatchdog struct {
	config *Config
	sealer layer.Sealer
	// claimed is nil before the first claim.
	claimed *record.Deadline
}

// ClaimDeadline leaves Seal the time that the largest layers get, since no layer is open to estimate its duration.
// It waits for a worker for 1/40 of the window, so that a late heartbeat on a loaded host causes no replacement.
// A new supervisor has no deadline, so it first seals the overlays that survived its predecessor.
func (w *graceWatchdog) ClaimDeadline(unattended time.Duration) bool {
	saved := record.LoadDeadline(w.config.getRuntimePath(deadlineFileName))
	lead := mount.GetMaxOverdueLead(saved.Grace)
	if (w.claimed != nil && *w.claimed == saved) || lease.Instant(saved.SinceBoot).GetRemaining() > lead ||
		unattended < saved.Grace/40 {
		return false
	}
	w.claimed = &saved
	return true
}

// Prepare opens the layers' filesystem, which can take as long as a sync of it.
func (w *graceWatchdog) Prepare(ctx context.Context) error { return w.sealer.Prepare(ctx) }

// Seal makes every mount read-only. It also finishes the sync of a worker that was killed during a stop.
func (w *graceWatchdog) Seal(ctx context.Context) error {
	err := w.sealer.Seal(ctx)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // No worker has created the directory yet.
	}
	markers := mount.StopMarkers(w.config.RuntimeDirectory)
	ids, _ := markers.List() // A marker that stays counts as a rollback.
	for _, id := range w.sealer.SyncSharedLayers(ids) {
		err = errors.Join(err, markers.Remove(id))
	}
	return err
}
