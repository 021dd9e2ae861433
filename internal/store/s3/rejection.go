package s3

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// recordRejection returns the error of the call, or nil if the call continues. A rejection needs confirmation by
// another endpoint where there is one, because a node that came back on an empty disk denies that the access key, the
// bucket or the object exists. The failure of that other endpoint is no confirmation.
func (c *call[Result]) recordRejection(a *attempt[Result]) error {
	c.rejected = slices.DeleteFunc(c.rejected, func(old *attempt[Result]) bool { return old.endpoint == a.endpoint })
	isConfirmed := c.hasRejection(classifyError(a.err))
	c.rejected = append(c.rejected, a)
	if isConfirmed || len(c.store.endpoints) == 1 {
		return c.newFailureError(a)
	}
	if len(c.rejected) < len(c.endpoints) {
		return nil
	}
	for _, other := range c.rejected {
		if getResponse(other.err).Code == codeNoSuchMarker {
			return c.newFailureError(other) // Only another store has the object.
		}
	}
	return c.newUnconfirmedError(a)
}

func (c *call[Result]) hasRejection(code errcode.Code) bool {
	return slices.ContainsFunc(c.rejected, func(a *attempt[Result]) bool { return classifyError(a.err) == code })
}

// canMissEarly reports whether ctx is from store.WithEarlyMiss, an endpoint lacks the object, and each of the others
// has failed or is late.
func (c *call[Result]) canMissEarly(ctx context.Context) bool {
	isAwaited := func(a *attempt[Result]) bool {
		return !a.endpoint.isAvoided.Load() && time.Since(a.activeAt.load()) < c.store.getResponseTimeout()
	}
	return store.AllowsEarlyMiss(ctx) && c.hasRejection(errcode.NotFound) && !isThrottled(c.lastFailure.err) &&
		!slices.Contains(c.attemptCounts, 0) && !slices.ContainsFunc(c.running, isAwaited)
}

// newUnconfirmedError returns errcode.Unavailable for a call that ends with a rejection by only one endpoint.
func (c *call[Result]) newUnconfirmedError(last *attempt[Result]) error {
	if c.hasRejection(errcode.NotFound) {
		return errcode.Unavailable.Errorf("%w: %s", store.ErrUnconfirmedMiss, c.newFailureError(last).Error())
	}
	return errcode.Unavailable.Errorf("%s; no second endpoint has confirmed that, and %s gave: %s",
		c.newFailureError(c.rejected[0]).Error(), last.endpoint.name, last.err.Error())
}
