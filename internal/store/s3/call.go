package s3

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/hedge"
)

const (
	// minBytesPerSecond extends the timeout of a large call.
	minBytesPerSecond = 512 << 10

	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
)

// request describes one S3 request.
type request[Result any] struct {
	operation, key string
	size           int64
	// latency is set for requests that are hedged as soon as they are later than usual.
	latency *hedge.Estimator
	// isExclusive forbids overlapping attempts, and any attempt after one that fails with errcode.ErrWriteInDoubt.
	isExclusive bool
	send        func(context.Context, *minio.Core) (Result, error)
}

// call is the state of one request across its attempts. Only the caller's goroutine uses it.
type call[Result any] struct {
	request[Result]
	store         *Store
	timeout       time.Duration
	attemptCounts []int
	running       []*attempt[Result]
	finished      chan *attempt[Result]
	refused       []*attempt[Result]
	lastFailure   *attempt[Result]
	failureCount  int
}

// execute sends r until an attempt succeeds, the endpoints agree on a refusal, or the time is up.
// Attempts that are still running are cancelled, and end shortly after it returns.
func execute[Result any](ctx context.Context, s *Store, r request[Result]) (Result, error) {
	timeout := s.timeout + time.Duration(r.size)*time.Second/minBytesPerSecond
	timeoutContext, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	c := &call[Result]{
		request: r, store: s, timeout: timeout,
		attemptCounts: make([]int, len(s.endpoints)), finished: make(chan *attempt[Result], maxConcurrentAttempts),
	}
	s.hedgeBudget.Deposit()
	retryDeadline := time.Now().Add(s.timeout)
	c.startAttempt(timeoutContext)
	timer := time.NewTimer(c.getCheckDelay())
	defer timer.Stop()
	for expired := timeoutContext.Done(); ; {
		select {
		case a := <-c.finished:
			c.running = slices.DeleteFunc(c.running, func(other *attempt[Result]) bool { return other == a })
			if a.err == nil {
				c.recordSuccess(a)
				return a.result, nil
			}
			if ctx.Err() == nil && errors.Is(a.err, errcode.ErrWriteInDoubt) {
				return *new(Result), c.recordDoubt(a)
			}
			if timeoutContext.Err() != nil {
				return *new(Result), c.describeTimeout(ctx, timeoutContext)
			}
			if a.isAbandoned {
				a.err = errSilent
			}
			if isFinal := c.recordFailure(a); isFinal || (len(c.running) == 0 && !a.isAbandoned && time.Now().After(retryDeadline)) {
				return *new(Result), c.describeFailure(a)
			}
			if len(c.running) == 0 {
				timer.Reset(c.getBackoff())
			}
		case <-timer.C:
			if len(c.running) == 0 {
				s.retries.Inc()
				c.startAttempt(timeoutContext)
			} else {
				c.checkProgress(timeoutContext)
			}
			timer.Reset(c.getCheckDelay())
		case <-expired:
			if !c.isExclusive || len(c.running) == 0 {
				return *new(Result), c.describeTimeout(ctx, timeoutContext)
			}
			expired = nil // The cancelled attempt ends at once, and tells whether it is in doubt.
			timer.Stop()
		}
	}
}

func (c *call[Result]) recordSuccess(winner *attempt[Result]) {
	c.store.markHealthy(winner.endpoint)
	if c.latency != nil {
		c.latency.Observe(time.Since(winner.startedAt))
	}
	for _, loser := range c.running {
		if loser.getSilence() > time.Since(winner.startedAt) {
			c.store.markUnhealthy(loser.endpoint, errSilent)
		}
	}
	for _, a := range c.refused {
		if a.endpoint != winner.endpoint {
			c.store.markUnhealthy(a.endpoint, a.err)
		}
	}
}

// recordDoubt returns the error of a write that must not be sent again, and steers the caller's next one elsewhere.
func (c *call[Result]) recordDoubt(a *attempt[Result]) error {
	if a.isAbandoned {
		a.err = fmt.Errorf("%w (%w)", errSilent, errcode.ErrWriteInDoubt)
	}
	c.store.markUnhealthy(a.endpoint, a.err)
	return c.describeFailure(a)
}

// recordFailure reports whether a's error is the result of the call. A refusal needs a second opinion where there is
// one, because a node that came back on an empty disk denies that the key, the bucket or the object exists.
func (c *call[Result]) recordFailure(a *attempt[Result]) (isFinal bool) {
	c.lastFailure = a
	c.failureCount++
	code := classifyError(a.err)
	if code == errcode.Unavailable {
		if !isThrottled(a.err) {
			c.store.markUnhealthy(a.endpoint, a.err)
		}
		return false
	}
	isConfirmed := slices.ContainsFunc(c.refused, func(other *attempt[Result]) bool {
		return other.endpoint != a.endpoint && classifyError(other.err) == code
	})
	c.refused = append(c.refused, a)
	return isConfirmed || (len(c.running) == 0 && !slices.Contains(c.attemptCounts, 0))
}

// getBackoff is zero while an endpoint is untried, and otherwise exponential with jitter.
func (c *call[Result]) getBackoff() time.Duration {
	if slices.Contains(c.attemptCounts, 0) && !isThrottled(c.lastFailure.err) {
		return 0
	}
	limit := min(minBackoff<<min(c.failureCount, 16), maxBackoff)
	return limit/2 + rand.N(limit/2)
}

func (c *call[Result]) describeTimeout(ctx, timeoutContext context.Context) error {
	if ctx.Err() != nil {
		return errcode.Unavailable.Errorf("S3 %s %q: %w", c.operation, c.key, ctx.Err())
	}
	if c.lastFailure != nil {
		return c.describeFailure(c.lastFailure)
	}
	return errcode.Unavailable.Errorf("S3 %s %q in bucket %q: no endpoint answered: %w%s",
		c.operation, c.key, c.store.bucket, timeoutContext.Err(), remedies[errcode.Unavailable])
}

func (c *call[Result]) describeFailure(a *attempt[Result]) error {
	code := classifyError(a.err)
	return code.Errorf("S3 %s %q in bucket %q at %s: %w%s", c.operation, c.key, c.store.bucket, a.endpoint.address, a.err, remedies[code])
}
