package mount

import (
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
)

const maxConcurrentDrains = 8

// findRunner returns the process that runs the job of a new mount, or nil. Only such a process holds a job path.
func findRunner(c *call.Call, options *tinev1.MountOptions) *caller.Process {
	if !options.GetHoldJobPath() {
		return nil
	}
	return c.Peer.FindProcess()
}

// checkJobEnded returns errcode.Busy while the mount's runner lives, unless that is the caller. The kernel reports
// no use of a mount whose job has no file open in it at the moment.
func (m *Mount) checkJobEnded(c *call.Call) error {
	runner := m.record.Runner
	if runner == nil || runner.ID == c.Peer.ProcessID || runner.HasExited() {
		return nil
	}
	return errcode.Busy.Errorf("process %d runs a job in workspace %q: stop that process, which then unmounts it",
		runner.ID, m.getName())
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
