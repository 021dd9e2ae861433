package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
)

const maxConcurrentRecoveries = 16

var (
	errNoRecord = errors.New("its layer has no record, so the data directory may be an older copy")
	errNoLayer  = errors.New("its layer is missing")
)

// recovered is what an earlier worker left of one mount.
type recovered struct {
	id string
	// stage is empty for a layer with no record.
	stage        record.Stage
	placeholders placeholder.Candidates
	// isOverlayDead is true if the overlay's lower filesystem belonged to an earlier supervisor.
	isOverlayDead bool
}

// Recover rebuilds the mounts of earlier workers from their records. It needs no control service.
// It then enforces the grace deadline until the manager's lifetime ends.
func (g *Manager) Recover(ctx context.Context) error {
	stages, err := g.Records.ListMounts()
	if err != nil {
		return err
	}
	g.Layers.Prune(func(id string) bool { return stages[id] != "" })
	layerIDs, layerErr := g.Layers.List()
	placeholders, placeholderErr := placeholder.List()
	if err := errors.Join(layerErr, placeholderErr, g.recoverStopMarkers()); err != nil {
		return err
	}
	for _, id := range layerIDs {
		if _, hasRecord := stages[id]; !hasRecord {
			stages[id] = ""
		}
	}
	_, sealedErr := os.Stat(g.SealedPath)
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for id, stage := range stages {
		group.Go(func() error {
			found := recovered{id: id, stage: stage, placeholders: placeholders[id], isOverlayDead: sealedErr != nil}
			if err := g.recoverMount(ctx, found); err != nil {
				g.keepUnrecovered(ctx, found, err)
			}
			return nil
		})
	}
	_ = group.Wait() // The goroutines report their own errors.
	g.recoverDeletions()
	g.recoverTombstones()
	mountDirectory, _ := filepath.EvalSymlinks(g.MountDirectory) // No parent is empty.
	g.removeOrphans(func(path string) bool { return filepath.Dir(path) == mountDirectory })
	if err := os.WriteFile(g.SealedPath, nil, 0o600); err != nil {
		return err
	}
	g.removeAnchors(func(id string) bool { return stages[id] == record.Mounted && g.mounts.findByID(id) != nil })
	// A worker that dies soon after every start never runs the enforcer.
	g.updateSwitchEstimate()
	g.updateGraceWindow()
	for _, m := range g.mounts.list() {
		group.Go(func() error {
			m.resume()
			return nil
		})
	}
	_ = group.Wait()
	g.grace.isEnforced.Store(true)
	g.background.Go(func() { g.runEnforcer(g.lifetime) })
	g.background.Go(func() { g.runSwitchEstimator(g.lifetime) })
	g.background.Go(func() { g.runHeadSaver(g.lifetime) })
	g.background.Go(func() { g.runRecoveryRetries(g.lifetime) })
	g.background.Go(func() { g.runReaper(g.lifetime) })
	return nil
}

// resume follows recoverMount, and releases the operationLock with which that has kept calls away.
func (m *Mount) resume() {
	defer m.unlock()
	if m.getLifecycle().IsAttached {
		m.reportDatabaseGap("it may have been opened while the daemon's worker restarted")
		m.watchDatabases(m.lease.GetState().Head)
	}
	_ = m.enforce() // The enforcer retries, and status shows the cause.
	if m.getLifecycle().Phase == lifecycle.Unmounted {
		m.manager.background.Go(func() { m.runCleanup(func() {}) })
		return
	}
	m.attachGit()
	if err := m.startServices(); err != nil {
		m.manager.Logger.Error("cannot restart a mount's control socket", "workspace", m.getName(), "error", err)
	}
}

func (g *Manager) recoverMount(ctx context.Context, found recovered) error {
	switch found.stage {
	case "":
		return errNoRecord
	case record.Removed:
		g.Catalog.Keeper.AdoptEnded(found.id)
		g.deleteClosedLayer(ctx, found.id)
		g.removePlaceholder(g.choosePlaceholder(found))
		return nil
	}
	saved, head, err := g.Records.LoadMount(found.id)
	if err != nil {
		return err
	}
	m, err := g.newMount(saved, nil)
	if err != nil {
		return err
	}
	m.savedHead = head
	m.placeholder = found.placeholders.Choose(saved.Path)
	opened, err := m.reopenLayer(ctx, found)
	if err != nil {
		return errors.Join(fmt.Errorf("workspace %q at %q: %w", m.getName(), saved.Path, err), m.abandon())
	}
	m.setLayer(opened)
	// The first capture must be a full one even on a new layer, whose head may be past its base.
	opened.Reset()
	isReadOnly, err := opened.IsReadOnly()
	m.state = lifecycle.State{IsAttached: opened.IsMounted(), IsWritable: err == nil && !isReadOnly, IsUncertain: true}
	state := getSavedState(saved, head)
	state.LastCapture.ParentSequence, state.LastCapture.Nonce = opened.GetLastCapture()
	m.lease = g.Leases.Adopt(found.id, state, opened.SyncedAttempt())
	if found.stage == record.Unmounted {
		m.state.Phase = lifecycle.Unmounted
		m.hasPath = false
		g.removePlaceholder(m.placeholder)
		m.lease.ReleaseKeepingPins(ctx)
	}
	m.operationLock <- struct{}{}
	g.mounts.add(m, m.hasPath)
	return nil
}

// choosePlaceholder is for a mount whose record may be missing or unreadable.
func (g *Manager) choosePlaceholder(found recovered) placeholder.Placeholder {
	var path string
	if saved, _, err := g.Records.LoadMount(found.id); err == nil {
		path = saved.Path
	}
	return found.placeholders.Choose(path)
}

// reopenLayer opens the layer of a recovered mount, and takes a dead overlay from its path.
func (m *Mount) reopenLayer(ctx context.Context, found recovered) (Layer, error) {
	g := m.manager
	intent := m.record.LayerIntent
	opened, err := g.Layers.Open(ctx, found.id)
	isMissing := errors.Is(err, errcode.NotFound)
	if isMissing {
		if intent == nil || m.savedHead.IsLayerDurable || !g.Layers.IsUnused(found.id, *intent) {
			return nil, errNoLayer
		}
		g.Logger.Warn("a crash came before the layer of a new mount was durable", "workspace", m.getName())
		opened, err = m.createLayer(ctx)
		if err == nil { // After a failure of the volume the old overlay is still attached, and only Open adopts it.
			opened.Close()
			opened, err = g.Layers.Open(ctx, found.id)
		}
	}
	if err != nil {
		return nil, err
	}
	if intent != nil {
		err = g.Layers.Finish(found.id, *intent)
	}
	isRolledBack := opened.HasFailedOverlay()
	if err == nil && isRolledBack {
		err = g.recordRollback(found.id)
	}
	isDead := isMissing || found.isOverlayDead || isRolledBack
	if err == nil && isDead {
		err = opened.SetReadOnly(ctx)
	}
	if err == nil {
		err = opened.SelectMount(m.record.Path, !isDead)
	}
	if err == nil && isDead {
		m.placeholder, err = g.replaceWithPlaceholder(m.record, opened, m.placeholder)
	}
	if err != nil {
		opened.Close()
		return nil, err
	}
	return opened, nil
}

func getSavedState(saved *record.Mount, head record.Head) lease.State {
	state := lease.State{
		WorkspaceID: saved.Base.GetWorkspaceId(), Name: saved.Base.GetWorkspace(), Epoch: max(saved.Epoch, head.Epoch),
		Head: head.Checkpoint.Checkpoint, Base: saved.Base.Checkpoint, Reason: head.LostReason,
	}
	if saved.IsReadOnly {
		state.Phase = lease.Pinned
	} else if head.LostReason != "" {
		state.Phase = lease.Lost
	}
	return state
}
