package s3

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/hedge"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// A call retries errors for retryTimeout from its first one, and throttling for throttledRetryTimeout.
	retryTimeout          = 8 * time.Second
	throttledRetryTimeout = 5 * time.Minute

	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// request describes one S3 request.
type request[Result any] struct {
	operation, key string
	// size is that of the object that the request uploads.
	size int64
	// latency is set for requests that are hedged when they are later than usual.
	latency *hedge.Estimator
	// isExclusive forbids overlapping attempts, and any attempt after one that fails with errcode.ErrWriteInDoubt.
	isExclusive bool
	// endpoints are those to which the request may go. nil selects all.
	endpoints []*endpoint
	send      func(context.Context, *client) (Result, error)
	// recordSource, if set, receives the call's result and the endpoint that returned it.
	recordSource func(*endpoint, Result)
}

// call is the state of one request across its attempts. Only the caller's goroutine uses it.
type call[Result any] struct {
	request[Result]
	store         *Store
	startedAt     time.Time
	attemptCounts []int
	running       []*attempt[Result]
	finished      chan *attempt[Result]
	// rejected holds the attempts whose error is not worth a retry on the same endpoint.
	rejected     []*attempt[Result]
	lastFailure  *attempt[Result]
	failureCount int
	// failingSince is the start of the present series of errors other than throttling, or zero.
	failingSince time.Time
}

// execute sends r until an attempt succeeds, the endpoints agree on a rejection, the errors persist, or ctx ends.
// Attempts that are still running are cancelled, and end shortly after it returns.
func execute[Result any](parent context.Context, s *Store, r request[Result]) (Result, error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	if r.endpoints == nil {
		r.endpoints = s.endpoints
	}
	c := &call[Result]{
		request: r, store: s, startedAt: time.Now(),
		attemptCounts: make([]int, len(r.endpoints)), finished: make(chan *attempt[Result], maxConcurrentAttempts),
	}
	if ctx.Err() != nil {
		return *new(Result), c.newCancellationError(ctx)
	}
	c.startAttempt(ctx)
	timer := time.NewTimer(c.getCheckDelay())
	defer timer.Stop()
	for cancelled := ctx.Done(); ; {
		select {
		case a := <-c.finished:
			c.running = slices.DeleteFunc(c.running, func(other *attempt[Result]) bool { return other == a })
			if a.err == nil {
				c.recordSuccess(a)
				return a.result, nil
			}
			if err := c.recordFailure(ctx, a); err != nil {
				return *new(Result), err
			}
			timer.Reset(c.getRetryDelay())
		case <-timer.C:
			if c.canMissEarly(ctx) {
				return *new(Result), c.newUnconfirmedError(c.lastFailure)
			}
			if len(c.running) == 0 {
				s.retries.Inc()
				c.startAttempt(ctx)
			} else {
				c.checkProgress(ctx)
			}
			timer.Reset(c.getCheckDelay())
		case <-cancelled:
			if !c.isExclusive || len(c.running) == 0 {
				return *new(Result), c.newCancellationError(ctx)
			}
			cancelled = nil // The attempt ends at once, and may have succeeded.
			timer.Stop()
		}
	}
}

func (c *call[Result]) recordSuccess(winner *attempt[Result]) {
	c.store.markHealthy(winner.endpoint)
	if c.recordSource != nil {
		c.recordSource(winner.endpoint, winner.result)
	}
	c.store.responseDelay.record(time.Duration(winner.longestIdleTime.Load()))
	if c.latency != nil {
		c.latency.Observe(time.Since(winner.startedAt))
	}
	for _, loser := range c.running {
		if loser.endpoint != winner.endpoint && loser.getUnresponsiveTime() > time.Since(winner.startedAt) {
			c.store.markUnhealthy(loser.endpoint, errUnresponsive)
		}
	}
	for _, a := range c.rejected {
		if a.endpoint != winner.endpoint {
			c.store.markUnhealthy(a.endpoint, a.err)
		}
	}
}

// recordFailure returns the error of the call, or nil if the call continues.
func (c *call[Result]) recordFailure(ctx context.Context, a *attempt[Result]) error {
	if ctx.Err() != nil {
		return c.newCancellationError(ctx)
	}
	isInDoubt := errors.Is(a.err, errcode.ErrWriteInDoubt)
	if a.abandonCause != nil && getResponse(a.err).StatusCode == 0 {
		a.err = a.abandonCause
		if isInDoubt {
			a.err = fmt.Errorf("%w (%w)", a.err, errcode.ErrWriteInDoubt)
		}
	}
	c.lastFailure = a
	c.failureCount++
	if isThrottled(a.err) || classifyError(a.err) == errcode.Unavailable {
		store.ReportEvent(ctx, store.EventFailed)
	}
	var isFinal bool
	switch {
	case isThrottled(a.err):
		c.store.limiter.RecordThrottle()
		c.failingSince = time.Time{}
		isFinal = time.Since(c.startedAt) >= throttledRetryTimeout
	case classifyError(a.err) == errcode.Unavailable:
		c.store.markUnhealthy(a.endpoint, a.err) // This also routes the caller's next write elsewhere.
		if isLockTimeout(a.err) {
			c.store.limiter.RecordThrottle()
		}
		if c.failingSince.IsZero() {
			c.failingSince = time.Now()
		}
		isFinal = time.Since(c.failingSince) >= retryTimeout
	default:
		return c.recordRejection(a)
	}
	if isFinal && len(c.rejected) > 0 && !isInDoubt {
		return c.newUnconfirmedError(a)
	}
	if isFinal || isInDoubt {
		return c.newFailureError(a)
	}
	return nil
}

// getRetryDelay is zero while an endpoint is untried, unless the store is overloaded and the budget is empty.
func (c *call[Result]) getRetryDelay() time.Duration {
	err := c.lastFailure.err
	if slices.Contains(c.attemptCounts, 0) && !isThrottled(err) &&
		(getResponse(err).StatusCode < 500 || c.store.limiter.TrySpendExtraRequest()) {
		return 0
	}
	return getBackoff(c.failureCount)
}

// getBackoff is exponential, with jitter.
func getBackoff(failureCount int) time.Duration {
	limit := min(minBackoff<<min(failureCount, 16), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

func (c *call[Result]) newCancellationError(ctx context.Context) error {
	if c.lastFailure != nil {
		return errcode.Unavailable.Errorf("%w; the last error was: %s", ctx.Err(),
			c.newFailureError(c.lastFailure).Error())
	}
	return errcode.Unavailable.Errorf("S3 %s %q in bucket %q has no response: %w", c.operation, c.key, c.store.bucket,
		ctx.Err())
}

func (c *call[Result]) newFailureError(a *attempt[Result]) error {
	code := classifyError(a.err)
	return code.Errorf("S3 %s %q in bucket %q at %s: %w%s",
		c.operation, c.key, c.store.bucket, a.endpoint.name, a.err, errorHints[code])
}
