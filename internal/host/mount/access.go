package mount

import (
	"context"
	"errors"
	"os"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

const (
	// enforceInterval is a poll, not a timer for the deadline, because timers do not count suspension.
	enforceInterval   = 50 * time.Millisecond
	enforceRetryDelay = 250 * time.Millisecond
	// idleSweepInterval is how often every mount is examined while the grace window is open and no lease changes.
	idleSweepInterval = time.Second
)

func (m *Mount) getInputs() lifecycle.Inputs {
	inputs := m.completeInputs(m.manager.getHostInputs())
	inputs.Now = lease.Now() // completeInputs can wait for a lock.
	return inputs
}

// getHostInputs returns the inputs that all mounts share. A sweep reads them once, since lease.Now is a system call.
func (g *Manager) getHostInputs() (inputs lifecycle.Inputs) {
	if status := g.Leases.GetStatus(); g.grace.isOpen(status) {
		inputs.Deadline = status.Deadline
	}
	inputs.Now = lease.Now()
	return inputs
}

// completeInputs adds the mount's state to the result of getHostInputs. The deadline is read before the lease, so one
// that a renewal has extended never covers a lease that the same renewal found lost.
func (m *Mount) completeInputs(inputs lifecycle.Inputs) lifecycle.Inputs {
	inputs.Lease = m.lease.GetState().Phase
	inputs.IsLayerFailed = m.layer.CheckVolume() != nil
	inputs.MayLackCopies = m.recopy.isPending()
	return inputs
}

func (m *Mount) mayWrite() bool { return m.getLifecycle().MayWrite(m.getInputs()) }

func (m *Mount) getAction() lifecycle.Action { return m.getLifecycle().GetAction(m.getInputs()) }

// enforce carries out the state machine's actions until the overlay has the access that the lease allows.
func (m *Mount) enforce() error {
	m.accessMutex.Lock()
	defer m.accessMutex.Unlock()
	for m.getAction() != lifecycle.None {
		failpoint.Pause("access-switch")
		action := m.getAction()
		err := m.runAction(action)
		m.reportProblem(action, err)
		if err != nil {
			return err
		}
		if m.getLifecycle().IsWritable {
			m.manager.background.Go(m.attachGit)
		}
		m.manager.Logger.Info("mount changed state",
			"workspace", m.getName(), "path", m.record.Path, "state", m.getState())
	}
	m.reportProblem(lifecycle.None, nil)
	return nil
}

// runAction needs accessMutex.
func (m *Mount) runAction(action lifecycle.Action) error {
	ctx := m.manager.lifetime
	switch action {
	case lifecycle.MakeWritable:
		m.extendDeadline(m.manager.getHostInputs())
		return m.reportSwitch(true, m.layer.SetWritable(ctx))
	case lifecycle.MakeReadOnly:
		return m.reportSwitch(false, m.layer.SetReadOnly(ctx))
	case lifecycle.AttachWritable, lifecycle.AttachReadOnly:
		target, err := m.openTarget()
		if err != nil {
			return err
		}
		defer func() { _ = target.Close() }()
		endAttach, err := m.hideFromJobs(target)
		if err == nil {
			err = m.attach(ctx, target, action == lifecycle.AttachWritable, nil)
		}
		endAttach()
		if err != nil && !m.getLifecycle().IsAttached {
			m.coverPath()
		}
		if errors.Is(err, errcode.Busy) {
			m.startCopyRemoval()
		}
		return err
	default:
		return nil
	}
}

// attach mounts the overlay on target. beforeAttach is layer.Lower.BeforeAttach.
func (m *Mount) attach(ctx context.Context, target *os.File, isWritable bool, beforeAttach func() error) error {
	m.extendDeadline(m.manager.getHostInputs())
	lower := m.getLower()
	lower.BeforeAttach = beforeAttach
	err := m.runWithReadTag(func() error { return m.layer.Mount(ctx, lower, target, !isWritable) })
	if err != nil && !m.layer.IsMounted() {
		return err
	}
	failpoint.Pause("overlay-attached")
	m.apply(lifecycle.Attached)
	m.watchDatabases(m.lease.GetState().Head)
	return m.reportSwitch(isWritable, err)
}

// reportSwitch applies the result of a switch, and returns err.
func (m *Mount) reportSwitch(isWritable bool, err error) error {
	switch {
	case err != nil:
		m.apply(lifecycle.SwitchFailed)
	case isWritable:
		m.apply(lifecycle.MadeWritable)
	default:
		m.apply(lifecycle.MadeReadOnly)
	}
	return err
}

// reportProblem keeps err for status, and logs it unless it is the same as last time.
func (m *Mount) reportProblem(action lifecycle.Action, err error) {
	var problem string
	if err != nil {
		problem = err.Error()
	}
	m.stateMutex.Lock()
	isNew := problem != "" && problem != m.problem
	m.problem = problem
	m.stateMutex.Unlock()
	if isNew {
		m.manager.Logger.Error("cannot set a mount's access",
			"workspace", m.getName(), "path", m.record.Path, "action", action, "error", err)
	}
}

func (m *Mount) getProblem() string {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return m.problem
}

// SignalEnforcer reports that the state of some leases may have changed.
func (g *Manager) SignalEnforcer() {
	select {
	case g.enforceSignal <- struct{}{}:
	default:
	}
}

// runEnforcer gives each mount that needs a switch its own goroutine, so a slow one delays no other.
func (g *Manager) runEnforcer(ctx context.Context) {
	var nextSweep time.Time
	for ctx.Err() == nil {
		ticks := tick.After(enforceInterval)
		g.updateGraceWindow()
		g.extendDeadlines()
		if isOpen := g.grace.isOpen(g.Leases.GetStatus()); !isOpen || time.Now().After(nextSweep) {
			nextSweep = time.Time{}
			if !g.startSwitches(ctx) && isOpen {
				nextSweep = time.Now().Add(idleSweepInterval)
			}
		}
		select {
		case <-ticks:
		case <-g.enforceSignal:
			nextSweep = time.Time{}
			select {
			case g.headSignal <- struct{}{}:
			default:
			}
		case <-ctx.Done():
		}
	}
}

// startSwitches reports whether any mount needs a switch.
func (g *Manager) startSwitches(ctx context.Context) (isNeeded bool) {
	hostInputs := g.getHostInputs()
	for _, m := range g.mounts.list() {
		if m.getLifecycle().GetAction(m.completeInputs(hostInputs)) == lifecycle.None {
			continue
		}
		isNeeded = true
		if m.isEnforcing.CompareAndSwap(false, true) {
			g.background.Go(func() {
				defer m.isEnforcing.Store(false)
				if m.enforce() != nil {
					tick.Sleep(ctx, enforceRetryDelay)
				}
			})
		}
	}
	return isNeeded
}

// runHeadSaver is apart from the enforcer, because a write can block.
func (g *Manager) runHeadSaver(ctx context.Context) {
	for ticks := time.Tick(layerCommitDelay / 4); ctx.Err() == nil; {
		for _, m := range g.mounts.list() {
			m.saveHead()
		}
		select {
		case <-ticks:
		case <-g.headSignal:
		case <-ctx.Done():
		}
	}
}
