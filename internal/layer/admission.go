package layer

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	firstAllowanceInterval = time.Millisecond
	// firstAllowanceTimeout bounds the wait for space that a frozen or unopened layer holds.
	firstAllowanceTimeout = 250 * time.Millisecond
	// reserveTimeout bounds the wait for other layers to release a new layer's reserve.
	reserveTimeout = 10 * time.Second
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

// waitForReserve returns once no part of an admitted layer's reserve is granted to another layer.
func (g *spaceGuard) waitForReserve(ctx context.Context) error {
	isOvercommitted := func() bool {
		g.limitMutex.Lock()
		defer g.limitMutex.Unlock()
		return g.unassignedBytes < 0
	}
	for deadline := time.Now().Add(reserveTimeout); isOvercommitted(); g.refreshLimits() {
		if g.budget.Load().sharedBytes == 0 || time.Now().After(deadline) {
			return g.manager.newFullError()
		} else if err := ctx.Err(); err != nil {
			return err
		}
		time.Sleep(firstAllowanceInterval)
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

// grantFirstAllowance makes sure that the limits account for a layer that is about to be mounted. Its allowance may
// have to come from other layers, whose limits are lowered in the background.
func (g *spaceGuard) grantFirstAllowance(layer *Layer) {
	deadline := time.Now().Add(firstAllowanceTimeout)
	for isDone := layer.hasAllowance(); !isDone; {
		startedAt := time.Now()
		g.refreshLimits()
		if isDone = layer.hasAllowance() || g.budget.Load().sharedBytes == 0 || startedAt.After(deadline); !isDone {
			time.Sleep(firstAllowanceInterval)
		}
	}
}
