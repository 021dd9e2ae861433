package mount

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
)

// rollbackAudience is who must learn, as from a failed fsync, that a failure of the disk has returned a mount's layer
// to its last commit. Unlike a power loss, that does not end the job, which may then believe its writes saved.
//
// Each audience has a marker file in the runtime directory, which needs no working disk and ends with the boot.
// The marker is empty until a call has been rejected, and then has the request id of that call.
type rollbackAudience string

const (
	// runnerAudience is the `tine run` that made the mount. No other caller's rejection can stand for its own.
	runnerAudience rollbackAudience = "runner"
	clientAudience rollbackAudience = "client"
	// drainAudience is apart, because a drain's rejection tells no job of a mount that stays.
	drainAudience rollbackAudience = "drain"
)

var rollbackAudiences = []rollbackAudience{runnerAudience, clientAudience, drainAudience}

func (g *Manager) getRollbackPath(mountID string, audience rollbackAudience) string {
	return filepath.Join(filepath.Dir(g.SealedPath), fmt.Sprintf("rollback-%s-%s", mountID, audience))
}

// recordRollback must precede the detach of the failed overlay, which is the only other evidence.
func (g *Manager) recordRollback(mountID string) (err error) {
	for _, audience := range rollbackAudiences {
		err = errors.Join(err, os.WriteFile(g.getRollbackPath(mountID, audience), nil, 0o600))
	}
	return err
}

func (g *Manager) forgetRollback(mountID string) {
	for _, audience := range rollbackAudiences {
		_ = os.Remove(g.getRollbackPath(mountID, audience)) // It rarely exists.
	}
}

// checkRollback rejects the first call of audience after a rollback, and every repeat of its request id, whose reply
// may have been lost. A layer with a suspect file counts as rolled back. It needs operationLock.
func (m *Mount) checkRollback(c *call.Call, audience rollbackAudience) error {
	// The daemon's own calls acknowledge nothing to a job, and a mount that cannot save has a more useful error.
	if c.Request == nil || m.record.IsReadOnly || m.layer.CheckVolume() != nil ||
		m.lease.GetState().CheckHeld() != nil {
		return nil
	}
	cause := "the host's disk failed, or the host stopped uncleanly"
	suspectName := m.layer.GetSuspectName()
	if suspectName != "" {
		cause = fmt.Sprintf("the host stopped uncleanly, and file %q has blocks that were never written, "+
			"which read as zeros", suspectName)
		if err := m.manager.recordRollback(m.record.ID); err != nil {
			return err
		}
		if err := m.layer.ClearSuspectName(); err != nil {
			return err
		}
	}
	path := m.manager.getRollbackPath(m.record.ID, audience)
	rejected, err := os.ReadFile(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case len(rejected) > 0 && (c.RequestID == "" || string(rejected) != c.RequestID+"\n"):
		return os.Remove(path)
	}
	return errors.Join(errcode.Corrupt.Errorf(
		"%s; assume that workspace %q has lost any change that was neither checkpointed nor synced: "+
			"check its files, and repeat the command with a new request id to keep them as they are",
		cause, m.getName(),
	), os.WriteFile(path, []byte(c.RequestID+"\n"), 0o600))
}

// checkRollbackForUnmount is checkRollback for each audience that the caller belongs to.
func (m *Mount) checkRollbackForUnmount(c *call.Call) error {
	err := m.checkRollback(c, clientAudience)
	if runner := m.getRunner(); runner != nil && runner.ID == c.Peer.ProcessID {
		return cmp.Or(m.checkRollback(c, runnerAudience), err)
	}
	return err
}

// checkRollbackForDrain is checkRollback for a drain, which removes the markers with the mount. It passes if a client
// has been told.
func (m *Mount) checkRollbackForDrain(c *call.Call) error {
	rejected, err := os.ReadFile(m.manager.getRollbackPath(m.record.ID, clientAudience))
	isClientTold := errors.Is(err, fs.ErrNotExist) || len(rejected) > 0
	if isClientTold && m.layer.GetSuspectName() == "" {
		return nil
	}
	return m.checkRollback(c, drainAudience)
}
