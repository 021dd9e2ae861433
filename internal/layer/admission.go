package layer

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	firstAllowanceInterval = time.Millisecond
	// firstAllowanceTimeout bounds a mount's wait for space that a frozen or unopened layer holds.
	firstAllowanceTimeout = 250 * time.Millisecond
	// admissionTimeout bounds each wait for other layers to release a new layer's reserve and its allowance.
	admissionTimeout = 10 * time.Second
)

func (m *Manager) newFullError() error {
	return errcode.NoSpace.Errorf("the filesystem of %s is full, and a mount needs %d MiB; free space, discard mounts or lower max_layer_inodes",
		m.config.Directory, m.getLayerReserveBytes()>>20)
}

// admitLayer sets aside the reserve of a new layer until finishAdmission. It waits while the backing filesystem grows,
// so that a burst of forks does not take the allowances of running jobs.
func (g *spaceGuard) admitLayer(ctx context.Context) error {
	g.admissionMutex.Lock()
	defer g.admissionMutex.Unlock()
	g.endAdoption()
	for mayGrow := true; !g.tryAdmit(mayGrow); {
		if !mayGrow {
			return g.manager.newFullError()
		} else if err := ctx.Err(); err != nil {
			return err
		}
		g.updateLimits()
		if g.tryAdmit(true) {
			break
		}
		mayGrow = g.resizeBacking()
	}
	return nil
}

// tryAdmit takes any spare space if mayGrow is false, and otherwise only what the other layers can do without.
func (g *spaceGuard) tryAdmit(mayGrow bool) bool {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	current := *g.budget.Load()
	if current.admissibleCount <= 0 && (mayGrow || current.sharedBytes == 0 || current.spareBytes < current.admissionBytes) {
		return false
	}
	current.admissibleCount--
	current.spareBytes -= current.admissionBytes
	g.unassignedBytes -= current.admissionBytes
	g.budget.Store(&current)
	g.arrivingCount.Add(1)
	return true
}

// isReserveFree is true if no part of an admitted layer's reserve is granted to another layer.
func (g *spaceGuard) isReserveFree() bool {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	return g.unassignedBytes >= 0
}

// waitForSpace updates the limits until hasSpace is true. The space may have to come from other layers, whose limits
// are lowered in the background.
func (g *spaceGuard) waitForSpace(ctx context.Context, timeout time.Duration, hasSpace func() bool) error {
	for deadline := time.Now().Add(timeout); !hasSpace(); time.Sleep(firstAllowanceInterval) {
		isOverdue := time.Now().After(deadline)
		g.refreshLimits()
		switch {
		case hasSpace():
			return nil
		case g.budget.Load().sharedBytes == 0:
			return g.manager.newFullError()
		case isOverdue:
			return errcode.NoSpace.Errorf("other mounts have not released space for a new one within %v, because the disk of %s is nearly full or stalled; "+
				"free space or retry", timeout, g.manager.config.Directory)
		case ctx.Err() != nil:
			return ctx.Err()
		}
	}
	return nil
}

// refreshLimits waits for an update that starts after this call. One update serves all callers that were waiting for it.
func (g *spaceGuard) refreshLimits() {
	calledAt := time.Now()
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	if g.updatedAt.Before(calledAt) {
		g.updateLimitsLocked()
	}
}

// finishAdmission follows a successful admitLayer, once the layer is open or has failed.
func (g *spaceGuard) finishAdmission() { g.arrivingCount.Add(-1) }
