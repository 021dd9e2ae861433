package lease

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

// RunStartedError rejects a repeated Fork whose request id belongs to a run that has started its command.
type RunStartedError struct {
	// Head is that of the run's workspace.
	Head  *controlv1.Checkpoint
	cause error
}

func (e *RunStartedError) Error() string { return e.cause.Error() }
func (e *RunStartedError) Unwrap() error { return e.cause }

// Fork creates a workspace and takes its lease. It sets request.Mount.
// If the request id has already created the workspace, Fork takes the lease of that one, and isReplayed is true.
func (k *Keeper) Fork(ctx context.Context, request *controlv1.ForkRequest) (l *Lease, isReplayed bool, err error) {
	return k.fork(ctx, NewMountID(), false, request)
}

// ForkWithID is Fork for a result of NewMountID that the caller has recorded. If the request may have taken a lease,
// that is returned with the error, and the next reconciliation gives it its state. The caller must release it.
func (k *Keeper) ForkWithID(ctx context.Context, mountID string, request *controlv1.ForkRequest) (*Lease, bool, error) {
	return k.fork(ctx, mountID, true, request)
}

func (k *Keeper) fork(
	ctx context.Context, mountID string, claimsInDoubt bool, request *controlv1.ForkRequest,
) (l *Lease, isReplayed bool, err error) {
	send := func(ctx context.Context, l *Lease, identity *controlv1.MountIdentity) error {
		request.Mount = identity
		response, err := k.config.Service.Fork(ctx, request)
		if err != nil {
			return err
		}
		l.hint = response.GetRewriteHint()
		isReplayed = response.GetWorkspace().GetHolder().GetMountId() != l.mountID && response.GetReplayed()
		repetition := &controlv1.AcquireRequest{
			Mount: identity, Purpose: controlv1.Purpose_PURPOSE_MOUNT, UnstartedRunId: request.GetRequestId(),
		}
		return k.holdOrAcquire(ctx, l, response.GetWorkspace(), repetition, isReplayed)
	}
	l, err = k.openWithID(ctx, mountID, claimsInDoubt, send)
	return l, isReplayed, err
}

// Acquire takes a workspace's lease. It sets request.Mount.
func (k *Keeper) Acquire(ctx context.Context, request *controlv1.AcquireRequest) (*Lease, error) {
	return k.open(ctx, func(ctx context.Context, l *Lease, identity *controlv1.MountIdentity) error {
		request.Mount = identity
		response, err := k.config.Service.Acquire(ctx, request)
		if err != nil {
			return err
		}
		l.hint = response.GetRewriteHint()
		l.state.HasFenced = response.GetHasFenced()
		isReplayed := response.GetWorkspace().GetHolder().GetMountId() != l.mountID && response.GetReplayed()
		repetition := &controlv1.AcquireRequest{Mount: identity, Purpose: request.GetPurpose()}
		return k.holdOrAcquire(ctx, l, response.GetWorkspace(), repetition, isReplayed)
	})
}

// holdOrAcquire makes l the holder of workspace. A replayed request gave the lease to a mount that a crash or a lost
// reply has abandoned since, so repetition takes the lease again. That never uses force: a second takeover was not
// asked for.
func (k *Keeper) holdOrAcquire(
	ctx context.Context, l *Lease, workspace *controlv1.Workspace, repetition *controlv1.AcquireRequest,
	isReplayed bool,
) error {
	if isReplayed {
		repetition.Name = workspace.GetName()
		repetition.WorkspaceId = workspace.GetId()
		response, err := k.config.Service.Acquire(ctx, repetition)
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
	}
	l.state.Base = workspace.GetHead()
	l.markHeld(workspace)
	return nil
}

// Pin protects the checkpoint ref for a read-only mount. It becomes the Head of a lease that allows no writes.
func (k *Keeper) Pin(ctx context.Context, ref string) (*Lease, error) {
	return k.openPin(ctx, &controlv1.PinRequest{Ref: ref, IsMount: true})
}

// PinForReading is Pin for a caller that builds nothing on ref, which may then have staged packs.
func (k *Keeper) PinForReading(ctx context.Context, ref string) (*Lease, error) {
	return k.openPin(ctx, &controlv1.PinRequest{Ref: ref, AllowsStaged: true})
}

func (k *Keeper) openPin(ctx context.Context, request *controlv1.PinRequest) (*Lease, error) {
	return k.open(ctx, func(ctx context.Context, l *Lease, identity *controlv1.MountIdentity) error {
		request.Mount = identity
		response, err := k.config.Service.Pin(ctx, request)
		head := response.GetCheckpoint()
		l.state = State{
			Phase:       Pinned,
			WorkspaceID: head.GetWorkspaceId(),
			Name:        head.GetWorkspace(),
			Head:        head,
			Base:        head,
			Options:     response.GetOptions(),
		}
		return err
	})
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
		return err
	})
	return response.GetCheckpoint(), err
}
