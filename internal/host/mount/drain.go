package mount

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

const maxConcurrentDrains = 8

// CountRemaining returns how many mounts keep a draining host from being retired. Unlike GetCount it includes those
// that are being made, and the unrecovered ones. A mount that is just becoming ready may count twice.
func (g *Manager) CountRemaining() int {
	count := int(g.openingCount.Load()) // This comes first, because an opening ends after its mount is listed.
	return count + len(g.List())
}

// UnmountIdle saves the mounts without stopping its writers, and unmounts those that nothing uses.
func (g *Manager) UnmountIdle(ctx context.Context, c *call.Call) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentDrains)
	for _, m := range g.mounts.listVisible() {
		group.Go(func() error {
			if m.record.OwnerProcess != nil {
				return nil // Its caller has asked for a discard at the end of that process.
			}
			c := c.NewSubcall()
			err := m.runLocked(ctx, c, func(ctx context.Context) error { return m.saveForDrain(ctx, c) })
			if err == nil {
				_, err = m.unmount(ctx, c, &tinev1.UnmountRequest{})
			}
			if err != nil {
				g.Logger.Info("drain leaves a mount", "workspace", m.getName(), "reason", err)
			}
			c.ReportProgress(1, 0)
			return nil
		})
	}
	_ = group.Wait() // The goroutines report their own errors.
}

// saveForDrain also saves a mount that stays, since its host may be about to go, unless keep_last would then drop
// a checkpoint that its job relies on. A job with autosave relies on none.
func (m *Mount) saveForDrain(ctx context.Context, c *call.Call) error {
	if m.getState() != stateWritable {
		return nil
	}
	// The lease's options lack later changes.
	current, err := call.Control(ctx, c, m.manager.Catalog.Control.Resolve, &controlv1.ResolveRequest{Ref: m.getName()})
	if err == nil && current.GetWorkspace().GetOptions().GetKeepLast() > 0 && m.record.Autosave == 0 {
		err = m.tryUnmount(ctx, c)
	}
	if err == nil {
		_, err = m.saveMount(ctx, c, saveOptions{message: "host drain"})
	}
	return err
}

// tryUnmount returns why an unmount after a checkpoint would fail, and leaves the mount as it was.
func (m *Mount) tryUnmount(ctx context.Context, c *call.Call) error {
	if err := m.checkJobEnded(c); err != nil {
		return err
	}
	unsaved, err := m.findUnsaved(ctx, c, firstChangePage, false)
	switch {
	case err != nil:
		return err
	case len(unsaved.excluded) > 0 || unsaved.isExcludedIncomplete:
		return errcode.UnsavedChanges.Errorf("workspace %q has excluded files", m.getName())
	case !m.apply(lifecycle.BeginUnmount):
		return m.newRemovedError()
	}
	return errors.Join(m.detachAndSeal(ctx), m.abortUnmount())
}
