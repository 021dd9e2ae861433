package mount

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// findMountToRemove is findMount for an unmount or a discard. If an earlier try chose a mount that is gone, it returns
// only that try's Removal, so a repetition never removes a later mount of the same name.
func (g *Manager) findMountToRemove(
	c *call.Call, selector string, preferredPhase lease.Phase,
) (*Mount, requestlog.Removal, error) {
	m, selectErr := g.selectMount(c, selector, preferredPhase)
	if selectErr == nil && m.lacksPath(c, g.resolveSelector(c.Identity, selector)) {
		m = nil
		selectErr = errcode.NotFound.Errorf("path %q does not exist: see `tine list --local`", selector)
	} else if errors.Is(selectErr, errcode.NotFound) && c.CanSeeMount(selector) && g.hasRequestFor(selector) {
		// The mount may still be finished, so "not found" would make the caller leave it behind.
		selectErr = errcode.Unavailable.Errorf("a mount of %q is being made: retry when that has ended", selector)
	}
	var selected requestlog.Target
	if u, isUnrecovered := errors.AsType[*unrecoveredMount](selectErr); isUnrecovered {
		selected = u.getTarget()
	} else if selectErr == nil {
		selected = m.getTarget()
		if runner := m.getRunner(); runner != nil && runner.ID == c.Peer.ProcessID {
			m.hasJobEnded.Store(true)
		}
	}
	removal, err := c.Request.FindRemoval(selected, g.hasMount)
	if err != nil || removal.IsGone {
		return nil, removal, err
	}
	issuedAt := naming.ParseIssueTime(c.RequestID)
	if age := time.Since(time.Unix(0, issuedAt)); issuedAt != 0 && age > requestlog.Retention && !c.MayHaveCommitted {
		return nil, removal, errcode.FailedPrecondition.Errorf(
			"request id %q is %s old, so its result may have expired: check `tine list --local`, and use a new id",
			c.RequestID, age.Round(time.Minute))
	}
	c.Request.SetTarget(selected)
	return m, removal, selectErr
}

// hasRequestFor reports whether a mount of workspaceName is being made. It includes a finished mount, because that
// may have entered the table since the caller's search.
func (g *Manager) hasRequestFor(workspaceName string) bool {
	for _, value := range g.reconcilers.Range {
		r := value.(*reconciler)
		state := r.getState()
		isLive := state.stage == record.Requested || state.stage.HasPath()
		if isLive && state.record.GetWorkspaceName() == workspaceName && g.findUnrecoveredByID(r.id) == nil {
			return workspaceName != ""
		}
	}
	return false
}

// lacksPath reports whether selector is a path inside m that does not exist, such as that of a fork which failed.
func (m *Mount) lacksPath(c *call.Call, selector string) bool {
	if !strings.HasPrefix(filepath.Clean(selector), m.record.Path+"/") {
		return false
	}
	err := c.Identity.Do(func() error {
		_, err := os.Lstat(selector)
		return err
	})
	return errors.Is(err, fs.ErrNotExist)
}

func (g *Manager) hasMount(id string) bool {
	_, isUnrecovered := g.unrecovered.Load(id)
	return isUnrecovered || len(g.mounts.filter(func(m *Mount) bool { return m.record.ID == id })) > 0
}

// remove deletes a mount with its layer. It fails only before anything has changed, and the reconciler does the rest.
func (m *Mount) remove(ctx context.Context, c *call.Call) error {
	if err := m.commitStage(record.Removed, lifecycle.Remove); err != nil {
		return err
	}
	return m.reconciler.reconcile(context.WithoutCancel(ctx), c, false)
}

// commitDiscard commits stage, in which the workspace goes too. It commits nothing after an unmount or another removal.
func (m *Mount) commitDiscard(stage record.Stage) (isCommitted bool, err error) {
	m.recordMutex.Lock()
	defer m.recordMutex.Unlock()
	if phase := m.getLifecycle().Phase; phase != lifecycle.Active && phase != lifecycle.Unmounting {
		return false, nil
	}
	// A full disk must not prevent the removal that frees it.
	if head := m.savedHead; m.layer.SyncedAttempt() != 0 {
		head.SyncedAttempt = m.layer.SyncedAttempt()
		if err := m.manager.Records.SaveHead(m.record.ID, head); err != nil {
			m.manager.Logger.Warn("a restart now would leave this workspace", "workspace", m.getName(), "error", err)
		}
	}
	err = m.commitStageLocked(stage, lifecycle.Remove)
	return err == nil, err
}

// close is reconcilerState.close for a mount in the table.
func (m *Mount) close(ctx context.Context) (layerErr error) {
	failpoint.Reach("removal-after-record")
	m.operationLock <- struct{}{}
	defer m.unlock()
	m.endServices()
	m.layerUsers.Lock()
	m.accessMutex.Lock()
	layerErr = m.layer.Destroy()
	if layerErr != nil {
		// Nothing would enforce the grace deadline, or save what is written.
		layerErr = errors.Join(layerErr, m.layer.SetReadOnly(ctx), m.layer.Detach())
		m.layer.Close()
	}
	m.apply(lifecycle.Detached)
	m.apply(lifecycle.MadeReadOnly)
	m.accessMutex.Unlock()
	m.layerUsers.Unlock()
	failpoint.Reach("removal-after-layer")
	m.releasePath()
	m.manager.mounts.remove(m.record.ID)
	m.manager.background.Go(func() {
		if err := m.manager.Lower.Detach(m.lowerPath); err != nil {
			m.manager.Logger.Warn("cannot drop a snapshot's kernel caches", "error", err)
		}
	})
	return layerErr
}
