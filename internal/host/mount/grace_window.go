package mount

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/processors"
)

// graceWindow decides when writes must stop so that every mount is read-only by the deadline.
type graceWindow struct {
	// closedDeadline is the deadline for which the switch has begun. It keeps a shrinking estimate from reversing that.
	// It is 0 once the window has opened again.
	closedDeadline atomic.Int64
	// switchEstimate is the time.Duration that making every mount read-only would take.
	switchEstimate atomic.Int64
	// isEnforced is false until the worker has its keeper and has recovered its mounts.
	isEnforced atomic.Bool
	// extendedDeadline is the last that extendDeadlines gave to the layers. Only the enforcer uses it.
	extendedDeadline lease.Instant
}

const (
	// minSwitchDuration is what a switch of empty layers may take before it is overdue.
	minSwitchDuration = 10 * enforceInterval
	// minSealDuration is the time that the supervisor gets for its seal, which takes about 10 ms on an idle machine.
	// It is twice the longest on an overloaded one, where the seal waits for processors and for the kernel's locks.
	minSealDuration = 1300 * time.Millisecond
)

// GetMaxOverdueLead returns how early a writable mount can be overdue. The worker begins up to grace/8 before that.
func GetMaxOverdueLead(grace time.Duration) time.Duration { return grace * 3 / 8 }

// getLeads returns how long before the deadline the switch begins, and how long before it every mount must be
// read-only. The latter leaves the supervisor time to notice one that is not, and to repeat the whole switch.
func (w *graceWindow) getLeads(grace time.Duration) (startLead, overdueLead time.Duration) {
	estimate := time.Duration(w.switchEstimate.Load())
	overdueLead = min(grace/20+minSealDuration+estimate, GetMaxOverdueLead(grace))
	return overdueLead + min(minSwitchDuration+estimate/2, grace/8), overdueLead
}

// IsKeepingDeadline judges the mounts' state, not the enforcer's progress, so it is false whatever has blocked a
// switch.
func (g *Manager) IsKeepingDeadline() bool {
	mounts := g.mounts.list()
	if !g.grace.isEnforced.Load() {
		return false
	}
	status := g.Leases.GetStatus()
	_, overdueLead := g.grace.getLeads(status.Grace)
	return status.Deadline.GetRemaining() > overdueLead ||
		!slices.ContainsFunc(mounts, func(m *Mount) bool { return m.getLifecycle().IsWritable })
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
	for call.Sleep(ctx, enforceInterval) {
		g.updateSwitchEstimate()
	}
}

// updateSwitchEstimate does nothing while renewals succeed, and starts before the longest lead of half the window.
func (g *Manager) updateSwitchEstimate() {
	if status := g.Leases.GetStatus(); !g.grace.isOpen(status) || status.Deadline.GetRemaining() > status.Grace*2/3 {
		return
	}
	failpoint.Pause("switch-estimate")
	var longest, total time.Duration
	for _, m := range g.mounts.list() {
		estimate := m.layer.EstimateReadOnlyDuration()
		longest = max(longest, estimate)
		total += estimate
	}
	g.grace.switchEstimate.Store(int64(max(longest, total/time.Duration(processors.GetParallelism()))))
}
