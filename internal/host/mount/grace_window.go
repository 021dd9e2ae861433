package mount

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

// graceWindow decides when writes must stop so that every mount is read-only by the deadline.
type graceWindow struct {
	// closedDeadline is the deadline for which the switch has begun. It keeps a shrinking estimate from reversing that.
	// It is 0 once the window has opened again.
	closedDeadline atomic.Int64
	// switchEstimate is the time.Duration that making every mount read-only would take.
	switchEstimate atomic.Int64
	// walkEstimate is the time.Duration of the part that flags the files, by the layers' own counts of them.
	walkEstimate atomic.Int64
	// isEnforced is false until the worker has its keeper and has recovered its mounts.
	isEnforced atomic.Bool
	// extendedDeadline is the last that extendDeadlines gave to the layers. Only the enforcer uses it.
	extendedDeadline lease.Instant
}

const (
	// minSwitchDuration is what a switch of empty layers may take before it is overdue.
	minSwitchDuration = 10 * enforceInterval
	// minEnforcerDuration is the time that the supervisor gets for its switch, which takes about 10 ms on an idle
	// machine. It is twice the longest on an overloaded one, where the switch waits for processors and for the kernel's
	// locks.
	minEnforcerDuration = 1300 * time.Millisecond
)

// GetMaxOverdueLead returns how early a writable mount can be overdue.
func GetMaxOverdueLead(grace time.Duration) time.Duration { return grace * 3 / 8 }

func getMinOverdueLead(grace time.Duration) time.Duration {
	return min(grace/20+minEnforcerDuration, GetMaxOverdueLead(grace))
}

// GetConfirmationTimeout returns how long a worker may be overdue or silent before it is replaced. A late heartbeat on
// a loaded host takes less.
func GetConfirmationTimeout(grace time.Duration) time.Duration {
	return max(grace/40, 4*enforceInterval)
}

// getLeads returns how long before the deadline the switch begins, and how long before it every mount must be
// read-only. The latter leaves the supervisor time to notice one that is not, and to repeat the whole switch.
func (w *graceWindow) getLeads(grace time.Duration) (startLead, overdueLead time.Duration) {
	estimate := time.Duration(w.switchEstimate.Load())
	overdueLead = min(getMinOverdueLead(grace)+estimate, GetMaxOverdueLead(grace))
	startLead = overdueLead + min(minSwitchDuration+estimate/2, grace/8)
	// The lead for a walk ends only where the interval between renewals, of up to grace/8, would close the window.
	walkLead := min(getMinOverdueLead(grace)+time.Duration(w.walkEstimate.Load()), grace*3/4)
	return max(startLead, walkLead), overdueLead
}

// GetEnforcedUntil returns when the mounts will be overdue if the worker does nothing more, plus
// GetConfirmationTimeout. While no mount is writable, that is half a window away, since a renewal may come.
func (g *Manager) GetEnforcedUntil() lease.Instant {
	status := g.Leases.GetStatus()
	_, overdueLead := g.grace.getLeads(status.Grace)
	overdueAt := status.Deadline - lease.Instant(overdueLead-GetConfirmationTimeout(status.Grace))
	if g.grace.isOpen(status) || g.hasWritableMount() {
		return overdueAt
	}
	return max(overdueAt, lease.Now()+lease.Instant(status.Grace/2))
}

func (g *Manager) hasWritableMount() bool {
	return slices.ContainsFunc(g.mounts.list(), func(m *Mount) bool { return m.getLifecycle().IsWritable })
}

// IsKeepingDeadline judges the mounts' state, not the enforcer's progress, so it is false whatever has blocked a
// switch.
func (g *Manager) IsKeepingDeadline() bool {
	hasWritableMount := g.hasWritableMount()
	if !g.grace.isEnforced.Load() {
		return false
	}
	status := g.Leases.GetStatus()
	_, overdueLead := g.grace.getLeads(status.Grace)
	return status.Deadline.GetRemaining() > overdueLead || !hasWritableMount
}

// isOpen reports whether mounts may be writable. A renewal opens a closed window only if the next one may take as long
// and still arrive before the lead. One that has waited for the service to return would open it for an instant.
func (w *graceWindow) isOpen(status lease.Status) bool {
	lead, _ := w.getLeads(status.Grace)
	if closed := lease.Instant(w.closedDeadline.Load()); closed != 0 {
		if closed == status.Deadline || 2*status.RenewalLatency >= status.Grace-lead {
			return false
		}
	}
	return status.Deadline.GetRemaining() > lead
}

// updateGraceWindow makes no system call that can block.
func (g *Manager) updateGraceWindow() {
	status := g.Leases.GetStatus()
	if g.grace.isOpen(status) {
		g.grace.closedDeadline.Store(0)
		return
	}
	isNew := g.grace.closedDeadline.Swap(int64(status.Deadline)) == 0
	if remaining := status.Deadline.GetRemaining(); isNew && remaining > 0 {
		g.Logger.Warn("the grace window is ending, so mounts turn read-only", "remaining", remaining)
	}
}

// extendDeadline gives the kernel the grace deadline, unless the mount's lease does not cover it.
func (m *Mount) extendDeadline(hostInputs lifecycle.Inputs) {
	if inputs := m.completeInputs(hostInputs); m.getLifecycle().MayWrite(inputs) {
		m.layer.SetDeadline(time.Duration(inputs.Deadline))
	}
}

// extendDeadlines passes each renewal on to every mount.
func (g *Manager) extendDeadlines() {
	deadline := g.Leases.GetStatus().Deadline
	if deadline == g.grace.extendedDeadline {
		return
	}
	g.grace.extendedDeadline = deadline
	hostInputs := g.getHostInputs()
	for _, m := range g.mounts.list() {
		m.extendDeadline(hostInputs)
	}
}

// runSwitchEstimator is apart from the enforcer because an estimate can wait for the lock of sysfs for longer
// than the lead.
func (g *Manager) runSwitchEstimator(ctx context.Context) {
	for tick.Sleep(ctx, tick.GetDelay(enforceInterval)) {
		g.updateSwitchEstimate()
	}
}

// updateSwitchEstimate does nothing while renewals succeed, and starts before the longest lead.
func (g *Manager) updateSwitchEstimate() {
	if status := g.Leases.GetStatus(); !g.grace.isOpen(status) || status.Deadline.GetRemaining() > status.Grace*4/5 {
		return
	}
	failpoint.Pause("switch-estimate")
	var totals, walks []time.Duration
	for _, m := range g.mounts.list() {
		total, walk := m.layer.EstimateReadOnlyDuration()
		totals = append(totals, total)
		walks = append(walks, walk)
	}
	g.grace.switchEstimate.Store(int64(estimateParallelDuration(totals)))
	g.grace.walkEstimate.Store(int64(estimateParallelDuration(walks)))
}

// estimateParallelDuration returns how long tasks of the given durations take on this machine's processors.
func estimateParallelDuration(durations []time.Duration) time.Duration {
	var longest, sum time.Duration
	for _, duration := range durations {
		longest = max(longest, duration)
		sum += duration
	}
	return max(longest, sum/time.Duration(processors.GetParallelism()))
}
