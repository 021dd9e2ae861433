package s3

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/hedge"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	checkInterval = 100 * time.Millisecond
	minHedgeDelay = 10 * time.Millisecond

	// An endpoint has stopped if it replies to nothing for the response timeout, not even to a liveness probe, while
	// another one replies. Under pressure its processors or its link may be what delays the probe.
	idleResponseTimeout = 500 * time.Millisecond
	busyResponseTimeout = 3 * time.Second
	// responseTimeoutPerMebibyte is added for a PUT, because to abandon it wastes its transfer.
	responseTimeoutPerMebibyte = 100 * time.Millisecond

	// An attempt is stuck if no byte has moved for stuckTimeout, although the store has served a much later request
	// within promptLatency. That takes longer under pressure, and after a slow response.
	// After maxIdleTime it is stuck whatever the other requests do.
	stuckTimeout       = 10 * time.Second
	busyStuckTimeout   = 20 * time.Second
	stuckLatencyFactor = 3
	promptLatency      = time.Second
	maxIdleTime        = time.Minute
	// reorderTimeout must pass after that later request. A store that resumes serves its backlog in any order.
	reorderTimeout = 3 * time.Second

	// maxConcurrentAttempts lets a call outlast two stalled endpoints.
	maxConcurrentAttempts = 3
)

var (
	errUnresponsive = errors.New("the endpoint stopped responding")
	errStuck        = errors.New("the request makes no progress")
)

// latencyBySize has one estimate for each factor of 4 in size, from 64 KiB up.
type latencyBySize [6]hedge.Estimator

func (l *latencyBySize) getEstimator(size int64) *hedge.Estimator {
	return &l[min((bits.Len64(uint64(size)>>16)+1)/2, len(l)-1)]
}

// peakDelay is the longest recent delay. A shorter one replaces it only after stuckTimeout, so a prompt response does
// not hide that the store is still serving a backlog. It is safe for concurrent use.
type peakDelay struct {
	mutex      sync.Mutex
	value      time.Duration
	recordedAt time.Time
}

func (p *peakDelay) record(delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if delay >= p.value || time.Since(p.recordedAt) >= stuckTimeout {
		p.value = delay
		p.recordedAt = time.Now()
	}
}

func (p *peakDelay) get() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.value
}

// attempt is one HTTP request of a call. Its goroutine sets result and err, and then passes it to the call.
type attempt[Result any] struct {
	endpoint  *endpoint
	startedAt time.Time
	// activeAt is when a byte last moved, or startedAt.
	activeAt atomicTime
	// longestIdleTime is the longest time.Duration between two movements of bytes.
	longestIdleTime atomic.Int64
	cancel          context.CancelFunc
	// overtakenAt is when the call saw that a much later request was served, or zero.
	overtakenAt time.Time
	// abandonCause is set when the call has cancelled the attempt in order to send another.
	abandonCause error
	result       Result
	err          error
}

// getUnresponsiveTime returns how long the attempt has been idle and its endpoint has replied to no request.
func (a *attempt[Result]) getUnresponsiveTime() time.Duration {
	return min(time.Since(a.activeAt.load()), time.Since(a.endpoint.repliedAt.load()))
}

func (c *call[Result]) startAttempt(ctx context.Context) {
	index := c.store.pickEndpoint(c.endpoints, c.attemptCounts)
	c.attemptCounts[index]++
	e := c.endpoints[index]
	ctx, cancel := context.WithCancel(ctx)
	a := &attempt[Result]{endpoint: e, startedAt: time.Now(), cancel: cancel}
	a.activeAt.advance(a.startedAt)
	recordActivity := func() {
		now := time.Now()
		a.longestIdleTime.Store(max(a.longestIdleTime.Load(), int64(now.Sub(a.activeAt.load()))))
		a.activeAt.advance(now)
	}
	c.running = append(c.running, a)
	e.inFlightCount.Add(1)
	c.store.attempts.WithLabelValues(c.operation).Inc()
	sender := &client{store: c.store, address: e.address, recordActivity: recordActivity}
	if !store.IsProbe(ctx) {
		sender.reportEvent = func(event store.Event) { store.ReportEvent(ctx, event) }
	}
	go func() {
		defer cancel()
		a.result, a.err = c.send(ctx, sender)
		e.inFlightCount.Add(-1)
		c.store.recordOutcome(e, a.startedAt, a.err)
		c.finished <- a
	}()
}

// getCheckDelay returns the time until the next call of checkProgress.
func (c *call[Result]) getCheckDelay() time.Duration {
	if c.latency == nil || len(c.running) == 0 || time.Since(c.running[0].startedAt) > checkInterval {
		return checkInterval
	}
	return c.latency.GetDelay(minHedgeDelay, checkInterval)
}

// checkProgress replaces or hedges the latest attempt, if there is a reason to.
func (c *call[Result]) checkProgress(ctx context.Context) {
	latest := c.running[len(c.running)-1]
	cause := c.diagnoseAttempt(latest)
	switch {
	case cause != nil && c.isExclusive:
		latest.abandon(cause) // How the attempt ends decides whether another may start.
	case cause != nil && len(c.running) == maxConcurrentAttempts:
		c.running[0].abandon(cause)
	case cause != nil || (c.isLate(latest) && c.store.limiter.TrySpendExtraRequest()):
		c.store.hedges.Inc()
		c.startAttempt(ctx)
	}
}

func (a *attempt[Result]) abandon(cause error) {
	a.abandonCause = cause
	a.cancel()
}

// diagnoseAttempt returns errUnresponsive or errStuck if a should be abandoned, and starts the probes that detect this.
func (c *call[Result]) diagnoseAttempt(a *attempt[Result]) error {
	s := c.store
	if c.isStuck(a) {
		if c.size > 0 && c.latency == nil {
			// The store may only be slow to write, and would then lose every repetition after the same time.
			s.responseDelay.record(max(s.responseDelay.get(), busyStuckTimeout/stuckLatencyFactor))
		}
		s.markUnhealthy(a.endpoint, errStuck)
		return errStuck
	}
	unresponsiveTime := a.getUnresponsiveTime()
	if len(c.endpoints) == 1 || unresponsiveTime < idleResponseTimeout/2 {
		return nil
	}
	timeout := s.getResponseTimeout() + responseTimeoutPerMebibyte*time.Duration(c.size>>20)
	if unresponsiveTime >= timeout/2 {
		s.startLivenessProbe(a.endpoint)
	}
	if unresponsiveTime >= timeout && s.hasLiveAlternative(a.endpoint, timeout/2) {
		s.markUnhealthy(a.endpoint, errUnresponsive)
		return errUnresponsive
	}
	return nil
}

// isStuck reports whether a is stuck. It starts a probe if no other request shows that the store serves.
func (c *call[Result]) isStuck(a *attempt[Result]) bool {
	const minIdleTime = stuckTimeout - reorderTimeout
	s := c.store
	activeAt := a.activeAt.load()
	idleTime := time.Since(activeAt)
	switch {
	case idleTime >= maxIdleTime:
		return true
	case idleTime < minIdleTime || idleTime < s.getStuckTimeout()-reorderTimeout:
		a.overtakenAt = time.Time{}
	case !a.overtakenAt.IsZero():
		return time.Since(a.overtakenAt) >= reorderTimeout
	case s.promptlyServedAt.load().Sub(activeAt) >= minIdleTime:
		a.overtakenAt = time.Now()
	default:
		// The endpoints take turns, from a's own on. Probing all at once would add to an overload.
		turn := slices.Index(s.endpoints, a.endpoint) + int((idleTime-minIdleTime)/busyProbeInterval)
		s.startServiceProbe(s.endpoints[turn%len(s.endpoints)], stuckProbeInterval)
	}
	return false
}

// getStuckTimeout is longer than stuckTimeout when there are signs that the store is only slow.
func (s *Store) getStuckTimeout() time.Duration {
	timeout := min(stuckLatencyFactor*s.responseDelay.get(), maxIdleTime)
	if s.limiter.IsUnderPressure() {
		return max(timeout, busyStuckTimeout)
	}
	return max(timeout, stuckTimeout)
}

func (s *Store) getResponseTimeout() time.Duration {
	if s.limiter.IsUnderPressure() {
		return busyResponseTimeout
	}
	return idleResponseTimeout
}

// hasLiveAlternative reports whether an endpoint other than excluded has replied within maxAge. If not, it probes them.
func (s *Store) hasLiveAlternative(excluded *endpoint, maxAge time.Duration) bool {
	for _, e := range s.endpoints {
		if e != excluded && time.Since(e.repliedAt.load()) < maxAge {
			return true
		}
	}
	for _, e := range s.endpoints {
		s.startLivenessProbe(e)
	}
	return false
}

// isLate reports whether a GET has received nothing for longer than such a GET usually takes.
func (c *call[Result]) isLate(a *attempt[Result]) bool {
	return c.latency != nil && len(c.running) == 1 &&
		time.Since(a.activeAt.load()) >= c.latency.GetDelay(minHedgeDelay, stuckTimeout)
}
