package s3

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	probeInterval = 100 * time.Millisecond
	probeTimeout  = time.Second
	// probeKey names no object. A "no such key" shows that the endpoint knows the credentials and reaches a quorum.
	probeKey = "health-probe"
)

type endpoint struct {
	address     string
	client      *minio.Core
	healthGauge prometheus.Gauge

	inFlightCount atomic.Int64
	answeredAt    atomic.Pointer[time.Time]
	isAvoided     atomic.Bool
	probing       sync.Mutex
	nextProbeAt   time.Time // Guarded by probing.
}

// recordOutcome notes the result of a request. An S3 error is an answer too.
func (e *endpoint) recordOutcome(err error) {
	if err == nil || getResponse(err).StatusCode != 0 {
		e.answeredAt.Store(new(time.Now()))
	}
}

// pickEndpoint returns the endpoint that a call has tried least, among the healthy ones that it has not tried if there
// are any. Ties go to the one with the fewest requests in flight, so a stalled endpoint soon gets no more.
func (s *Store) pickEndpoint(attemptCounts []int) (bestIndex int) {
	const attemptWeight, avoidedWeight = 2 << 32, 3 << 32
	bestScore, first := int64(-1), rand.IntN(len(s.endpoints))
	for step := range s.endpoints {
		index := (first + step) % len(s.endpoints)
		e := s.endpoints[index]
		score := int64(attemptCounts[index])*attemptWeight + e.inFlightCount.Load()
		if e.isAvoided.Load() {
			score += avoidedWeight
			s.startProbe(e)
		}
		if bestScore < 0 || score < bestScore {
			bestIndex, bestScore = index, score
		}
	}
	return bestIndex
}

func (s *Store) markHealthy(e *endpoint) {
	if e.isAvoided.CompareAndSwap(true, false) {
		e.healthGauge.Set(1)
		s.logger.Info("S3 endpoint is in use again", "endpoint", e.address)
	}
}

func (s *Store) markUnhealthy(e *endpoint, cause error) {
	if e.isAvoided.CompareAndSwap(false, true) {
		e.healthGauge.Set(0)
		s.logger.Warn("avoiding S3 endpoint", "endpoint", e.address, "error", cause)
	}
}

// startProbe tests an endpoint off the path of any call. Only calls start probes, one at a time for each
// endpoint, and a probe ends within probeTimeout, so an unused Store has no goroutine.
func (s *Store) startProbe(e *endpoint) {
	if !e.probing.TryLock() {
		return
	}
	if time.Now().Before(e.nextProbeAt) {
		e.probing.Unlock()
		return
	}
	go func() {
		defer e.probing.Unlock()
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		s.runProbe(ctx, e)
		e.nextProbeAt = time.Now().Add(probeInterval)
	}()
}

// runProbe asks an endpoint in use only whether it is alive, with a request that a node answers without its peers:
// while one Garage node is paused, a GET may take seconds on the others. An avoided endpoint must serve a GET.
func (s *Store) runProbe(ctx context.Context, e *endpoint) {
	if !e.isAvoided.Load() {
		_, err := e.client.BucketExists(ctx, s.bucket)
		e.recordOutcome(err)
		return
	}
	_, err := s.getRange(ctx, e.client, probeKey, 0, 1)
	e.recordOutcome(err)
	if err == nil || classifyError(err) == errcode.NotFound {
		s.markHealthy(e)
	}
}
