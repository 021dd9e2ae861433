package lease

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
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

// MayHavePins reports whether mountID has been opened or adopted, and the service has not confirmed its release.
func (k *Keeper) MayHavePins(mountID string) bool {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.leases[mountID] != nil || k.endedMountIDs[mountID]
}

// ReleaseKeepingPins is Release for the lease alone, which is then Lost. The pins remain until Release.
func (l *Lease) ReleaseKeepingPins(ctx context.Context) {
	var wasHeld bool
	l.update(func() {
		wasHeld = l.state.CheckHeld() == nil
		if wasHeld {
			l.state.Phase = Lost
			l.state.Reason = catalog.UnmountedReason
		}
	})
	if wasHeld {
		l.sendRelease(ctx, true)
	}
}

func (l *Lease) sendRelease(ctx context.Context, keepsPins bool) {
	k := l.keeper
	err := k.waitForReconciliation(ctx)
	if err == nil {
		err = l.call(ctx, func(ctx context.Context, identity *controlv1.MountIdentity) error {
			_, err := k.config.Service.Release(ctx, &controlv1.ReleaseRequest{Mount: identity, KeepPins: keepsPins})
			return err
		})
	}
	if err != nil {
		k.requestReconciliation()
	} else if !keepsPins {
		l.update(func() { delete(k.endedMountIDs, l.mountID) })
	}
}

// ReleaseDiscarded is Release for a mount that was discarded, with a request that has discarded_workspace_id. It sets
// request.Mount. After an error the lease is still claimed, because a reconciliation that ended it would also end
// the mount's right to delete the workspace. It may be repeated, after a success too.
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
