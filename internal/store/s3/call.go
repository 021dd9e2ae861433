package s3

import (
	"context"
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/hedge"
)

const (
	// At most one call in ten is hedged, so that hedging cannot overload a store that is slow for everyone.
	hedgeRatio = 0.1
	hedgeBurst = 10
	// An attempt on an endpoint that has answered nobody for silenceTimeout is hedged whatever the budget.
	silenceTimeout = 400 * time.Millisecond
	minHedgeDelay  = 10 * time.Millisecond
	// maxConcurrentAttempts lets a call outlast two stalled endpoints.
	maxConcurrentAttempts = 3

	// minBytesPerSecond extends the timeout of a large call, and usualBytesPerSecond the delay before its first hedge.
	minBytesPerSecond   = 512 << 10
	usualBytesPerSecond = 20 << 20

	minBackoff = 25 * time.Millisecond
	maxBackoff = 2 * time.Second
)

var errSilent = errors.New("it answered no request while another endpoint did")

// latencyBySize has one estimate for each factor of 4 in size, from 64 KiB up.
type latencyBySize [6]hedge.Estimator

func (l *latencyBySize) getEstimator(size int64) *hedge.Estimator {
	return &l[min((bits.Len64(uint64(size)>>16)+1)/2, len(l)-1)]
}

// request describes one idempotent S3 request.
type request[Result any] struct {
	operation, key string
	size           int64
	// latency is nil for requests whose duration varies too much to predict. Only silence hedges those.
	latency *hedge.Estimator
	send    func(context.Context, *minio.Core) (Result, error)
}

type attempt[Result any] struct {
	endpoint    *endpoint
	startedAt   time.Time
	answerCount int64
	result      Result
	err         error
}

func (a *attempt[Result]) isEndpointSilent() bool {
	return a.endpoint.answerCount.Load() == a.answerCount
}

// call is the state of one request across its attempts. Only the caller's goroutine uses it.
type call[Result any] struct {
	request[Result]
	store         *Store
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
	timeoutContext, cancel := context.WithTimeout(ctx, s.timeout+getTransferTime(r.size, minBytesPerSecond))
	defer cancel()
	c := &call[Result]{request: r, store: s, attemptCounts: make([]int, len(s.endpoints)), finished: make(chan *attempt[Result], maxConcurrentAttempts)}
	s.hedgeBudget.Deposit()
	retryDeadline := time.Now().Add(s.timeout)
	c.startAttempt(timeoutContext)
	timer := time.NewTimer(c.getHedgeDelay())
	defer timer.Stop()
	for {
		select {
		case a := <-c.finished:
			c.running = slices.DeleteFunc(c.running, func(other *attempt[Result]) bool { return other == a })
			if a.err == nil {
				c.recordSuccess(a)
				return a.result, nil
			}
			if timeoutContext.Err() != nil {
				return *new(Result), c.describeTimeout(ctx, timeoutContext)
			}
			if isFinal := c.recordFailure(a); isFinal || (len(c.running) == 0 && time.Now().After(retryDeadline)) {
				return *new(Result), c.describeFailure(a)
			}
			if len(c.running) == 0 {
				timer.Reset(c.getBackoff())
			}
		case <-timer.C:
			if len(c.running) == 0 {
				s.retries.Inc()
				c.startAttempt(timeoutContext)
			} else if c.shouldHedge() {
				s.hedges.Inc()
				c.startAttempt(timeoutContext)
			}
			timer.Reset(c.getHedgeDelay())
		case <-timeoutContext.Done():
			return *new(Result), c.describeTimeout(ctx, timeoutContext)
		}
	}
}

func (c *call[Result]) startAttempt(ctx context.Context) {
	index := c.store.pickEndpoint(c.attemptCounts)
	c.attemptCounts[index]++
	e := c.store.endpoints[index]
	a := &attempt[Result]{endpoint: e, startedAt: time.Now(), answerCount: e.answerCount.Load()}
	c.running = append(c.running, a)
	e.inFlightCount.Add(1)
	go func() {
		a.result, a.err = c.send(ctx, e.client)
		e.inFlightCount.Add(-1)
		if a.err == nil || getResponse(a.err).StatusCode != 0 {
			e.answerCount.Add(1)
		}
		c.finished <- a
	}()
}

func (c *call[Result]) getSilenceTimeout() time.Duration {
	return silenceTimeout + getTransferTime(c.size, usualBytesPerSecond)
}

func (c *call[Result]) getHedgeDelay() time.Duration {
	if c.latency == nil {
		return c.getSilenceTimeout()
	}
	return c.latency.GetDelay(minHedgeDelay, c.getSilenceTimeout())
}

func (c *call[Result]) shouldHedge() bool {
	if len(c.running) >= maxConcurrentAttempts {
		return false
	}
	latest := c.running[len(c.running)-1]
	hasAlternative := len(c.running) < c.store.countHealthyEndpoints()
	if hasAlternative && latest.isEndpointSilent() && time.Since(latest.startedAt) >= c.getSilenceTimeout() {
		return true
	}
	isOverloaded := c.lastFailure != nil && isThrottled(c.lastFailure.err)
	return c.latency != nil && len(c.running) == 1 && !isOverloaded && c.store.hedgeBudget.Withdraw()
}

func (c *call[Result]) recordSuccess(winner *attempt[Result]) {
	c.store.markHealthy(winner.endpoint)
	if c.latency != nil {
		c.latency.Observe(time.Since(winner.startedAt))
	}
	for _, loser := range c.running {
		if loser.startedAt.Before(winner.startedAt) && loser.isEndpointSilent() {
			c.store.markUnhealthy(loser.endpoint, errSilent)
		}
	}
	for _, a := range c.refused {
		if a.endpoint != winner.endpoint {
			c.store.markUnhealthy(a.endpoint, a.err)
		}
	}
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

func getTransferTime(size, bytesPerSecond int64) time.Duration {
	return time.Duration(float64(size) / float64(bytesPerSecond) * float64(time.Second))
}
