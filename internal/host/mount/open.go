package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/profile"
	"github.com/nuvola-labs/tine/internal/requestlog"
)

const minAutosaveInterval = 100 * time.Millisecond

// openRequest is a fork or a mount.
type openRequest struct {
	// subject describes the call in its record, which outlasts the request log.
	subject string
	path    string
	options *tinev1.MountOptions
	// takeover names the workspace if takeLease may fence another mount, which cannot be undone.
	takeover string
	// ownerProcess is record.Mount.OwnerProcess.
	ownerProcess *caller.Process
	// ref is what takeLease builds on.
	ref string
	// takeLease takes the lease or pin.
	takeLease func(ctx context.Context) (checkpoint.Lease, workspaceOrigin, error)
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
)

// opening is a mount that is being made, with the steps that undo it.
type opening struct {
	record *record.Mount
	target *os.File
	undo   []func() error
	timer  stepTimer

	prefetchPaths []string
	origin        workspaceOrigin
	// hasFenced is set if taking the lease has fenced another mount.
	hasFenced bool
	// waitForRecord returns once the mount's record is durable.
	waitForRecord func() error
	// hasFailedActivation makes the undo leave what a lost reply to the lease leaves, for a repetition.
	hasFailedActivation bool
}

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

// openMount makes a mount, or leaves nothing behind. After a crash, recovery keeps it exactly if its record was saved.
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
	o := &opening{record: saved, prefetchPaths: request.options.GetPrefetch()}
	o.timer = stepTimer{histogram: g.stepSeconds, startTime: saved.CreatedAt}
	m, err := g.runOpening(ctx, c, o, request)
	if o.target != nil {
		_ = o.target.Close() // It was opened read-only.
	}
	if err == nil {
		defer m.isOpening.Store(false)
		if err := m.finishReplays(ctx, c); err != nil {
			// The mount has been writable, and visible to other processes, during the replay.
			ctx, cancel := c.WithIdleTimeout(context.WithoutCancel(ctx))
			defer cancel()
			return Info{}, o.addLastingEffects(m.classifyOpenError(errors.Join(err, m.removeUnchanged(ctx, c))))
		}
		m.addOpenWarnings(c)
		return m.describe(), nil
	}
	for _, undo := range slices.Backward(o.undo) {
		if undoErr := undo(); undoErr != nil {
			g.Logger.Warn("cannot undo a step of a failed mount", "path", saved.Path, "error", undoErr)
			if errors.Is(undoErr, errcode.OutcomeUnknown) {
				err = errcode.OutcomeUnknown.Errorf("%w", err)
			}
		}
	}
	return Info{}, o.addLastingEffects(err)
}

// addLastingEffects adds to err each effect of the failed opening that no undo removes. The result is an
// errcode.OutcomeUnknown, unless the request itself causes err: each repetition would then get the same reply.
func (o *opening) addLastingEffects(err error) error {
	var effect string
	switch {
	case o.hasFenced:
		effect = "the workspace's earlier mount is fenced, but the new one has failed"
	case o.origin == replayedWorkspace:
		effect = "the workspace that an earlier try has forked stays, but its new mount has failed"
	default:
		return err
	}
	switch errcode.Classify(err) {
	case errcode.InvalidArgument, errcode.FailedPrecondition, errcode.NotFound, errcode.AlreadyExists,
		errcode.PermissionDenied, errcode.Unsupported:
		return fmt.Errorf("%s: %w", effect, err)
	default:
		return errcode.OutcomeUnknown.Errorf("%s: %w", effect, err)
	}
}

// finishRepeated lets a restarted worker confirm the lease first, so that the retry of a fork gets a writable mount.
// A mount that was fenced after it had become ready is a result. One that was fenced during its replay is not.
func (m *Mount) finishRepeated(ctx context.Context, c *call.Call) (Info, error) {
	if err := m.activate(ctx, c); err != nil {
		return Info{}, m.classifyOpenError(err)
	}
	if m.lease.GetState().Phase == lease.Unconfirmed {
		_, _ = call.Control(ctx, c, m.lease.Confirm, "") // The state says how that went.
	}
	_ = m.enforce()
	err := m.finishReplays(ctx, c)
	if errors.Is(err, errcode.Fenced) {
		err = errors.Join(err, m.removeUnchanged(ctx, c))
	} else if err == nil {
		err = m.finishControlSocket(ctx, c)
	}
	if err != nil {
		return Info{}, m.classifyOpenError(err)
	}
	return m.describe(), nil
}

// classifyOpenError makes err an errcode.OutcomeUnknown if m remains. Any other class tells the caller that it has no
// mount to remove.
func (m *Mount) classifyOpenError(err error) error {
	if !m.getLifecycle().IsListed() {
		return err
	}
	return errcode.OutcomeUnknown.Errorf("the mount at %q exists, but is not ready: %w", m.record.Path, err)
}

func (g *Manager) newRecord(c *call.Call, options *tinev1.MountOptions) (*record.Mount, error) {
	saved := &record.Mount{
		RequestID: c.RequestID, Creator: c.Identity, Owner: caller.Identity{UID: c.Identity.UID, GID: c.Identity.GID},
		MaxBytes: int64(options.GetMaxBytes()), Autosave: options.GetAutosave().AsDuration(),
		NoStaging: options.GetNoStaging(), Runner: findRunner(c, options),
	}
	if owner := options.GetOwner(); owner != nil {
		saved.Owner = caller.Identity{UID: owner.GetUid(), GID: owner.GetGid()}
	}
	var err error
	saved.CreatorJobIDs, err = g.listEnclosingJobs(c.Peer)
	err = cmp.Or(err, checkJobPath(options), profile.CheckPrefetchPaths(options.GetPrefetch()), g.CheckStore())
	if err != nil {
		return nil, err
	}
	switch {
	case g.IsDraining():
		return nil, errcode.Unavailable.Errorf(
			"host %s is draining and takes no new mounts: use another, or run `tine host resume`", g.HostName)
	case !c.Identity.IsRoot() && (saved.Owner.UID != c.Identity.UID || !c.Identity.IsMember(saved.Owner.GID)):
		return nil, errcode.PermissionDenied.Errorf(
			"only root may mount for another user or group, but uid %d asked for %d:%d",
			c.Identity.UID, saved.Owner.UID, saved.Owner.GID)
	case saved.Owner.UID == math.MaxUint32 || saved.Owner.GID == math.MaxUint32:
		return nil, errcode.InvalidArgument.Errorf("%d is not a valid uid or gid", uint32(math.MaxUint32))
	case options.GetMaxBytes() > uint64(g.MaxLayerBytes):
		return nil, errcode.LimitExceeded.Errorf("max_bytes is %d; this host's limit is %d",
			options.GetMaxBytes(), g.MaxLayerBytes)
	case saved.Autosave != 0 && saved.Autosave < minAutosaveInterval:
		return nil, errcode.InvalidArgument.Errorf("the autosave interval is %s; the minimum is %s",
			saved.Autosave, minAutosaveInterval)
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

func (g *Manager) runOpening(ctx context.Context, c *call.Call, o *opening, request openRequest) (*Mount, error) {
	// Only a flush of staged packs extends the timeout of these steps. The replays after them have their own.
	callerCtx := ctx
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		var cancel context.CancelFunc
		ctx, cancel = c.WithIdleTimeout(ctx)
		defer cancel()
	}
	if err := g.checkLocalSteps(ctx, c, o, request); err != nil {
		return nil, err
	}
	o.timer.endStep("path")
	if err := c.Request.RecordIntent(); err != nil {
		return nil, err
	}
	o.timer.endStep("intent")
	failpoint.Reach("mount-before-lease")
	held, err := g.takeLeaseWhenStored(ctx, c, o, request)
	for _, hasDeadline := callerCtx.Deadline(); !hasDeadline && callerCtx.Err() == nil; {
		deadline, isExtended := errcode.FindExtendedDeadline(err, c.IdleTimeout)
		if !isExtended {
			break
		}
		extendedCtx, cancel := context.WithDeadline(callerCtx, deadline)
		held, err = g.takeLeaseWhenStored(extendedCtx, c, o, request)
		cancel()
	}
	if started, isStarted := errors.AsType[*lease.RunStartedError](err); isStarted {
		return nil, cmp.Or(checkOwnableHead(o.record, started.Head), err)
	}
	if err != nil {
		return nil, err
	}
	o.timer.endStep("lease")
	failpoint.Reach("mount-after-lease")
	// The lease is committed, so finishing is cheaper than undoing, whether or not the caller still waits.
	ctx = context.WithoutCancel(ctx)
	o.hasFenced = held.GetState().HasFenced
	if request.takeover != "" || o.hasFenced {
		c.MayHaveCommitted = true // No undo gives the lease back to a holder that it has fenced.
	}
	state := held.GetState()
	o.undo = append(o.undo, func() error { return g.undoLease(ctx, c, o, held) })
	if state.Head == nil {
		return nil, errcode.NotFound.Errorf("workspace %q has no checkpoint: import into it first", state.Name)
	}
	if err := checkOwnableHead(o.record, state.Head); err != nil {
		return nil, err
	}
	o.record.ID = held.GetMountID()
	o.record.Epoch = state.Epoch
	o.record.Base.Checkpoint = state.Head
	o.record.IsReadOnly = state.Phase == lease.Pinned
	o.record.ExcludePatterns = state.Options.GetExcludePatterns()
	if o.target == nil {
		if err := g.claimGeneratedTarget(o, state.Name); err != nil {
			return nil, err
		}
	}
	if err := g.chooseJobPath(o.record, request.options); err != nil {
		return nil, err
	}
	o.record.Restore, err = g.planReplays(ctx, c, state)
	if err != nil {
		return nil, err
	}
	return g.attachNewMount(ctx, c, o, held)
}

func (g *Manager) takeLeaseWhenStored(
	ctx context.Context, c *call.Call, o *opening, request openRequest,
) (held checkpoint.Lease, err error) {
	err = g.Catalog.RetryUntilStored(ctx, c, request.ref, func() (err error) {
		held, o.origin, err = request.takeLease(ctx)
		return err
	})
	return held, err
}

// undoLease returns errcode.OutcomeUnknown if a new workspace may remain. A repetition of the fork then mounts that.
func (g *Manager) undoLease(ctx context.Context, c *call.Call, o *opening, held checkpoint.Lease) error {
	if o.hasFailedActivation && o.origin == newWorkspace {
		g.abandonFork(ctx, c, o.record.OwnerProcess, held)
		return nil
	}
	g.dropForkDeletion(o.record.OwnerProcess, held.GetMountID())
	if o.origin != newWorkspace {
		held.Release(ctx)
		return nil
	}
	state := held.GetState()
	response, err := call.Control(ctx, c, held.ReleaseDiscarded, &controlv1.ReleaseRequest{
		DiscardedWorkspaceId: state.WorkspaceID, DeleteWorkspace: true,
	})
	if err != nil {
		if owner := o.record.OwnerProcess; owner != nil {
			g.addDeletion(held, newForkDeletion(held.GetMountID(), c.RequestID, owner))
		}
		g.releaseRemoved(ctx, held)
		return errcode.OutcomeUnknown.Errorf("delete workspace %q: %w", state.Name, err)
	} else if !response.GetIsWorkspaceDeleted() {
		return errcode.OutcomeUnknown.Errorf("workspace %q stays: it is protected, or the lease was lost", state.Name)
	}
	return nil
}

func (g *Manager) attachNewMount(ctx context.Context, c *call.Call, o *opening, held checkpoint.Lease) (*Mount, error) {
	m, err := g.newMount(o.record, held)
	if err != nil {
		return nil, err
	}
	m.isOpening.Store(true)
	m.savedHead.Checkpoint = o.record.Base
	o.undo = append(o.undo, m.abandon, m.undoLayerAndRecord)
	g.ObserveMount(*m.base, o.origin == newWorkspace)
	g.StartJob(profile.Job{
		Root: *m.base, UID: o.record.Owner.UID, GID: o.record.Owner.GID, Tag: m.getReadTag(),
		WorkspaceID: held.GetState().WorkspaceID, PrefetchPaths: o.prefetchPaths,
	}, m.lifetime.Done())
	finishCreation, err := m.beginCreation(ctx, o)
	if err != nil {
		return nil, err
	}
	if err := m.activateNewMount(ctx, c, o); err != nil {
		return nil, err
	}
	if err := g.attachGate.enter(); err != nil {
		return nil, err
	}
	defer g.attachGate.leave()
	if err := m.attachNewMount(ctx, o.target, finishCreation); err != nil {
		return nil, err
	}
	failpoint.Reach("mount-after-overlay")
	if err := m.startServices(); err != nil {
		return nil, err
	}
	g.dropForkDeletion(o.record.OwnerProcess, o.record.ID) // The mount's record has the owner, and is durable.
	g.mounts.add(m, true)
	m.attachGitToNewMount()
	_ = m.enforce() // The grace window may have closed during the flush. The enforcer retries a failure.
	o.timer.endStep("attach")
	return m, nil
}

// undoLayerAndRecord is remove for a mount that no caller has seen.
func (m *Mount) undoLayerAndRecord() error {
	err := m.commitStage(record.Removed, lifecycle.Remove)
	var layerErr error
	if m.layer != nil {
		layerErr = m.layer.Destroy()
	}
	m.manager.removePlaceholder(m.placeholder)
	m.manager.deleteRecord(m.record.ID, layerErr)
	return err
}
