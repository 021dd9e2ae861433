package mount

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

// findRunner returns the process that runs the job of a new mount, or nil. Only such a process holds a job path.
func findRunner(c *call.Call, options *tinev1.MountOptions) *caller.Process {
	if !options.GetHoldJobPath() {
		return nil
	}
	return c.Peer.FindProcess()
}

func (m *Mount) getRunner() *caller.Process {
	m.stateMutex.Lock()
	defer m.stateMutex.Unlock()
	return m.record.Runner
}

// checkJobEnded returns errcode.Busy while the mount's runner lives, unless that is the caller. The kernel reports
// no use of a mount whose job has no file open in it at the moment.
func (m *Mount) checkJobEnded(c *call.Call) error {
	runner := m.getRunner()
	if runner == nil || runner.ID == c.Peer.ProcessID || !runner.IsRunning() {
		return nil
	}
	return errcode.Busy.Errorf("process %d runs a job in workspace %q: stop that process, which then unmounts it",
		runner.ID, m.getName())
}

// replaceRunner gives the mount to the process that repeats its request, unless the first one still runs.
func (m *Mount) replaceRunner(ctx context.Context, c *call.Call, options *tinev1.MountOptions) error {
	runner := findRunner(c, options)
	if first := m.getRunner(); runner == nil || (first != nil && *first == *runner) {
		return nil
	}
	return m.runLocked(ctx, c, func(context.Context) error {
		if err := m.checkJobEnded(c); err != nil {
			return err
		}
		m.stateMutex.Lock()
		m.record.Runner = runner
		m.stateMutex.Unlock()
		return m.manager.Records.SaveMount(m.record)
	})
}

// FindJobFork returns the path of the mount mountID, if runner runs its job. Nobody but the daemon can redirect it.
func (g *Manager) FindJobFork(mountID string, runner caller.Process) (path string, err error) {
	m := g.mounts.findByID(mountID)
	if m == nil || g.mounts.findByPath(m.record.Path) != m {
		return "", errcode.NotFound.Errorf("another call has removed the mount %s", mountID)
	}
	if actual := m.getRunner(); actual == nil || *actual != runner || !m.record.IsPathGenerated {
		return "", errcode.PermissionDenied.Errorf("process %d does not run the job of mount %s", runner.ID, mountID)
	}
	return m.record.Path, nil
}
