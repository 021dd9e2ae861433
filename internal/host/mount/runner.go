package mount

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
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
