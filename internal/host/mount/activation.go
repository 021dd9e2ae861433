package mount

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

// After a reboot the catalog keeps the pins of each activated mount that the host neither claims nor reports as ended,
// since the original of a clone may use it. So the disk names a mount from before its activation until its release.

// getProvisionalPath returns the file that exists from before a mount's record until its activation. It is in the
// runtime directory: after a reboot no mount is writable before a reconciliation, which activates it.
func (g *Manager) getProvisionalPath(mountID string) string {
	return filepath.Join(filepath.Dir(g.SealedPath), "provisional-"+mountID)
}

// activate must succeed before a call returns m. It sends nothing if it has succeeded before, in any worker.
func (m *Mount) activate(ctx context.Context, c *call.Call) error {
	path := m.manager.getProvisionalPath(m.record.ID)
	if _, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), min(c.IdleTimeout, call.ControlTimeout))
	defer cancel()
	if err := m.lease.Activate(ctx); err != nil {
		return err
	}
	_ = os.Remove(path) // Otherwise a repetition activates the mount again.
	return nil
}

// activateNewMount precedes the overlay, so that a failure leaves no mount, and no process can have written to it.
func (m *Mount) activateNewMount(ctx context.Context, c *call.Call, o *opening) error {
	if err := o.waitForRecord(); err != nil {
		return err
	}
	o.timer.endStep("record")
	if err := m.activate(ctx, c); err != nil {
		o.hasFailedActivation = true
		return errcode.OutcomeUnknown.Errorf("the lease was taken, but the mount was not activated: %w", err)
	}
	o.timer.endStep("activation")
	return nil
}

// abandonFork ends the lease of a new workspace, which stays for a repetition, or until owner, if any, has exited.
func (g *Manager) abandonFork(ctx context.Context, c *call.Call, owner *caller.Process, held checkpoint.Lease) {
	g.abandonedForks.add(c.RequestID, held.GetMountID(), owner)
	if owner != nil {
		g.addDeletion(held, newForkDeletion(held.GetMountID(), c.RequestID, owner))
	}
	g.releaseRemoved(ctx, held)
}

// saveTombstone precedes the deletion of a removed mount's record. A full disk must not prevent that.
func (g *Manager) saveTombstone(mountID string) {
	if !g.Catalog.Keeper.MayHavePins(mountID) {
		return
	}
	if err := g.Records.SaveTombstone(mountID); err != nil {
		g.Logger.Warn("a reboot now may leak the pins of a removed mount", "mount_id", mountID, "error", err)
	}
}

// recoverTombstones precedes the first reconciliation.
func (g *Manager) recoverTombstones() {
	for _, id := range g.Records.ListTombstones() {
		g.Catalog.Keeper.AdoptEnded(id)
	}
}

// reapTombstones deletes the tombstones of the mounts that the catalog has released.
func (g *Manager) reapTombstones() (err error) {
	for _, id := range g.Records.ListTombstones() {
		if !g.Catalog.Keeper.MayHavePins(id) {
			err = errors.Join(err, g.Records.DropTombstone(id))
		}
	}
	return err
}
