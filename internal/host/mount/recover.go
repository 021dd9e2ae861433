package mount

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// maxConcurrentRecoveries is high because each mount with an open file needs a scan of all processes to turn read-only,
// and only concurrent switches share one.
const maxConcurrentRecoveries = 256

var (
	errNoRecord = errors.New("its layer has no record, so the data directory may be an older copy")
	errNoLayer  = errors.New("its layer is missing")
)

// recovered is what an earlier worker left of one mount in the kernel.
type recovered struct {
	placeholders placeholder.Candidates
	// isOverlayDead is true if the overlay's lower filesystem belonged to an earlier supervisor.
	isOverlayDead bool
}

// Recover rebuilds the mounts of earlier workers from their records. It needs no control service.
// It then enforces the grace deadline until the manager's lifetime ends.
func (g *Manager) Recover(ctx context.Context) error {
	if err := g.restoreRequests(); err != nil { // A host must start on a disk that takes no write.
		g.Logger.Error("cannot restore the record of a requested mount, whose pins may stay", "error", err)
	}
	stages, err := g.Records.ListMounts()
	if err != nil {
		return err
	}
	g.Layers.Prune(func(id string) bool { return stages[id] != "" && stages[id] != record.Requested })
	layerIDs, layerErr := g.Layers.List()
	placeholders, placeholderErr := placeholder.List()
	if err := errors.Join(layerErr, placeholderErr, g.recoverStopMarkers()); err != nil {
		return err
	}
	for _, id := range layerIDs {
		if _, hasRecord := stages[id]; !hasRecord {
			stages[id] = ""
		} else if stages[id] == record.Requested {
			stages[id] = record.Opening // The record has lost its base, so the layer is kept.
		}
	}
	g.recoverLegacyMarkers(stages)
	_, sealedErr := os.Stat(g.SealedPath)
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for id, stage := range stages {
		group.Go(func() error {
			r := g.addReconciler(id, reconcilerState{stage: stage})
			defer r.unlock()
			r.recover(ctx, recovered{placeholders: placeholders[id], isOverlayDead: sealedErr != nil})
			return nil
		})
	}
	_ = group.Wait()                                             // The goroutines report their own errors.
	mountDirectory, _ := filepath.EvalSymlinks(g.MountDirectory) // No parent is empty.
	g.removeOrphans(func(path string) bool { return strings.HasPrefix(path, mountDirectory+"/") })
	g.removeReleasedDirectories()
	if err := os.WriteFile(g.SealedPath, nil, 0o600); err != nil {
		return err
	}
	g.mounts.jobPaths.RemoveAnchors(func(id string) bool { return stages[id].HasPath() })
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
	g.background.Go(func() { g.runSweeps(g.lifetime) })
	return nil
}

// restoreRequests gives each note its record.
func (g *Manager) restoreRequests() error {
	notes, err := g.Notes.ListNotes()
	for id, request := range notes {
		restoreErr := g.Records.RestoreRequest(id, request)
		if restoreErr == nil {
			restoreErr = g.Notes.DeleteNote(id)
		}
		err = errors.Join(err, restoreErr)
	}
	return err
}

// recoverLegacyMarkers applies the files with which release 0.3.0 marked a mount that no call had returned.
func (g *Manager) recoverLegacyMarkers(stages map[string]record.Stage) {
	for id, stage := range stages {
		for _, prefix := range []string{"provisional-", "pending-socket-"} {
			if os.Remove(filepath.Join(filepath.Dir(g.SealedPath), prefix+id)) == nil && stage == record.Mounted {
				stages[id] = record.Opening
			}
		}
	}
}

// removeReleasedDirectories removes the generated paths that a crash has left after the commit of an unmount or a
// removal. A caller's path stays, since it may have been released and created again.
func (g *Manager) removeReleasedDirectories() {
	for _, value := range g.reconcilers.Range {
		state := value.(*reconciler).getState()
		if state.stage.HasPath() || !state.record.HasBase() || !state.record.IsPathGenerated {
			continue
		}
		if g.mounts.reserve(state.record.Path, g.MaxMountCount) == nil {
			_ = g.releaseTarget(&record.Mount{Path: state.record.Path, IsPathGenerated: true}) // It is usually gone.
		}
	}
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
		return
	}
	m.manager.background.Go(m.attachGit)
	m.recopy.start(m.lifetime, m.enforce)
	if err := m.startServices(); err != nil {
		m.manager.Logger.Error("cannot restart a mount's control socket", "workspace", m.getName(), "error", err)
	}
}

// recover gives the reconciler of a record or a layer its state and its claim. With no record the stage is empty.
func (r *reconciler) recover(ctx context.Context, found recovered) {
	g := r.manager
	stage := r.getState().stage
	saved, head, _ := g.Records.LoadMount(r.id) // Only a layer that is opened needs its record.
	r.update(func(state *reconcilerState) { state.record = saved })
	switch {
	case stage == record.Requested:
		r.adoptLease(lease.State{}, 0)
		r.reserveRequest(saved)
	case stage.IsEnded():
		if stage == record.Removed {
			g.Leases.AdoptEnded(r.id)
		} else {
			r.adoptLease(lease.State{}, head.SyncedAttempt)
		}
		// An overlay may still be attached, and nothing would enforce its grace window.
		r.update(func(state *reconcilerState) { state.hasLayer = true })
		_ = r.deleteLayer(ctx) // The reconciler repeats it.
		g.removePlaceholder(found.choosePlaceholder(saved))
	default:
		if err := r.recoverMount(ctx, found); err != nil {
			r.keepUnrecovered(ctx, found, err)
		}
	}
}

func (r *reconciler) adoptLease(saved lease.State, syncedAttempt uint64) *lease.Lease {
	adopted := r.manager.Leases.Adopt(r.id, saved, syncedAttempt)
	r.update(func(state *reconcilerState) { state.lease = adopted })
	return adopted
}

// reserveRequest makes a recovered request count as a mount that is being made, for a drain and at its path.
func (r *reconciler) reserveRequest(saved *record.Mount) {
	g := r.manager
	g.openingCount.Add(1)
	hasPath := saved != nil && saved.Path != "" && g.mounts.reserve(saved.Path, g.MaxMountCount) == nil
	r.update(func(state *reconcilerState) {
		state.isUnbuilt = true
		state.close = func(context.Context) error {
			g.openingCount.Add(-1)
			if hasPath {
				_ = g.releaseTarget(saved) // At worst an empty directory stays.
			}
			return nil
		}
	})
}

func (r *reconciler) recoverMount(ctx context.Context, found recovered) error {
	g := r.manager
	stage := r.getState().stage
	if stage == "" {
		return errNoRecord
	}
	saved, head, err := g.Records.LoadMount(r.id)
	if err != nil {
		return err
	} else if !saved.HasBase() {
		return errcode.Corrupt.Errorf("the record of mount %s has no base", r.id)
	}
	if stage == record.Mounted && saved.Restore.HasReplays() {
		r.setStage(record.Opening) // Release 0.3.0 removes its marker before the replays.
	}
	m, err := g.newMount(r, saved)
	if err != nil {
		return err
	}
	m.savedHead = head
	m.recopy = newStagedRecopy(g, saved)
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
	m.lease = r.adoptLease(state, opened.SyncedAttempt())
	r.update(func(state *reconcilerState) {
		state.record = saved
		state.close = m.close
	})
	if stage == record.Unmounted {
		m.state.Phase = lifecycle.Unmounted
		m.hasPath = false
		g.removePlaceholder(m.placeholder)
		m.lease.ReleaseKeepingPins(ctx)
	}
	m.operationLock <- struct{}{}
	g.mounts.add(m, m.hasPath)
	return nil
}

// choosePlaceholder is for a mount whose record may be nil.
func (found recovered) choosePlaceholder(saved *record.Mount) placeholder.Placeholder {
	var path string
	if saved != nil {
		path = saved.Path
	}
	return found.placeholders.Choose(path)
}

// reopenLayer opens the layer of a recovered mount, and takes a dead overlay from its path.
func (m *Mount) reopenLayer(ctx context.Context, found recovered) (Layer, error) {
	g := m.manager
	intent := m.record.LayerIntent
	opened, err := g.Layers.Open(ctx, m.record.ID)
	isMissing := errors.Is(err, errcode.NotFound)
	if isMissing {
		if intent == nil || m.savedHead.IsLayerDurable || !g.Layers.IsUnused(m.record.ID, *intent) {
			return nil, errNoLayer
		}
		g.Logger.Warn("a crash came before the layer of a new mount was durable", "workspace", m.getName())
		opened, err = m.createLayer(ctx)
		if err == nil { // After a failure of the volume the old overlay is still attached, and only Open adopts it.
			opened.Close()
			opened, err = g.Layers.Open(ctx, m.record.ID)
		}
	}
	if err != nil {
		return nil, err
	}
	if intent != nil {
		err = g.Layers.Finish(m.record.ID, *intent)
	}
	isRolledBack := opened.HasFailedOverlay()
	if err == nil && isRolledBack {
		err = g.recordRollback(m.record.ID)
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

// removeOrphans frees the selected paths of mounts that this host no longer knows, as after the loss of its records.
func (g *Manager) removeOrphans(isSelected func(path string) bool) (removedCount int) {
	return placeholder.RemoveOrphans(func(id, path string) bool { return isSelected(path) && !g.hasMount(id) })
}
