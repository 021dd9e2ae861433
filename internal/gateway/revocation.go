package gateway

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/token"
)

// contactTimeout is how long a new call waits for the revoked tokens. It outlasts an election.
const contactTimeout = 5 * time.Second

var errNoContact = errcode.Unavailable.Errorf(
	"this gateway has no contact with the control service, and so cannot tell which tokens are revoked")

// broadcast wakes the goroutines that wait for a change. The zero value is ready for use.
type broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyAll closes. Call it before reading the state.
func (b *broadcast) getChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

func (b *broadcast) notifyAll() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// confirmValid is checkValid with every revocation that has succeeded by now. It waits, up to timeout, only if the
// last poll began more than control.RevocationDelay ago.
func (a *admission) confirmValid(ctx context.Context, caller *credential, timeout time.Duration) error {
	startTime := time.Now()
	for {
		updated := a.fleet.updated.getChannel()
		// The poller stores the revoked tokens first, so they are read last.
		updateTime := a.fleet.updateTime.Load()
		if err := a.checkValid(caller); err != nil {
			return err
		}
		if updateTime != nil && startTime.Sub(*updateTime) < control.RevocationDelay {
			return nil
		}
		select {
		case <-updated:
		case <-time.After(timeout - time.Since(startTime)):
			return errNoContact
		case <-ctx.Done():
			return errNoContact
		}
	}
}

// watchToken returns a context that is canceled, with a cause of class PermissionDenied, once the token of caller has
// expired or has been revoked.
func (a *admission) watchToken(parent context.Context, caller *credential) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	go func() {
		expiry := time.NewTimer(time.Until(caller.claims.ExpiresAt.Time))
		defer expiry.Stop()
		for ctx.Err() == nil {
			revoked := a.fleet.revoked.getChannel()
			if a.fleet.isRevoked(caller.claims.ID) {
				cancel(access.NewRevocationError(caller.claims.ID))
			}
			select {
			case <-revoked:
			case <-expiry.C:
				cancel(token.NewExpiryError(caller.claims))
			case <-ctx.Done():
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// routeWhileValid routes c if its token is valid, and interrupts it when that ends.
func (h *methodHandler) routeWhileValid(ctx context.Context, c *call) error {
	caller := getCredential(ctx)
	// The call may have queued, or received its body, for any time since its admission.
	if err := h.admission.confirmValid(ctx, caller, contactTimeout); err != nil {
		c.markUnansweredRepetition(nil, err)
		return err
	}
	ctx, cancel := h.admission.watchToken(ctx, caller)
	defer cancel()
	err := h.rule.route(h.Gateway, ctx, c)
	cause := context.Cause(ctx)
	if errcode.Classify(err) != errcode.Unavailable || !errors.Is(cause, errcode.PermissionDenied) {
		return err
	}
	if c.isInDoubt {
		return errcode.OutcomeUnknown.Errorf("the call was interrupted, and may have been committed: %s", cause.Error())
	}
	return cause
}
