package host

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
)

const maxConcurrentRecoveries = 16

// recoverMounts rebuilds the mounts of earlier workers from their records. It needs no control service.
func (d *daemon) recoverMounts(ctx context.Context) error {
	mountIDs, recordErr := d.records.ListMounts()
	layerIDs, layerErr := d.layers.List()
	if err := errors.Join(recordErr, layerErr); err != nil {
		return err
	}
	sealedPath := d.config.getRuntimePath(sealedFileName)
	_, err := os.Stat(sealedPath)
	hasDeadOverlays := err != nil

	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for _, id := range mountIDs {
		group.Go(func() error {
			if err := d.recoverMount(ctx, id, hasDeadOverlays); err != nil {
				d.keepUnrecovered(ctx, id, err)
			}
			return nil
		})
	}
	// A layer with no record was never acknowledged, or its removal was.
	for _, id := range slices.DeleteFunc(slices.Clone(layerIDs), func(id string) bool { return slices.Contains(mountIDs, id) }) {
		group.Go(func() error {
			d.deleteLayer(ctx, id)
			return nil
		})
	}
	_ = group.Wait() // The goroutines report their own errors.
	if err := os.WriteFile(sealedPath, nil, 0o600); err != nil {
		return err
	}
	// A worker that dies soon after every start never runs the enforcer.
	d.updateSwitchEstimate()
	d.updateGraceWindow()
	for _, m := range d.mounts.list() {
		group.Go(func() error {
			_ = d.enforce(m) // The enforcer retries, and status shows the cause.
			d.attachGit(m)
			if err := d.startServices(m); err != nil {
				d.logger.Error("cannot restart a mount's control socket", "workspace", m.getName(), "error", err)
			}
			return nil
		})
	}
	return group.Wait()
}

func (d *daemon) recoverMount(ctx context.Context, id string, isOverlayDead bool) error {
	saved, head, err := d.records.LoadMount(id)
	if err != nil {
		return err
	}
	m, err := d.newMount(saved, nil)
	if err != nil {
		return err
	}
	opened, err := d.layers.Open(ctx, id)
	if errors.Is(err, errcode.NotFound) {
		// A power loss takes a new layer only if no write to it was durable.
		opened, err = d.createLayer(ctx, m)
	}
	if err == nil && isOverlayDead {
		if err = sealAndDetach(ctx, opened); err != nil {
			opened.Close()
		}
	}
	if err == nil && isOverlayDead && opened.CheckVolume() != nil {
		d.logger.Warn("a layer's volume has failed, and returns to its last commit", "workspace", m.getName(), "path", saved.Path)
		opened.Close()
		opened, err = d.layers.Open(ctx, id)
	}
	if err != nil {
		m.cancel()
		return errors.Join(fmt.Errorf("workspace %q at %q: %w", m.getName(), saved.Path, err), d.lower.Detach(m.lowerPath))
	}
	d.setLayer(m, opened)
	// The first capture must be a full one even on a new layer, whose head may be past its base.
	opened.Reset()
	isReadOnly, err := opened.IsReadOnly()
	m.access.isWritable.Store(err == nil && !isReadOnly)
	m.savedHead = head
	m.lease = d.keeper.Adopt(id, getSavedState(saved, head), opened.SyncedAttempt())
	d.mounts.set(m)
	return nil
}

func getSavedState(saved *record.Mount, head record.Head) lease.State {
	state := lease.State{
		WorkspaceID: saved.Base.GetWorkspaceId(), Name: saved.Base.GetWorkspace(), Epoch: saved.Epoch,
		Head: head.Checkpoint.Checkpoint, Base: saved.Base.Checkpoint, Reason: head.LostReason,
	}
	if saved.IsReadOnly {
		state.Phase = lease.Pinned
	} else if head.LostReason != "" {
		state.Phase = lease.Lost
	}
	return state
}

// sealAndDetach stops all writes to a layer, in containers too, and removes its mount from its path.
func sealAndDetach(ctx context.Context, sealed *layer.Layer) error {
	if err := sealed.SetReadOnly(ctx); err != nil || !sealed.IsMounted() {
		return err
	}
	return sealed.Detach()
}
