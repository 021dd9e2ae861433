package mount

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/host/call"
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
