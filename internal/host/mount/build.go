package mount

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/restorer"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/snapshot/inode"
)

// opening is a mount that is being made, with the steps that undo it.
type opening struct {
	manager *Manager
	record  *record.Mount
	options *tinev1.MountOptions
	// reconciler and lease are nil until the request has its record.
	reconciler *reconciler
	lease      *lease.Lease
	target     *os.File
	undo       []func() error
	// mount is nil until the base is attached.
	mount *Mount
	timer stepTimer

	origin workspaceOrigin
	// hasLease is set once the catalog has replied, and hasFenced if that has fenced another mount.
	hasLease, hasFenced bool
	// isRecovered is set if no call waits for the mount.
	isRecovered bool
}

func (g *Manager) newOpening(saved *record.Mount, options *tinev1.MountOptions) *opening {
	timer := stepTimer{histogram: g.stepSeconds, startTime: time.Now()}
	return &opening{manager: g, record: saved, options: options, timer: timer}
}

// describeUnbuilt lists a recovered request under its id, so that no mount appears later that no listing has shown.
func (r *reconciler) describeUnbuilt() (info Info, isUnbuilt bool) {
	state := r.getState()
	if !state.isUnbuilt || state.stage.IsEnded() || r.manager.hasMount(r.id) {
		return Info{}, false
	}
	info = Info{Name: r.id, State: stateUnrecovered, Origin: newOrigin(state.record)}
	if state.record != nil {
		info.Path = state.record.Path
	}
	return info, true
}

// buildRequested is the step lifecycle.Build. A mount that it cannot build is listed as unrecovered.
func (r *reconciler) buildRequested(ctx context.Context, c *call.Call) error {
	g := r.manager
	state := r.getState()
	if state.record == nil {
		r.keepUnbuilt(errors.New("its request cannot be read"))
		return nil
	} else if checkOwnableHead(state.record, state.lease.GetState().Base) != nil {
		r.commitUnusedEnd(record.Abandoned)
		return nil
	}
	if err := g.Catalog.RecopyStagedPacks(ctx, c, state.lease.GetState().Base); err != nil {
		return err
	}
	g.openingCount.Add(1)
	defer g.openingCount.Add(-1)
	if state.close != nil {
		r.close(ctx) // The build claims the path anew.
	}
	saved := *state.record
	saved.Options = nil
	saved.RequestedName = ""
	o := g.newOpening(&saved, &tinev1.MountOptions{})
	o.reconciler = r
	o.lease = state.lease
	o.isRecovered = true
	err := proto.Unmarshal(state.record.Options, o.options)
	if err == nil && saved.Path != "" {
		err = g.claimTarget(o, saved.Path)
	}
	if err == nil {
		_, err = o.build(ctx, c)
	}
	if err == nil {
		g.Logger.Info("finished a mount that an earlier worker had requested", "workspace", o.mount.getName(),
			"path", saved.Path, "mount_id", r.id)
		return nil
	}
	_ = o.undoSteps(ctx) // The mount's removal deletes a layer that remains.
	if errors.Is(err, errcode.Unavailable) && r.getState().stage == record.Requested {
		return err
	}
	r.keepUnbuilt(err)
	return nil
}

// build makes the mount of a request that has its lease, and adds it to the table. It needs the reconciler's stepLock.
func (o *opening) build(ctx context.Context, c *call.Call) (*Mount, error) {
	g := o.manager
	if err := o.completeRecord(ctx, c); err != nil {
		return nil, err
	}
	m, err := g.newMount(o.reconciler, o.record)
	if err != nil {
		return nil, err
	}
	o.mount = m
	m.lease = o.lease
	m.isOpening.Store(!o.isRecovered)
	m.savedHead.Checkpoint = o.record.Base
	g.ObserveMount(*m.base, o.origin == newWorkspace)
	beforeAttach, err := o.createLayer(ctx)
	if err != nil {
		return nil, err
	}
	g.StartJob(profile.Job{
		Root: *m.base, Owner: inode.Owner{UID: o.record.Owner.UID, GID: o.record.Owner.GID}, Tag: m.getReadTag(),
		WorkspaceID: o.record.Base.GetWorkspaceId(), PrefetchPaths: o.options.GetPrefetch(),
		SourceName: profile.GetSourceName(o.record.Base.Checkpoint), UseRoot: m.layer.UseRoot,
	}, m.lifetime.Done())
	if err := g.attachGate.enter(); err != nil {
		return nil, err
	}
	defer g.attachGate.leave()
	if err := m.attachNewMount(ctx, o.target, beforeAttach); err != nil {
		return nil, err
	}
	_ = o.target.Close() // It was opened read-only.
	failpoint.Reach("mount-after-overlay")
	// With no caller to get the error, the mount stays in record.Opening, and a repetition tries again.
	if err := m.startServices(); err != nil && !o.isRecovered {
		return nil, err
	}
	o.reconciler.update(func(state *reconcilerState) { state.close = m.close })
	g.mounts.add(m, true)
	m.attachGit()
	_ = m.enforce() // The grace window may have closed during the flush. The enforcer retries a failure.
	o.timer.endStep("attach")
	return m, nil
}

// completeRecord adds what follows from the lease, and claims the paths that depend on that.
func (o *opening) completeRecord(ctx context.Context, c *call.Call) (err error) {
	g := o.manager
	leased := o.lease.GetState()
	if leased.Base == nil {
		return errcode.NotFound.Errorf("workspace %q has no checkpoint: import into it first", leased.Name)
	}
	if err := checkOwnableHead(o.record, leased.Base); err != nil {
		return err
	}
	o.record.Epoch = leased.Epoch
	o.record.Base.Checkpoint = leased.Base
	o.record.IsReadOnly = leased.Phase == lease.Pinned
	o.record.ExcludePatterns = leased.Options.GetExcludePatterns()
	if o.target == nil {
		if err := g.claimGeneratedTarget(o, leased.Name); err != nil {
			return err
		}
	}
	if err := g.chooseJobPath(o.record, o.options); err != nil {
		return err
	}
	o.record.Restore, err = restorer.PlanReplays(ctx, c, g.Catalog, leased)
	return err
}

// createLayer commits record.Opening, and creates the layer while that is flushed. beforeAttach must succeed before the
// overlay is attached. If a power loss keeps only the layer, its unfinished intent lets recovery delete it.
func (o *opening) createLayer(ctx context.Context) (beforeAttach func() error, err error) {
	g := o.manager
	intent, err := g.Layers.Begin(o.record.ID)
	if err != nil {
		return nil, err
	}
	o.record.LayerIntent = &intent
	if err := g.Records.OpenMount(o.record); err != nil {
		return nil, err
	}
	o.reconciler.update(func(state *reconcilerState) {
		state.stage = record.Opening
		state.record = o.record
	})
	waitForFlush := sync.OnceValue(func() error { return g.flushRecord(o.record.ID) })
	g.background.Go(func() { _ = waitForFlush() }) // Every later call returns the same error.
	failpoint.Reach("mount-after-record")
	// The journal of a layer's own volume is not ordered with the intent, so nothing overlaps for such a layer.
	if o.record.MaxBytes > 0 {
		if err := waitForFlush(); err != nil {
			return nil, err
		}
	}
	created, err := o.mount.createLayer(ctx)
	if err != nil {
		return nil, err
	}
	o.mount.setLayer(created)
	o.timer.endStep("layer")
	failpoint.Reach("mount-after-layer")
	if o.record.MaxBytes > 0 {
		return nil, g.Layers.Finish(o.record.ID, intent)
	}
	return func() error {
		o.timer.endStep("overlay")
		if err := waitForFlush(); err != nil {
			return err
		}
		o.timer.endStep("record")
		return g.Layers.Finish(o.record.ID, intent)
	}, nil
}

// undoSteps is reconcilerState.close for a mount that never entered the table.
func (o *opening) undoSteps(context.Context) (layerErr error) {
	_ = o.target.Close() // It may be nil or closed, and was opened read-only.
	if m := o.mount; m != nil {
		if m.layer != nil {
			layerErr = m.layer.Destroy()
			m.layer.Close()
		}
		o.manager.removePlaceholder(m.placeholder)
		o.undo = append(o.undo, m.abandon)
	}
	for _, undo := range slices.Backward(o.undo) {
		if err := undo(); err != nil {
			o.manager.Logger.Warn("cannot undo a step of a failed mount", "path", o.record.Path, "error", err)
		}
	}
	return layerErr
}
