package s3

import (
	"log/slog"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// corruptionAvoidanceTime is how long an endpoint is avoided after a corrupt reply. No probe can show that it is sound.
const corruptionAvoidanceTime = 10 * time.Minute

// endpoint is one URL of the store and its health. It implements store.Endpoint, and is safe for concurrent use.
type endpoint struct {
	// name is the URL that was configured.
	name           string
	address        bucketAddress
	healthGauge    prometheus.Gauge
	corruptReplies prometheus.Counter
	logger         *slog.Logger

	inFlightCount atomic.Int64
	// repliedAt is the time of the last HTTP response of any kind.
	repliedAt atomicTime
	isAvoided atomic.Bool
	// corruptedAt is the time of the last corrupt reply, or nil once corruptionAvoidanceTime has passed.
	corruptedAt atomic.Pointer[time.Time]

	livenessProbe, serviceProbe probe
}

func (e *endpoint) GetName() string { return e.name }

func (e *endpoint) IsDown() bool { return e.isAvoided.Load() }

func (e *endpoint) ReportCorruption() {
	e.corruptReplies.Inc()
	if e.corruptedAt.Swap(new(time.Now())) == nil {
		e.updateHealthGauge()
		e.logger.Error("avoiding an S3 endpoint that returned wrong bytes of an intact object", "endpoint", e.name)
	}
}

// hasRecentCorruption also ends the avoidance that ReportCorruption began.
func (e *endpoint) hasRecentCorruption() bool {
	corruptedAt := e.corruptedAt.Load()
	if corruptedAt == nil {
		return false
	}
	if time.Since(*corruptedAt) < corruptionAvoidanceTime {
		return true
	}
	e.corruptedAt.CompareAndSwap(corruptedAt, nil)
	e.updateHealthGauge()
	return false
}

func (e *endpoint) updateHealthGauge() {
	if e.isAvoided.Load() || e.corruptedAt.Load() != nil {
		e.healthGauge.Set(0)
	} else {
		e.healthGauge.Set(1)
	}
}

// atomicTime is a time that only moves forward. Its zero value is the zero time.
type atomicTime struct{ value atomic.Pointer[time.Time] }

func (t *atomicTime) load() time.Time {
	if value := t.value.Load(); value != nil {
		return *value
	}
	return time.Time{}
}

func (t *atomicTime) advance(value time.Time) {
	for {
		previous := t.value.Load()
		if (previous != nil && previous.After(value)) || t.value.CompareAndSwap(previous, &value) {
			return
		}
	}
}

// pickEndpoint returns the endpoint that a call has tried least, among the healthy ones that it has not tried if there
// are any. Ties go to the one with the fewest requests in flight, so a stalled endpoint soon gets no more.
// One that has corrupted a reply ranks between the healthy ones and those that are down.
func (s *Store) pickEndpoint(candidates []*endpoint, attemptCounts []int) (bestIndex int) {
	const corruptionWeight, attemptWeight, avoidedWeight = 1 << 32, 2 << 32, 3 << 32
	bestScore := int64(-1)
	first := rand.IntN(len(candidates))
	for step := range candidates {
		index := (first + step) % len(candidates)
		e := candidates[index]
		score := int64(attemptCounts[index])*attemptWeight + e.inFlightCount.Load()
		if e.isAvoided.Load() && len(s.endpoints) > 1 {
			score += avoidedWeight
			s.startServiceProbe(e, recoveryProbeInterval)
		}
		if e.hasRecentCorruption() {
			score += corruptionWeight
		}
		if bestScore < 0 || score < bestScore {
			bestIndex = index
			bestScore = score
		}
	}
	return bestIndex
}

func (s *Store) markHealthy(e *endpoint) {
	if e.isAvoided.CompareAndSwap(true, false) {
		e.updateHealthGauge()
		s.logger.Info("S3 endpoint is in use again", "endpoint", e.name)
	}
}

func (s *Store) markUnhealthy(e *endpoint, cause error) {
	if e.isAvoided.CompareAndSwap(false, true) {
		e.updateHealthGauge()
		s.logger.Warn("avoiding S3 endpoint", "endpoint", e.name, "error", cause)
	}
}
