package s3

import (
	"context"
	"errors"
	"math/bits"
	"time"

	"github.com/nuvola-labs/tine/internal/hedge"
)

const (
	// At most one GET in ten is hedged, so that hedging cannot overload a store that is slow for everyone.
	hedgeRatio    = 0.1
	hedgeBurst    = 10
	minHedgeDelay = 10 * time.Millisecond
	// An endpoint that has answered nothing for silenceTimeout, not even a probe, is left whatever the budget.
	silenceTimeout = 500 * time.Millisecond
	// A PUT is left only after this fraction of its timeout, if that is longer: 1.3 s for 8 MiB.
	// Its work is lost, and large bodies delay the probes that share their link.
	putSilenceDivisor = 20
	// maxConcurrentAttempts lets a call outlast two stalled endpoints.
	maxConcurrentAttempts = 3
)

var errSilent = errors.New("the endpoint stopped answering")

// latencyBySize has one estimate for each factor of 4 in size, from 64 KiB up.
type latencyBySize [6]hedge.Estimator

func (l *latencyBySize) getEstimator(size int64) *hedge.Estimator {
	return &l[min((bits.Len64(uint64(size)>>16)+1)/2, len(l)-1)]
}

type attempt[Result any] struct {
	endpoint  *endpoint
	startedAt time.Time
	cancel    context.CancelFunc
	// isAbandoned is set when the call has cancelled the attempt in order to send another.
	isAbandoned bool
	result      Result
	err         error
}

// getSilence returns how long the endpoint has answered nobody during the attempt.
func (a *attempt[Result]) getSilence() time.Duration {
	if answeredAt := a.endpoint.answeredAt.Load(); answeredAt != nil && answeredAt.After(a.startedAt) {
		return time.Since(*answeredAt)
	}
	return time.Since(a.startedAt)
}

func (c *call[Result]) startAttempt(ctx context.Context) {
	index := c.store.pickEndpoint(c.attemptCounts)
	c.attemptCounts[index]++
	e := c.store.endpoints[index]
	ctx, cancel := context.WithCancel(ctx)
	a := &attempt[Result]{endpoint: e, startedAt: time.Now(), cancel: cancel}
	c.running = append(c.running, a)
	e.inFlightCount.Add(1)
	go func() {
		defer cancel()
		a.result, a.err = c.send(ctx, e.client)
		e.inFlightCount.Add(-1)
		e.recordOutcome(a.err)
		c.finished <- a
	}()
}

// getCheckDelay returns the time until the next call of checkProgress.
func (c *call[Result]) getCheckDelay() time.Duration {
	if c.latency == nil {
		return probeInterval
	}
	return min(c.latency.GetDelay(minHedgeDelay, c.timeout), probeInterval)
}

// checkProgress sends another attempt if the latest is late or its endpoint has stopped.
// A probe tells a stopped endpoint from one that is busy with a long request.
func (c *call[Result]) checkProgress(ctx context.Context) {
	s, latest := c.store, c.running[len(c.running)-1]
	if len(c.running) >= maxConcurrentAttempts || latest.isAbandoned {
		return
	}
	silence, age := latest.getSilence(), time.Since(latest.startedAt)
	if len(s.endpoints) > 1 && silence >= probeInterval {
		s.startProbe(latest.endpoint)
	}
	if len(s.endpoints) > 1 && silence >= silenceTimeout {
		s.markUnhealthy(latest.endpoint, errSilent)
	}
	isStuck := silence >= c.getSilenceTimeout() && c.hasHealthyAlternative(latest.endpoint)
	if len(s.endpoints) == 1 || !c.isExclusive { // One name may stand for many servers, and a new connection reach another.
		isStuck = isStuck || age >= c.timeout/2
	}
	switch {
	case isStuck && c.isExclusive:
		latest.isAbandoned = true
		latest.cancel() // How the attempt ends decides whether another may start.
	case isStuck || (c.isLate(age) && s.hedgeBudget.Withdraw()):
		s.hedges.Inc()
		c.startAttempt(ctx)
	}
}

func (c *call[Result]) getSilenceTimeout() time.Duration {
	if c.isExclusive {
		return max(silenceTimeout, c.timeout/putSilenceDivisor)
	}
	return silenceTimeout
}

// hasHealthyAlternative reports whether an endpoint other than silent is healthy. It probes those that are not,
// so that a call that waits on silent notices their recovery.
func (c *call[Result]) hasHealthyAlternative(silent *endpoint) (exists bool) {
	for _, e := range c.store.endpoints {
		if e.isAvoided.Load() {
			c.store.startProbe(e)
		} else if e != silent {
			exists = true
		}
	}
	return exists
}

func (c *call[Result]) isLate(age time.Duration) bool {
	isOverloaded := c.lastFailure != nil && isThrottled(c.lastFailure.err)
	return c.latency != nil && len(c.running) == 1 && !isOverloaded && age >= c.latency.GetDelay(minHedgeDelay, c.timeout)
}
