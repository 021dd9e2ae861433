package mount

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/call"
)

const maxConcurrentDrains = 8

// CountRemaining returns how many mounts keep a draining host from being retired. Unlike GetCount it includes those
// that are being made, and the unrecovered ones. A mount that is just becoming ready may count twice.
func (g *Manager) CountRemaining() int {
	count := int(g.openingCount.Load()) // This comes first, because an opening ends after its mount is listed.
	return count + len(g.List())
}

// UnmountIdle saves every mount without stopping its writers, and unmounts those that nothing uses.
func (g *Manager) UnmountIdle(ctx context.Context, c *call.Call) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentDrains)
	for _, m := range g.mounts.listVisible() {
		group.Go(func() error {
			if m.record.OwnerProcess != nil {
				return nil // Its caller has asked for a discard at the end of that process.
			}
			c := c.NewSubcall()
			err := m.runLocked(ctx, c, func(ctx context.Context) (err error) {
				if m.getState() == stateWritable {
					_, err = m.saveMount(ctx, c, saveOptions{message: "host drain"})
				}
				return err
			})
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
