package host

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// runEnforcementRecorder keeps enforcedFileName current, for the watchdog of a stopped supervisor.
// It is apart from the heartbeat, which blocks while the supervisor reads none.
func (d *daemon) runEnforcementRecorder(ctx context.Context) {
	var saved record.Deadline
	for isRunning := true; isRunning; isRunning = tick.Sleep(ctx, tick.GetDelay(watchdogInterval)) {
		current := record.Deadline{SinceBoot: time.Duration(d.mounts.Load().GetEnforcedUntil())}
		if current != saved && record.SaveDeadline(d.config.getRuntimePath(enforcedFileName), current) == nil {
			saved = current
		}
	}
}
