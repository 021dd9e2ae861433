package lease

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// Release ends the lease and its pins. It cannot fail: if the service does not confirm it, a reconciliation follows.
func (l *Lease) Release(ctx context.Context) {
	l.update(func() {
		delete(l.keeper.leases, l.mountID)
		l.keeper.endedMountIDs[l.mountID] = true
	})
	l.sendRelease(ctx, false)
}

// AdoptEnded is Adopt for a mount that an earlier process has removed. The next reconciliation releases it.
func (k *Keeper) AdoptEnded(mountID string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.endedMountIDs[mountID] = true
}

// Claim is what the next reconciliation says of a mount id.
type Claim int

const (
	// Claimed keeps the mount's lease and pins.
	Claimed Claim = iota
	// Ended releases them.
	Ended
	// Released says nothing: the service has confirmed the release, or never had the mount.
	Released
)

// GetClaim returns the Claim of mountID.
func (k *Keeper) GetClaim(mountID string) Claim {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	switch {
	case k.leases[mountID] != nil:
		return Claimed
	case k.endedMountIDs[mountID]:
		return Ended
	default:
		return Released
	}
}

// SetUnmountCall makes the release record unmount, which may be nil, so that any host can answer its repetition.
func (l *Lease) SetUnmountCall(unmount *controlv1.UnmountCall) {
	l.keeper.mutex.Lock()
	defer l.keeper.mutex.Unlock()
	l.unmount = unmount
}

// MarkFailed makes the release undo the mount settings that the lease has stored.
func (l *Lease) MarkFailed() {
	l.keeper.mutex.Lock()
	defer l.keeper.mutex.Unlock()
	l.hasFailed = true
}

// ReleaseKeepingPins is Release for the lease alone, which is then Lost. The pins remain until Release.
func (l *Lease) ReleaseKeepingPins(ctx context.Context) {
	var wasHeld bool
	l.update(func() {
		wasHeld = l.state.CheckHeld() == nil
		if wasHeld {
			l.state.Phase = Lost
			l.state.Reason = contract.UnmountedReason
		}
	})
	if wasHeld {
		l.sendRelease(ctx, true)
	}
}

func (l *Lease) sendRelease(ctx context.Context, keepsPins bool) {
	k := l.keeper
	k.mutex.Lock()
	request := &controlv1.ReleaseRequest{KeepPins: keepsPins, Unmount: l.unmount, HasFailed: l.hasFailed}
	k.mutex.Unlock()
	err := k.waitForReconciliation(ctx)
	if err == nil {
		err = l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) error {
			request.Mount = identity
			_, err := k.config.Service.Release(ctx, request)
			return err
		})
	}
	if err != nil {
		k.requestReconciliation()
	} else if !keepsPins {
		l.update(func() { delete(k.endedMountIDs, l.mountID) })
	}
}

// ReleaseDiscarded is Release with a request that has discarded_workspace_id or is_abandoned. It sets request.Mount.
// After an error the lease is still claimed, because a reconciliation that ended it would also end the mount's right
// to delete the workspace. It may be repeated, after a success too.
func (l *Lease) ReleaseDiscarded(
	ctx context.Context, request *controlv1.ReleaseRequest,
) (response *controlv1.ReleaseResponse, err error) {
	err = l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) (err error) {
		request.Mount = identity
		response, err = l.keeper.config.Service.Release(ctx, request)
		if err == nil {
			l.update(func() { delete(l.keeper.leases, l.mountID) })
		}
		return err
	})
	return response, err
}

// waitForReconciliation returns Status.Err once that is anything but a pending reconciliation, or after CallTimeout.
// So a release waits for a service that responds, and for no outage.
func (k *Keeper) waitForReconciliation(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, k.config.CallTimeout)
	defer cancel()
	for {
		k.mutex.Lock()
		err := k.checkConnected()
		isPending := k.isRunning && errors.Is(err, errNoSession)
		connected := k.connected
		k.mutex.Unlock()
		if !isPending {
			return err
		}
		select {
		case <-connected:
		case <-time.After(retryDelay): // Nothing signals a failed renewal.
		case <-ctx.Done():
			return err
		}
	}
}
