package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

const (
	// maxConcurrentVerificationCount bounds the goroutines of waitForVerifications.
	maxConcurrentVerificationCount = 64
	// maxRepeatedCheckCount bounds the store reads, scans and deletions with which waiting layers compete with jobs.
	maxRepeatedCheckCount = 8
)

// waitForVerifications runs the first try of lifecycle.Verify for each unmounted layer, or waits for it.
func (g *Manager) waitForVerifications(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentVerificationCount)
	for _, m := range g.mounts.list() {
		if m.getLifecycle().Phase == lifecycle.Unmounted && m.lastCopy.IsPresumedSaved() {
			group.Go(func() error {
				err := m.reconciler.reconcile(ctx, call.New(caller.Identity{}), false)
				if err != nil && ctx.Err() != nil {
					m.lastCopy.RecordFailedScan() // It is still running.
				}
				return err
			})
		}
	}
	_ = group.Wait() // CountRemaining includes a layer whose check has failed.
}

// countUnmountedLayers leaves out the layers that are kept, and includes the deleted ones that still have pins.
func (g *Manager) countUnmountedLayers() (count int) {
	for _, value := range g.reconcilers.Range {
		r := value.(*reconciler)
		if m := g.mounts.findByID(r.id); m != nil && m.getLifecycle().Phase == lifecycle.Unmounted {
			count++
		} else if r.getState().isVerified && g.Leases.GetClaim(r.id) != lease.Released {
			count++
		}
	}
	return count
}

// verifyUnmounted is the step lifecycle.Verify.
func (m *Mount) verifyUnmounted() error {
	isSaved, err := m.scanUnmounted()
	switch {
	case isSaved:
		m.reconciler.update(func(state *reconcilerState) { state.isVerified = true })
		return m.commitStage(record.Removed, lifecycle.Remove)
	case m.getLifecycle().Phase == lifecycle.Removed:
		return nil // A discard has cancelled the scan.
	default:
		return cmp.Or(err, errPending)
	}
}

// scanUnmounted checks the head's packs, and then reads the layer. For that it waits for the superblock, because a
// shared mapping in another mount namespace can write until that is gone.
func (m *Mount) scanUnmounted() (isSaved bool, err error) {
	m.layerUsers.RLock()
	defer m.layerUsers.RUnlock()
	if m.getLifecycle().Phase != lifecycle.Unmounted {
		return false, nil
	}
	// After a crash the recorded head may be stale, until the leases are reconciled.
	isHeadCertain := m.manager.Leases.GetStatus().Err == nil
	c := call.New(caller.Identity{})
	head := m.lease.GetState().Head
	isAlive, aliveErr := m.layer.IsOverlayAlive()
	if isAlive || aliveErr != nil {
		if m.lastCopy.IsPresumedSaved() {
			_ = m.lastCopy.FinishCheck(m.lifetime, c, head) // A failure ends the presumption.
		}
		return false, cmp.Or(aliveErr, fmt.Errorf("%w: another mount namespace has the unmounted overlay", errPending))
	}
	failpoint.Pause("unmounted-before-scan")
	// The unmount has checked the excluded files, or was told to give them up.
	var unsaved unsavedChanges
	err = m.lastCopy.FinishCheck(m.lifetime, c, head)
	if err == nil {
		unsaved, err = m.findUnsaved(m.lifetime, c, newRemovalPage(m.record), contentScan)
	}
	if err == nil && len(unsaved.changes) > 0 {
		err = errcode.UnsavedChanges.Errorf("%q differs from the head", unsaved.changes[0].Path)
	} else if err == nil {
		err = m.lastCopy.ConfirmHead(m.lifetime, c, false)
	}
	if err == nil {
		return checkpoint.IsSame(head, m.lease.GetState().Head), nil
	}
	m.lastCopy.RecordFailedScan()
	if !errors.Is(err, errcode.UnsavedChanges) {
		return false, err
	}
	if !isHeadCertain {
		return false, fmt.Errorf("%w: the head of the unmounted layer is not confirmed", errPending)
	}
	if err := m.layer.EndVolatility(); err != nil {
		m.manager.Logger.Warn("a power loss would prevent the rescue of a layer", "mount_id", m.record.ID, "error", err)
	}
	m.lease.ReleaseKeepingPins(m.lifetime)
	m.keptCause.Store(new(err.Error()))
	m.apply(lifecycle.FindChanges)
	m.manager.Logger.Warn("an unmounted layer has unsaved changes; save it with `tine rescue`, or discard it",
		"workspace", m.getName(), "mount_id", m.record.ID, "cause", err)
	return false, nil
}

// describeKeptCause returns what a status or a rejected unmount adds for a kept layer, and otherwise "".
func (m *Mount) describeKeptCause() string {
	if cause := m.keptCause.Load(); cause != nil {
		return "; its layer was kept because " + *cause
	}
	return ""
}
