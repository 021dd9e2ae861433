package host

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/localdir"
)

const (
	// enforceInterval is a poll, not a timer for the deadline, because timers do not count suspension.
	enforceInterval   = 50 * time.Millisecond
	enforceRetryDelay = 250 * time.Millisecond
)

// access is whether a mount is attached and writable. One function, enforce, moves it toward what the lease allows.
type access struct {
	// mutex serializes every attach, detach and switch.
	mutex sync.Mutex
	// isSettled is false if the overlay is detached, or its state may differ from isWritable.
	isSettled, isWritable atomic.Bool
	// isStopped keeps the mount read-only for an unmount, and isDetaching also keeps it from being attached again.
	isStopped, isDetaching atomic.Bool
	// isShutDown is final, whereas a refused unmount clears isDetaching.
	isShutDown  atomic.Bool
	isEnforcing atomic.Bool
	// problem is why the last enforce failed.
	problem atomic.Pointer[string]
}

// mayWrite lets an unconfirmed lease keep the access that the previous worker gave it, but never gain any.
func (d *daemon) mayWrite(m *mount) bool {
	// The deadline is read first: one that a renewal has extended never covers a lease that the same renewal found lost.
	isOpen := d.isGraceOpen(d.keeper.GetStatus())
	phase := m.lease.GetState().Phase
	return isOpen && !m.access.isStopped.Load() && m.layer.CheckVolume() == nil && (phase == lease.Held || (phase == lease.Unconfirmed && m.access.isWritable.Load()))
}

func (d *daemon) needsEnforcement(m *mount) bool {
	return !m.access.isDetaching.Load() && !m.access.isShutDown.Load() && (!m.access.isSettled.Load() || m.access.isWritable.Load() != d.mayWrite(m))
}

// enforce attaches the mount if it is detached, and makes it writable exactly if its lease allows.
func (d *daemon) enforce(m *mount) error {
	m.access.mutex.Lock()
	defer m.access.mutex.Unlock()
	if !d.needsEnforcement(m) {
		return nil
	}
	failpoint.Pause("access-switch")
	mayWrite := d.mayWrite(m)
	m.access.isSettled.Store(false)
	var err error
	switch {
	case !m.layer.IsMounted():
		err = d.reattach(m, mayWrite)
	case mayWrite:
		err = m.layer.SetWritable(d.lifetime)
	default:
		err = m.layer.SetReadOnly(d.lifetime)
	}
	if err != nil {
		problem := err.Error()
		if previous := m.access.problem.Swap(&problem); previous == nil || *previous != problem {
			d.logger.Error("cannot set a mount's access", "workspace", m.getName(), "path", m.record.Path, "writable", mayWrite, "error", err)
		}
		return err
	}
	m.access.problem.Store(nil)
	m.access.isWritable.Store(mayWrite)
	m.access.isSettled.Store(true)
	if mayWrite {
		d.attachGit(m)
	}
	d.logger.Info("mount changed state", "workspace", m.getName(), "path", m.record.Path, "state", m.getState())
	return nil
}

func (d *daemon) reattach(m *mount, mayWrite bool) error {
	// An overlay that a container keeps alive blocks the new one, and no lease covers its writes.
	m.access.isWritable.Store(false)
	if err := m.layer.SetReadOnly(d.lifetime); err != nil {
		return err
	}
	target, err := localdir.ReopenOwnedDirectory(m.record.Path, getPathCreator(m.record))
	if err != nil {
		return err
	}
	defer func() { _ = target.Close() }()
	return m.layer.Mount(d.lifetime, m.lowerPath, target, !mayWrite)
}

func (d *daemon) signalEnforcer() {
	select {
	case d.enforceSignal <- struct{}{}:
	default:
	}
}

// runEnforcer gives each mount that needs a switch its own goroutine, so a slow one delays no other.
func (d *daemon) runEnforcer(ctx context.Context) {
	ticker := time.NewTicker(enforceInterval)
	defer ticker.Stop()
	for hasLeaseChanged := true; ; {
		mounts := d.mounts.list()
		d.updateGraceWindow()
		for _, m := range mounts {
			if d.needsEnforcement(m) && m.access.isEnforcing.CompareAndSwap(false, true) {
				d.background.Go(func() {
					defer m.access.isEnforcing.Store(false)
					if d.enforce(m) != nil {
						sleep(ctx, enforceRetryDelay)
					}
				})
			}
		}
		if hasLeaseChanged {
			d.background.Go(func() {
				for _, m := range mounts {
					d.saveHead(m)
				}
			})
		}
		select {
		case <-ticker.C:
			hasLeaseChanged = false
		case <-d.enforceSignal:
			hasLeaseChanged = true
		case <-ctx.Done():
			return
		}
	}
}

// sleep reports whether ctx is still live after duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
