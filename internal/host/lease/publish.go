package lease

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
)

// ErrAttemptOutdated reports that the epoch or the head changed after BeginAttempt. Nothing was published, and a new
// attempt may succeed.
var ErrAttemptOutdated = errcode.Unavailable.Errorf(
	"the lease was renewed under a new epoch during the checkpoint; retry",
)

// Attempt is one try to publish a checkpoint.
type Attempt struct {
	// State has the epoch that new packs must name, and the head that is the checkpoint's parent.
	State
	// Number must be durable in the mount's local state before Publish.
	Number uint64
	Hint   *controlv1.RewriteHint
	// HasWaiter says that a call has recently waited for a checkpoint of the workspace to reach the store.
	HasWaiter bool
	// SkipsRewrites is set by the caller after an attempt that failed because of its optional rewrites.
	SkipsRewrites bool
	// Nonce is set by IdentifyCapture.
	Nonce uint64
}

// BeginAttempt waits until the outcomes of the lease's earlier calls are known. A lease has one attempt at a time.
func (l *Lease) BeginAttempt(ctx context.Context) (Attempt, error) {
	if err := l.GetState().CheckHeld(); err != nil {
		return Attempt{}, err
	}
	var attempt Attempt
	err := l.keeper.callInSession(ctx, func(context.Context, uint64) error {
		l.update(func() {
			// The base keeps two copies of one disk from using the same number for different layers.
			l.attempt = max(l.attempt, l.keeper.attemptBase) + 1
			attempt = Attempt{State: l.state, Number: l.attempt, Hint: l.hint, HasWaiter: l.hasWaiter}
		})
		return attempt.CheckHeld()
	})
	return attempt, err
}

// Publish appends a checkpoint. It sets the fields of request that identify the lease and the attempt.
// isPublished is false if the request id had been used before: the response is then that of the earlier call.
func (l *Lease) Publish(
	ctx context.Context, attempt Attempt, request *controlv1.PublishRequest,
) (response *controlv1.PublishResponse, isPublished bool, err error) {
	request.WorkspaceId = attempt.WorkspaceID
	request.Epoch = attempt.Epoch
	request.Attempt = attempt.Number
	request.ParentSequence = attempt.Head.GetSequence()
	request.Nonce = attempt.Nonce
	if l.isRecorded {
		ctx = access.WithGrant(ctx, nil) // Unlike an import, a mount outlasts the token that has made it.
	}
	err = l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) (err error) {
		state := l.GetState()
		isOutdated := state.Epoch != attempt.Epoch || state.Head.GetSequence() != request.GetParentSequence()
		if state.Phase == Held && isOutdated {
			return ErrAttemptOutdated
		}
		request.Mount = identity
		l.update(func() { l.sentDigest = string(request.GetDigest()) })
		response, err = l.keeper.config.Service.Publish(ctx, request)
		if errors.Is(err, errcode.FailedPrecondition) {
			l.keeper.requestReconciliation()
		}
		if err != nil {
			return err
		}
		isOwn := response.GetMountId() == l.mountID && response.GetAttempt() == attempt.Number
		isPublished = isOwn || !response.GetReplayed()
		if isPublished {
			l.update(func() {
				l.state.Head = response.GetCheckpoint()
				l.hint = response.GetRewriteHint()
				l.hasWaiter = response.GetHasWaiter()
			})
		}
		return nil
	})
	return response, isPublished, err
}

// Confirm checks that the lease is held, and returns the head. If a checkpoint was published with requestID,
// which may be empty, it returns that one instead, even if the lease is lost.
func (l *Lease) Confirm(ctx context.Context, requestID string) (*controlv1.ConfirmLeaseResponse, error) {
	var response *controlv1.ConfirmLeaseResponse
	err := l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) (err error) {
		response, err = l.keeper.config.Service.ConfirmLease(ctx, &controlv1.ConfirmLeaseRequest{
			Mount: identity, RequestId: requestID, WorkspaceId: l.GetState().WorkspaceID,
		})
		if err != nil || response.GetReplayed() {
			return err
		}
		l.update(func() { l.checkOwnHead(response.GetCheckpoint()) })
		state := l.GetState()
		if state.Phase == Lost {
			l.keeper.notifyChange()
			return state.CheckHeld()
		}
		return nil
	})
	return response, err
}

// RetainHead exempts the lease's head from keep_last.
func (l *Lease) RetainHead(
	ctx context.Context, request *controlv1.RetainHeadRequest,
) (*controlv1.RetainHeadResponse, error) {
	var response *controlv1.RetainHeadResponse
	err := l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) (err error) {
		request.Mount = identity
		response, err = l.keeper.config.Service.RetainHead(ctx, request)
		return err
	})
	return response, err
}
