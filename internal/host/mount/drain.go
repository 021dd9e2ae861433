package mount

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

const (
	maxConcurrentDrains = 8
	maxReasonCount      = 20
)

// CountRemaining returns how many mounts keep a draining host from being retired. Unlike CountPresent it includes
// those that are being made. A mount that is just becoming ready may count twice.
func (g *Manager) CountRemaining() int {
	count := int(g.openingCount.Load()) // This comes first, because an opening ends after its mount is listed.
	return count + g.CountPresent()
}

// CountPresent returns the number of listed and unrecovered mounts, and of unmounted layers that are not yet verified.
func (g *Manager) CountPresent() (count int) {
	for range g.unrecovered.Range {
		count++
	}
	count += g.countUnverifiedLayers() // This comes first, because a layer that is kept becomes listed.
	return count + g.GetCount()
}

// countUnverifiedLayers returns the number of unmounted layers that may hold the last copy of a file.
func (g *Manager) countUnverifiedLayers() (count int) {
	for _, m := range g.mounts.list() {
		if m.getLifecycle().Phase == lifecycle.Unmounted && !m.lastCopy.IsPresumedSaved() {
			count++
		}
	}
	return count
}

// WarnOfUnverifiedLayers explains the part of CountRemaining that no listing shows.
func (g *Manager) WarnOfUnverifiedLayers(c *call.Call) {
	if count := g.countUnverifiedLayers(); count > 0 {
		c.AddWarnings(fmt.Sprintf("%d unmounted layers stay until the store has returned their saved files, "+
			"and the control service has confirmed their heads", count))
	}
}

// UnmountIdle saves the mounts without stopping its writers, and unmounts those that nothing uses. c's warnings say
// what was not preserved, and why the others stay. It returns errcode.UnsavedChanges if the save of a mount that still
// has its lease has failed.
func (g *Manager) UnmountIdle(ctx context.Context, c *call.Call) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentDrains)
	var mutex sync.Mutex
	var reasons, failures, warnings []string
	for _, m := range g.mounts.listVisible() {
		group.Go(func() error {
			subcall := c.NewSubcall()
			isSaveFailure, err := m.drain(ctx, subcall, c)
			c.ReportProgress(1, 0)
			mutex.Lock()
			defer mutex.Unlock()
			for _, warning := range subcall.GetWarnings() {
				g.Logger.Warn("drain has a warning", "workspace", m.getName(), "warning", warning)
				warnings = append(warnings, fmt.Sprintf("workspace %q: %s", m.getName(), warning))
			}
			if err == nil || !m.getLifecycle().IsListed() {
				return nil
			}
			g.Logger.Info("drain leaves a mount", "workspace", m.getName(), "reason", err)
			reason := fmt.Sprintf("the mount of %q stays: %v", m.getName(), err)
			reasons = append(reasons, reason)
			if isSaveFailure {
				failures = append(failures, reason)
			}
			return nil
		})
	}
	_ = group.Wait() // The goroutines report their own errors.
	g.waitForVerifications(ctx)
	for _, value := range g.unrecovered.Range {
		u := value.(*unrecoveredMount)
		reasons = append(reasons, fmt.Sprintf("the mount of %q stays, and was not saved: %v", u.getName(), u))
	}
	warnings = limitReasons(warnings, "warnings")
	c.AddWarnings(slices.Concat(limitReasons(reasons, "mounts stay"), warnings)...)
	if len(failures) > 0 { // An error has no warnings, and no later drain sees the mounts that this one has removed.
		return errcode.UnsavedChanges.Errorf("the host is draining, but could not save %d of its mounts: %s",
			len(failures), strings.Join(slices.Concat(limitReasons(failures, "mounts stay"), warnings), "; "))
	}
	return nil
}

// limitReasons sorts reasons, and replaces those after the first maxReasonCount by their count and description.
func limitReasons(reasons []string, description string) []string {
	slices.Sort(reasons)
	if len(reasons) <= maxReasonCount {
		return reasons
	}
	return append(reasons[:maxReasonCount],
		fmt.Sprintf("%d more %s: see the daemon's log", len(reasons)-maxReasonCount, description))
}

// drain saves and unmounts m, or returns why it stays. c is m's own subcall of drainCall.
func (m *Mount) drain(ctx context.Context, c, drainCall *call.Call) (isSaveFailure bool, err error) {
	if owner := m.record.OwnerProcess; owner != nil {
		return false, errcode.Busy.Errorf("it is discarded when process %d exits", owner.ID)
	}
	err = m.runLocked(ctx, c, func(ctx context.Context) error {
		if err := m.saveForDrain(ctx, c); err != nil {
			return err
		}
		return m.checkRollbackForDrain(drainCall) // The save comes first, since the host may be about to go.
	})
	if err != nil {
		return m.mayPublish(), err
	}
	err = m.checkOldOverlayUnused()
	if err == nil {
		_, err = m.unmount(ctx, c, &tinev1.UnmountRequest{})
	}
	return false, err
}

// checkOldOverlayUnused returns errcode.Busy if m waits to return, because a process still uses its earlier overlay.
func (m *Mount) checkOldOverlayUnused() error {
	m.accessMutex.Lock()
	defer m.accessMutex.Unlock()
	if state := m.getLifecycle(); state.IsAttached || !state.IsListed() {
		return nil
	}
	isAlive, err := m.layer.IsOverlayAlive()
	if isAlive {
		return errcode.Busy.Errorf("a process has used it since before the daemon's restart")
	}
	return err
}

// mayPublish reports whether m has a lease that is not known to be lost. Its overlay need not be writable or attached.
func (m *Mount) mayPublish() bool {
	phase := m.lease.GetState().Phase
	return phase == lease.Held || phase == lease.Unconfirmed
}

// saveForDrain also saves a mount that stays, since its host may be about to go. Its job may still rely on the
// checkpoints that keep_last retains, so this one does not count.
func (m *Mount) saveForDrain(ctx context.Context, c *call.Call) error {
	if !m.mayPublish() || m.record.Restore.HasReplays() {
		return nil
	}
	_, err := m.saveMount(ctx, c, saveOptions{message: "host drain", isUncounted: true})
	return err
}
