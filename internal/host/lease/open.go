package lease

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// RunStartedError rejects a repeated Fork whose request id belongs to a run that has started its command.
type RunStartedError struct {
	// Head is that of the run's workspace.
	Head  *controlv1.Checkpoint
	cause error
}

func (e *RunStartedError) Error() string { return e.cause.Error() }
func (e *RunStartedError) Unwrap() error { return e.cause }

// Fork is Lease.Fork for a lease that no disk names.
func (k *Keeper) Fork(ctx context.Context, request *controlv1.ForkRequest) (l *Lease, isReplayed bool, err error) {
	l, err = k.open(func(l *Lease) (err error) {
		isReplayed, err = l.Fork(ctx, request)
		return err
	})
	return l, isReplayed, err
}

// Fork creates a workspace and takes its lease. It sets request.Mount.
// If the request id has already created the workspace, Fork takes the lease of that one, and isReplayed is true.
func (l *Lease) Fork(ctx context.Context, request *controlv1.ForkRequest) (isReplayed bool, err error) {
	err = l.take(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) error {
		request.Mount = identity
		response, err := l.keeper.config.Service.Fork(ctx, request)
		if err != nil {
			return err
		}
		l.update(func() {
			l.hint = response.GetRewriteHint()
			l.neededPacks = response.GetNeededPacks()
			l.hasCopies = request.GetCopiesStaged()
		})
		isReplayed = response.GetWorkspace().GetHolder().GetMountId() != l.mountID && response.GetReplayed()
		repetition := &controlv1.AcquireRequest{
			Mount: identity, Purpose: controlv1.Purpose_PURPOSE_MOUNT, UnstartedRunId: request.GetRequestId(),
			CopiesStaged: request.GetCopiesStaged(),
		}
		return l.holdOrAcquire(ctx, response.GetWorkspace(), repetition, isReplayed)
	})
	return isReplayed, err
}

// Acquire is Lease.Acquire for a lease that no disk names.
func (k *Keeper) Acquire(ctx context.Context, request *controlv1.AcquireRequest) (*Lease, error) {
	return k.open(func(l *Lease) error { return l.Acquire(ctx, request) })
}

// Acquire takes a workspace's lease. It sets request.Mount.
func (l *Lease) Acquire(ctx context.Context, request *controlv1.AcquireRequest) error {
	return l.take(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) error {
		request.Mount = identity
		response, err := l.keeper.config.Service.Acquire(ctx, request)
		if err != nil {
			return err
		}
		l.update(func() {
			l.hint = response.GetRewriteHint()
			l.state.HasFenced = response.GetHasFenced()
			l.neededPacks = response.GetNeededPacks()
			l.hasCopies = request.GetCopiesStaged()
		})
		isReplayed := response.GetWorkspace().GetHolder().GetMountId() != l.mountID && response.GetReplayed()
		repetition := &controlv1.AcquireRequest{
			Mount: identity, Purpose: request.GetPurpose(), CopiesStaged: request.GetCopiesStaged(),
		}
		return l.holdOrAcquire(ctx, response.GetWorkspace(), repetition, isReplayed)
	})
}

// holdOrAcquire makes l the holder of workspace. A replayed request gave the lease to a mount that a crash or a lost
// reply has abandoned since, so repetition takes the lease again. That never uses force: a second takeover was not
// asked for.
func (l *Lease) holdOrAcquire(
	ctx context.Context, workspace *controlv1.Workspace, repetition *controlv1.AcquireRequest, isReplayed bool,
) error {
	if isReplayed {
		repetition.Name = workspace.GetName()
		repetition.WorkspaceId = workspace.GetId()
		response, err := l.keeper.config.Service.Acquire(ctx, repetition)
		switch {
		case errors.Is(err, errcode.InvalidArgument):
			// The lease went to l itself, in a try whose reply was lost. A reconciliation releases its pin, and a
			// repeated request has a new mount id.
			return errcode.OutcomeUnknown.Errorf(
				"another mount took workspace %q while this request was retried; repeat it with the same request id",
				workspace.GetName())
		case errors.Is(err, errcode.NotFound):
			return errcode.NotFound.Errorf(
				"workspace %q, which this request id refers to, has been deleted: use a new request id",
				workspace.GetName(),
			)
		case errors.Is(err, errcode.AlreadyExists):
			return &RunStartedError{Head: workspace.GetHead(), cause: err}
		case err != nil:
			return err
		}
		workspace = response.GetWorkspace()
		l.update(func() { l.neededPacks = response.GetNeededPacks() })
	}
	l.update(func() {
		l.state.Base = workspace.GetHead()
		l.markHeld(workspace)
	})
	return nil
}

// Pin protects the checkpoint ref for a read-only mount. It becomes the Head of a lease that allows no writes.
func (l *Lease) Pin(ctx context.Context, ref string) error {
	return l.takePin(ctx, &controlv1.PinRequest{Ref: ref, IsMount: true, CopiesStaged: true})
}

// PinForReading is Lease.Pin for a caller that builds nothing on ref, which may then have staged packs.
func (k *Keeper) PinForReading(ctx context.Context, ref string) (*Lease, error) {
	return k.open(func(l *Lease) error { return l.takePin(ctx, &controlv1.PinRequest{Ref: ref, AllowsStaged: true}) })
}

func (l *Lease) takePin(ctx context.Context, request *controlv1.PinRequest) error {
	return l.take(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) error {
		request.Mount = identity
		response, err := l.keeper.config.Service.Pin(ctx, request)
		if err != nil {
			return err
		}
		l.update(func() {
			l.state = State{Phase: Pinned, Options: response.GetOptions()}
			l.setBase(response.GetCheckpoint())
			l.neededPacks = response.GetNeededPacks()
			l.hasCopies = request.GetCopiesStaged()
		})
		return nil
	})
}

// setBase gives a lease that knows nothing yet its first checkpoint. It needs the Keeper's mutex.
func (l *Lease) setBase(base *controlv1.Checkpoint) {
	l.state.WorkspaceID = base.GetWorkspaceId()
	l.state.Name = base.GetWorkspace()
	l.state.Head = base
	l.state.Base = base
}

// AddPin resolves ref, and protects that checkpoint too for as long as it is among the lease's newest pins.
func (l *Lease) AddPin(ctx context.Context, ref string) (*controlv1.Checkpoint, error) {
	return l.PinRestoreTarget(ctx, &controlv1.PinRequest{Ref: ref})
}

// PinRestoreTarget is AddPin for a request that may have a restore_step. It sets request.Mount.
func (l *Lease) PinRestoreTarget(ctx context.Context, request *controlv1.PinRequest) (*controlv1.Checkpoint, error) {
	var response *controlv1.PinResponse
	err := l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) (err error) {
		request.Mount = identity
		response, err = l.keeper.config.Service.Pin(ctx, request)
		l.update(func() { l.neededPacks = response.GetNeededPacks() })
		return err
	})
	return response.GetCheckpoint(), err
}
