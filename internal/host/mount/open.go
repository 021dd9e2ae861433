package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/job/jobpath"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/read/profile"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
)

const minAutosaveInterval = 100 * time.Millisecond

// openRequest is a fork or a mount.
type openRequest struct {
	// subject describes the call in its record, which outlasts the request log.
	subject string
	// name is record.Mount.RequestedName.
	name    string
	path    string
	options *tinev1.MountOptions
	// takeover names the workspace if takeLease may fence another mount, which cannot be undone.
	takeover string
	// contestedHead is the workspace's head if takeLease may fence another mount, with or without force.
	contestedHead *controlv1.Checkpoint
	// placedFork names the workspace of a gateway's fork, which a full host rejects before it takes the lease.
	placedFork string
	// ownerProcess is record.Mount.OwnerProcess.
	ownerProcess *caller.Process
	// ref is what takeLease builds on.
	ref string
	// takeLease takes the lease or pin.
	takeLease func(ctx context.Context, taken *lease.Lease) (workspaceOrigin, error)
}

// workspaceOrigin says which call created the workspace of a new mount, and so what a failure does with it.
type workspaceOrigin int

const (
	// existingWorkspace is not the result of this request id.
	existingWorkspace workspaceOrigin = iota
	// newWorkspace is the result of this request id, and has had no mount. A failure deletes it.
	newWorkspace
	// replayedWorkspace is the result of this request id, and may have had a mount. It stays.
	replayedWorkspace
	// interruptedWorkspace is a newWorkspace whose caller's cancellation or deadline has ended the mount. That caller
	// may get no reply, so the workspace stays for a repetition.
	interruptedWorkspace
)

// findOpenedMount returns the mount that an earlier call with c's request id made, or nil.
func (g *Manager) findOpenedMount(c *call.Call) *Mount {
	opened := g.mounts.filter(func(m *Mount) bool {
		return m.record.RequestID == c.RequestID && m.getLifecycle().Phase != lifecycle.Kept
	})
	if len(opened) == 0 {
		return nil
	}
	return opened[0]
}

// openMount makes a mount, or leaves nothing behind. After a crash, recovery finishes it exactly if it has its lease.
func (g *Manager) openMount(ctx context.Context, c *call.Call, request openRequest) (Info, error) {
	if repeated := g.findOpenedMount(c); repeated != nil {
		if repeated.record.RequestSubject != request.subject {
			return Info{}, requestlog.NewReuseError(c.RequestID)
		}
		if err := checkSameOwner(repeated.record, request.ownerProcess); err != nil {
			return Info{}, err
		}
		if err := repeated.replaceRunner(ctx, c, request.options); err != nil {
			return Info{}, err
		}
		return repeated.finishRepeated(ctx, c)
	}
	g.openingCount.Add(1)
	defer g.openingCount.Add(-1)
	saved, err := g.newRecord(c, request.options)
	if err != nil {
		return Info{}, err
	}
	saved.RequestSubject = request.subject
	saved.OwnerProcess = request.ownerProcess
	saved.CreatedAt = time.Now()
	o := g.newOpening(saved, request.options)
	o.timer.steps = &c.Steps
	m, err := o.run(ctx, c, request)
	if err != nil {
		return Info{}, o.addLastingEffects(o.fail(context.WithoutCancel(ctx), c, err))
	}
	o.reconciler.unlock()
	defer m.isOpening.Store(false)
	defer c.Steps.Start("replay")()
	if err := m.finishOpening(ctx, c); err != nil {
		return Info{}, o.addLastingEffects(m.removeUnready(ctx, c, err))
	}
	m.addOpenWarnings(c)
	m.openDuration.Store(int64(time.Since(c.StartTime)))
	return m.describe(), nil
}

// addLastingEffects adds to err each effect of the failed opening that no undo removes.
func (o *opening) addLastingEffects(err error) error {
	var effect string
	switch {
	case o.hasFenced:
		effect = "the workspace's earlier mount is fenced, but the new one has failed"
	case o.origin == replayedWorkspace:
		effect = "the workspace that an earlier try has forked stays, but its new mount has failed"
	case o.origin == interruptedWorkspace:
		effect = "the workspace stays for a repetition, but the call has ended before its mount"
	default:
		return err
	}
	return addEffect(effect, err)
}

// addEffect returns err with effect before its message. The result is an errcode.OutcomeUnknown, unless the request
// itself causes err: each repetition would then get the same reply.
func addEffect(effect string, err error) error {
	switch errcode.Classify(err) {
	case errcode.InvalidArgument, errcode.FailedPrecondition, errcode.NotFound, errcode.AlreadyExists,
		errcode.PermissionDenied, errcode.Unsupported:
		return fmt.Errorf("%s: %w", effect, err)
	default:
		return errcode.OutcomeUnknown.Errorf("%s: %w", effect, err)
	}
}

func (g *Manager) newRecord(c *call.Call, options *tinev1.MountOptions) (*record.Mount, error) {
	saved := &record.Mount{
		RequestID: c.RequestID, Creator: c.Identity, Owner: caller.Identity{UID: c.Identity.UID, GID: c.Identity.GID},
		MaxBytes: int64(options.GetMaxBytes()), Autosave: options.GetAutosave().AsDuration(),
		NoStaging: options.GetNoStaging(), CopyUpPatterns: options.GetCopyUp(), Runner: findRunner(c, options),
	}
	if owner := options.GetOwner(); owner != nil {
		saved.Owner = caller.Identity{UID: owner.GetUid(), GID: owner.GetGid()}
	}
	var err error
	saved.CreatorJobIDs, err = g.listEnclosingJobs(c.Peer)
	err = cmp.Or(err, checkCopyUpPatterns(saved.CopyUpPatterns))
	err = cmp.Or(err, jobpath.CheckOptions(options), profile.CheckPrefetchPaths(options.GetPrefetch()), g.CheckStore())
	if err != nil {
		return nil, err
	}
	ownerErr := CheckOwner(c.Identity, saved.Owner.UID, saved.Owner.GID)
	switch {
	case g.IsDraining():
		return nil, errcode.Unavailable.Errorf(
			"host %s is draining and takes no new mounts: use another, or run `tine host resume`", g.HostName)
	case ownerErr != nil:
		return nil, ownerErr
	case g.mounts.countUnmounted() >= g.maxUnmountedLayerCount:
		return nil, errcode.LimitExceeded.Errorf("%s %d unmounted layers, which wait for the store or for `tine "+
			"rescue`: repair the store, or use another host", errcode.MountLimitText, g.maxUnmountedLayerCount)
	case options.GetMaxBytes() > uint64(g.MaxLayerBytes):
		return nil, errcode.LimitExceeded.Errorf("max_bytes is %d; this host's limit is %d",
			options.GetMaxBytes(), g.MaxLayerBytes)
	}
	if err := checkAutosave(saved.Autosave); err != nil {
		return nil, err
	}
	// This precedes the mount, so a socket inside it follows no symlink of the snapshot.
	if path := options.GetControlSocket(); path != "" {
		var err error
		saved.ControlSocket, err = localdir.ResolveParents(path, c.Identity)
		if err != nil {
			return nil, fmt.Errorf("control socket: %w", err)
		}
	}
	return saved, nil
}

// run takes the lease and builds the mount. If o has a reconciler by then, run returns with its stepLock held.
func (o *opening) run(callerCtx context.Context, c *call.Call, request openRequest) (*Mount, error) {
	g := o.manager
	// A host that cannot copy the staged packs must fail before it fences. Only newer packs follow the lease.
	if err := g.Catalog.RecopyStagedPacks(callerCtx, c, request.contestedHead); err != nil {
		return nil, err
	}
	// Only a flush of staged packs extends the timeout of these steps. The replays after them have their own.
	ctx := callerCtx
	_, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = c.WithIdleTimeout(ctx)
		defer cancel()
	}
	if err := g.checkLocalSteps(ctx, c, o, request); err != nil {
		return nil, err
	}
	o.timer.endStep("path")
	if err := o.recordRequest(ctx, c, request.name); err != nil {
		return nil, err
	}
	o.timer.endStep("intent")
	failpoint.Reach("mount-before-lease")
	err := o.takeLease(ctx, c, request)
	for !hasDeadline && callerCtx.Err() == nil {
		deadline, isExtended := errcode.FindExtendedDeadline(err, c.IdleTimeout)
		if !isExtended {
			break
		}
		extendedCtx, cancel := context.WithDeadline(callerCtx, deadline)
		err = o.takeLease(extendedCtx, c, request)
		cancel()
	}
	if started, isStarted := errors.AsType[*lease.RunStartedError](err); isStarted {
		return nil, cmp.Or(checkOwnableHead(o.record, started.Head), err)
	} else if err != nil {
		return nil, err
	}
	o.hasLease = true
	o.timer.endStep("lease")
	failpoint.Reach("mount-after-lease")
	o.hasFenced = o.lease.GetState().HasFenced
	if request.takeover != "" || o.hasFenced {
		c.MayHaveCommitted = true // No undo gives the lease back to a holder that it has fenced.
	}
	if err := g.Catalog.CopyStagedPacks(callerCtx, c, o.lease.GetState().Head, o.lease.TakeNeededPacks()); err != nil {
		if o.origin == newWorkspace && callerCtx.Err() != nil {
			o.origin = interruptedWorkspace
		}
		return nil, err
	}
	// The lease is committed, so finishing is cheaper than undoing, whether or not the caller still waits.
	return o.build(context.WithoutCancel(ctx), c)
}

// recordRequest writes the record in the stage record.Requested, and makes it durable with the call's intent.
func (o *opening) recordRequest(ctx context.Context, c *call.Call, workspaceName string) error {
	g := o.manager
	if err := g.Leases.WaitForSession(ctx); err != nil {
		return err
	}
	requested := *o.record
	requested.RequestedName = workspaceName
	var err error
	requested.Options, err = proto.Marshal(o.options)
	if err != nil {
		return err
	}
	request, err := g.Records.CreateMount(&requested)
	if err != nil {
		return err
	}
	o.record.ID = requested.ID
	o.lease = g.Leases.NewLease(requested.ID)
	o.reconciler = g.addReconciler(requested.ID,
		reconcilerState{stage: record.Requested, record: &requested, lease: o.lease})
	flushNote, err := g.Notes.PutNote(requested.ID, request)
	if err != nil { // It may be too large for the log.
		return errors.Join(c.Request.RecordIntent(), g.Records.FlushMount(requested.ID))
	}
	return errors.Join(c.Request.RecordIntent(), flushNote()) // The first flush covers the second.
}

// flushRecord makes the record of a new mount durable, which ends the need for its note.
func (g *Manager) flushRecord(mountID string) error {
	if err := g.Records.FlushMount(mountID); err != nil {
		return err
	}
	_ = g.Notes.DeleteNote(mountID) // The next start deletes a note that stays.
	return nil
}

func (o *opening) takeLease(ctx context.Context, c *call.Call, request openRequest) error {
	return o.manager.Catalog.RetryUntilStored(ctx, c, request.ref, func() (err error) {
		o.origin, err = request.takeLease(ctx, o.lease)
		return err
	})
}

// fail undoes a run that has failed with cause, and returns the call's error.
func (o *opening) fail(ctx context.Context, c *call.Call, cause error) error {
	r := o.reconciler
	if r == nil {
		_ = o.undoSteps(ctx) // There is no layer.
		return cause
	}
	stage := record.Removed
	if o.origin == newWorkspace {
		stage = record.Deleting
	} else if o.origin == interruptedWorkspace || !o.hasLease && o.manager.Leases.GetClaim(r.id) == lease.Claimed {
		stage = record.Abandoned
	}
	// The record must be whole in its last stage. If this fails, a restart finds the note, and abandons its request.
	_ = o.manager.flushRecord(r.id)
	o.lease.MarkFailed()
	r.update(func(state *reconcilerState) { state.close = o.undoSteps })
	r.commitUnusedEnd(stage)
	r.unlock()
	return r.finishFailure(ctx, c, cause)
}

// finishFailure reconciles a mount that has ended because of cause. It returns cause, as an errcode.OutcomeUnknown if a
// workspace that was to be deleted may remain.
func (r *reconciler) finishFailure(ctx context.Context, c *call.Call, cause error) error {
	isDeleting := r.getState().stage == record.Deleting
	switch err := r.reconcile(ctx, c, isDeleting); {
	case !isDeleting || r.getState().isWorkspaceDeleted:
		return cause
	case err != nil:
		return errcode.OutcomeUnknown.Errorf("%w; its workspace is deleted later: %s", cause, err.Error())
	default:
		return errcode.OutcomeUnknown.Errorf("%w; its workspace stays: it is protected, or the lease was lost", cause)
	}
}
