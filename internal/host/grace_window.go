package host

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/supervisor"
)

// graceWindow decides when writes must stop so that every mount is read-only by the deadline.
type graceWindow struct {
	// closedDeadline is the deadline for which the switch has begun. It keeps a shrinking estimate from reversing that.
	closedDeadline atomic.Int64
	// switchEstimate is the time.Duration that making every mount read-only would take.
	switchEstimate atomic.Int64
	// isEnforced is false until the worker has its keeper and has recovered its mounts.
	isEnforced atomic.Bool
}

// minSwitchDuration is what a switch may take beyond its estimate before it is overdue.
const minSwitchDuration = 6 * enforceInterval

// getOverdueLead returns how long before the deadline every mount must be read-only. It leaves the supervisor time to
// notice one that is not, and to seal it: see graceGuard.
func getOverdueLead(grace time.Duration) time.Duration {
	return min(grace/20+supervisor.MinUnattendedDuration, grace/4)
}

// isKeepingDeadline judges the mounts' state, not the enforcer's progress, so it is false whatever has blocked a switch.
func (d *daemon) isKeepingDeadline(mounts []*mount) bool {
	if !d.grace.isEnforced.Load() {
		return false
	}
	status := d.keeper.GetStatus()
	return status.Deadline.GetRemaining() > getOverdueLead(status.Grace) ||
		!slices.ContainsFunc(mounts, func(m *mount) bool { return m.access.isWritable.Load() })
}

func (d *daemon) isGraceOpen(status lease.Status) bool {
	return status.Deadline.GetRemaining() > 0 && d.grace.closedDeadline.Load() != int64(status.Deadline)
}

// updateGraceWindow makes no system call that can block.
func (d *daemon) updateGraceWindow() {
	status := d.keeper.GetStatus()
	lead := min(getOverdueLead(status.Grace)+minSwitchDuration+time.Duration(d.grace.switchEstimate.Load()), status.Grace/2)
	if remaining := status.Deadline.GetRemaining(); remaining <= lead && d.isGraceOpen(status) {
		d.grace.closedDeadline.Store(int64(status.Deadline))
		d.logger.Warn("the grace window is ending, so mounts turn read-only", "remaining", remaining)
	}
}

// runSwitchEstimator is apart from the enforcer because an estimate can wait for a resize of a volume's mask for longer than the lead.
func (d *daemon) runSwitchEstimator(ctx context.Context) {
	for sleep(ctx, enforceInterval) {
		d.updateSwitchEstimate()
	}
}

// updateSwitchEstimate does nothing while renewals succeed, and starts before the longest lead of half the window.
func (d *daemon) updateSwitchEstimate() {
	if status := d.keeper.GetStatus(); !d.isGraceOpen(status) || status.Deadline.GetRemaining() > status.Grace*2/3 {
		return
	}
	failpoint.Pause("switch-estimate")
	var longest, total time.Duration
	for _, m := range d.mounts.list() {
		estimate := m.layer.EstimateReadOnlyDuration()
		longest, total = max(longest, estimate), total+estimate
	}
	d.grace.switchEstimate.Store(int64(max(longest, total/time.Duration(runtime.GOMAXPROCS(0)))))
}
