package mount

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/requestlog"
)

// maxRecordDeletionCount bounds the threads that wait for a commit of the layers' journal.
const maxRecordDeletionCount = 64

// findMountToRemove is findMount for an unmount or a discard. If an earlier try chose a mount that is gone, it returns
// only that try's Removal, so a repetition never removes a later mount of the same name.
func (g *Manager) findMountToRemove(
	c *call.Call, selector string, preferredPhase lease.Phase,
) (*Mount, requestlog.Removal, error) {
	m, selectErr := g.selectMount(c, selector, preferredPhase)
	if selectErr == nil && m.lacksPath(c, g.resolveSelector(c.Identity, selector)) {
		m = nil
		selectErr = errcode.NotFound.Errorf("path %q does not exist: see `tine list --local`", selector)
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
	issuedAt := catalog.ParseIssueTime(c.RequestID)
	if age := time.Since(time.Unix(0, issuedAt)); issuedAt != 0 && age > requestlog.Retention && !c.MayHaveCommitted {
		return nil, removal, errcode.FailedPrecondition.Errorf(
			"request id %q is %s old, so its result may have expired: check `tine list --local`, and use a new id",
			c.RequestID, age.Round(time.Minute))
	}
	c.Request.SetTarget(selected)
	return m, removal, selectErr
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

// remove deletes a mount with its layer. It fails only before anything has changed, and recovery finishes the rest.
func (m *Mount) remove(ctx context.Context) error {
	if err := m.commitStage(record.Removed, lifecycle.Remove); err != nil {
		return err
	}
	m.finishRemoval(ctx)
	return nil
}

// finishRemoval follows the commit of the stage record.Removed.
func (m *Mount) finishRemoval(ctx context.Context) {
	failpoint.Reach("removal-after-record")
	// Every operation ends promptly once it is cancelled.
	m.cancel()
	m.operationLock <- struct{}{}
	defer m.unlock()
	m.endServices()
	m.layerUsers.Lock()
	m.accessMutex.Lock()
	err := m.layer.Destroy()
	if err != nil {
		// Nothing would enforce the grace deadline, or save what is written.
		err = errors.Join(err, m.layer.SetReadOnly(context.WithoutCancel(ctx)), m.layer.Detach())
	}
	m.apply(lifecycle.Detached)
	m.apply(lifecycle.MadeReadOnly)
	m.accessMutex.Unlock()
	m.layerUsers.Unlock()
	failpoint.Reach("removal-after-layer")
	m.manager.startRecordDeletion(m.record.ID, err)
	m.releasePath()
	m.manager.releaseRemoved(ctx, m.lease)
	m.manager.mounts.remove(m.record.ID)
	m.manager.background.Go(func() {
		if err := m.manager.Lower.Detach(m.lowerPath); err != nil {
			m.manager.Logger.Warn("cannot drop a snapshot's kernel caches", "error", err)
		}
	})
}

// startRecordDeletion runs deleteRecord in the background. It blocks while maxRecordDeletionCount are pending.
func (g *Manager) startRecordDeletion(id string, layerErr error) {
	g.recordDeletions <- struct{}{}
	g.background.Go(func() {
		g.deleteRecord(id, layerErr)
		<-g.recordDeletions
	})
}

// deleteRecord ends a removal. If the layer's deletion failed with layerErr, the record stays for the next start.
// The record outlasts the layer, because a layer that a power loss brought back without one would be kept.
func (g *Manager) deleteRecord(id string, layerErr error) {
	g.saveTombstone(id)
	_ = os.Remove(g.getProvisionalPath(id)) // Most mounts have neither file by now.
	_ = os.Remove(g.getPendingSocketPath(id))
	err := layerErr
	if err == nil {
		err = g.Layers.CommitDeletions()
	}
	if err == nil {
		err = errors.Join(g.Layers.Cancel(id), g.Records.DeleteMount(id))
	}
	if err != nil {
		g.Logger.Warn("cannot delete the files of a removed mount; the next start tries again",
			"mount_id", id, "error", err)
	}
}

// deleteClosedLayer finishes the removal of a mount whose layer is not open, and may be corrupt or missing.
func (g *Manager) deleteClosedLayer(ctx context.Context, id string) {
	opened, err := g.Layers.Open(ctx, id)
	if err == nil {
		if saved, _, loadErr := g.Records.LoadMount(id); loadErr == nil {
			err = opened.SelectMount(saved.Path, true)
		}
		err = errors.Join(err, opened.Destroy())
	} else if !errors.Is(err, errcode.NotFound) {
		err = g.Layers.DeleteImage(id)
	}
	if errors.Is(err, errcode.NotFound) {
		err = nil
	}
	g.deleteRecord(id, err)
}
