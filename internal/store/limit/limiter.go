// Package limit keeps a fleet from overloading its object store, by making requests wait on the hosts.
//
// Each process has one Limiter, whose window follows the store's latency and throttling. Hosts exchange no messages
// about it: the store's queue is the signal that they share, and the number of hosts sets the window of an idle one.
package limit

import (
	"cmp"
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	defaultMaxQueueLength = 16384

	// The store is under pressure for pressureHoldTime after a throttled request, or a wait of pressureDelay.
	pressureDelay    = 100 * time.Millisecond
	pressureHoldTime = 2 * time.Second

	// Each request that meets its target latency adds extraRequestRatio hedges or immediate retries to the budget.
	extraRequestRatio = 0.1
	maxExtraRequests  = 10
)

// UnknownHostCount is the Config.HostCount of a server, and of a host that has no list of peers yet.
const UnknownHostCount = 32

// Config configures a Limiter. The zero value is valid.
type Config struct {
	// HostCount is the number of hosts that share the store, until SetHostCount changes it. Zero means 1.
	HostCount int
	// MaxQueueLength bounds the waiting requests of each class. Zero means 16,384.
	MaxQueueLength int
	Registerer     prometheus.Registerer
}

// Limiter admits the store requests of one process. It is safe for concurrent use, and needs no closing.
//
// A request is queued, then in flight with all of its attempts, then finished. So a request that backs off keeps its
// part of the window. mutex guards all state but the atomic fields, and no other lock is taken under it.
type Limiter struct {
	maxQueueLength int
	metrics        metrics

	progressCount atomic.Uint64
	progressAt    atomic.Pointer[time.Time]
	// probedAt is when the store last replied to a probe.
	probedAt atomic.Pointer[time.Time]

	mutex         sync.Mutex
	window        window
	baseLatencies map[requestKind]*baseLatency
	queue         queue
	// inFlight sums the requests of counted, which are those in flight that a probe has not overtaken.
	inFlight [store.ClassCount]load
	counted  map[*request]struct{}
	// sentAt is when the last request was admitted.
	sentAt time.Time
	// limitedAt is the last time at which a request waited, or up to which the window has decayed.
	limitedAt time.Time
	// pauseTimer is not nil during a pause, in which nothing is sent.
	pauseTimer *time.Timer
	pressureAt time.Time
	// servedAt is when the last request of each operation succeeded.
	servedAt      map[store.Operation]time.Time
	extraRequests float64
}

// load is a set of requests in flight.
type load struct {
	count int
	cost  float64
}

// New returns a Limiter with an idle window.
func New(config Config) *Limiter {
	l := &Limiter{
		maxQueueLength: cmp.Or(config.MaxQueueLength, defaultMaxQueueLength),
		window:         window{hostCount: max(config.HostCount, 1)},
		baseLatencies:  map[requestKind]*baseLatency{},
		counted:        map[*request]struct{}{},
		limitedAt:      time.Now(),
		servedAt:       map[store.Operation]time.Time{},
	}
	l.window.size = l.window.getIdleSize()
	l.progressAt.Store(&time.Time{})
	l.probedAt.Store(&time.Time{})
	l.metrics = newMetrics(config.Registerer, l)
	return l
}

// SetHostCount sets the number of hosts that share the store.
func (l *Limiter) SetHostCount(hostCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.window.setHostCount(hostCount)
	l.dispatch(time.Now())
}

// IsUnderPressure implements store.Pressure.
func (l *Limiter) IsUnderPressure() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.isUnderPressure(time.Now())
}

func (l *Limiter) isUnderPressure(now time.Time) bool {
	for index := range l.queue.classes {
		if class := &l.queue.classes[index]; class.length > 0 {
			l.recordWait(class.getHead(), now)
		}
	}
	return now.Sub(l.pressureAt) < pressureHoldTime
}

// recordWait ignores large uploads and collection, which fill any window that they get.
func (l *Limiter) recordWait(r *request, now time.Time) {
	if r.class != store.ClassLargeUpload && r.class != store.ClassCollection && now.Sub(r.createdAt) >= pressureDelay {
		l.pressureAt = now
	}
}

// RecordProgress notes that the store has taken or delivered data, which keeps all waiting requests from timing out.
func (l *Limiter) RecordProgress() {
	l.progressCount.Add(1)
	l.progressAt.Store(new(time.Now()))
}

// GetProgressCount returns a number that grows while the store serves this process.
func (l *Limiter) GetProgressCount() uint64 { return l.progressCount.Load() }

// GetIdleTime returns the time since the last RecordProgress.
func (l *Limiter) GetIdleTime() time.Duration { return time.Since(*l.progressAt.Load()) }

// RecordThrottle notes that the store has asked for fewer requests.
func (l *Limiter) RecordThrottle() {
	l.metrics.throttles.Inc()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.pressureAt = now
	l.window.recordThrottle(l.getInFlightCost(), now)
}

// TrySpendExtraRequest reports whether a request in flight may be hedged, or retried without a delay, and charges the
// budget for that. The budget is empty while the store is under pressure, and after a latency above the target.
func (l *Limiter) TrySpendExtraRequest() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.extraRequests < 1 || l.isUnderPressure(time.Now()) {
		return false
	}
	l.extraRequests--
	return true
}

// acquire waits until r may be sent. Unless it fails, the caller must call release.
func (l *Limiter) acquire(ctx context.Context, r *request) error {
	if err := l.enqueue(r); err != nil {
		return err
	}
	store.ReportEvent(ctx, store.EventQueued)
	for promoted := store.GetPromotion(ctx); ; {
		select {
		case <-r.admitted:
			return nil
		case <-promoted:
			promoted = nil
			l.promote(r)
		case <-ctx.Done():
			if l.cancel(r) {
				return errcode.Unavailable.Errorf("wait in the %s queue of the object store: %w", r.class, ctx.Err())
			}
			return nil
		}
	}
}

func (l *Limiter) enqueue(r *request) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if length := l.queue.classes[r.class].length; length >= l.maxQueueLength {
		l.metrics.rejections.WithLabelValues(r.class.String()).Inc()
		return errcode.Unavailable.Errorf(
			"the object store is overloaded: %d requests wait in the %s queue; retry later", length, r.class)
	}
	r.createdAt = time.Now()
	r.admitted = make(chan struct{})
	l.decayWindow(r.createdAt)
	l.queue.push(r)
	l.dispatch(r.createdAt)
	return nil
}

func (l *Limiter) promote(r *request) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.element != nil {
		l.queue.remove(r)
		r.class = store.ClassDemandRead
		l.queue.push(r)
		l.dispatch(time.Now())
	}
}

// cancel reports whether r was still queued.
func (l *Limiter) cancel(r *request) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if r.element == nil {
		return false
	}
	l.limitedAt = time.Now()
	l.queue.remove(r)
	if l.queue.length == 0 && l.pauseTimer != nil && l.pauseTimer.Stop() {
		l.pauseTimer = nil
	}
	return true
}

// release ends r, which transferred as much as a request of cost does. A missing object is no failure.
func (l *Limiter) release(r *request, cost float64, hasFailed bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.decayWindow(now)
	s := sample{
		latency: now.Sub(r.sentAt), cost: cost, isLimited: l.queue.length > 0, hasFailed: hasFailed,
		weight: r.cost / max(r.costAtSend, l.getInFlightCost()),
	}
	l.recordSample(r, &s, now)
	if !hasFailed {
		l.servedAt[r.operation] = now
	}
	l.removeFromWindow(r)
	// Only a backlog is paced, and not its last request, so the store does not run idle as an overload ends.
	if pause := l.window.getPause(s); pause > 0 && l.queue.length > 1 && l.pauseTimer == nil {
		l.pauseTimer = time.AfterFunc(scale(pause, 0.5+rand.Float64()), l.endPause)
	}
	l.dispatch(now)
}

// removeFromWindow does nothing if r has been removed already.
func (l *Limiter) removeFromWindow(r *request) {
	if _, isCounted := l.counted[r]; !isCounted {
		return
	}
	delete(l.counted, r)
	inFlight := &l.inFlight[r.class]
	inFlight.count--
	inFlight.cost -= r.cost
	if inFlight.count == 0 {
		inFlight.cost = 0 // This drops the accumulated rounding error.
	}
}

// recordSample sets s.target, and adapts the window and the budget to s.
func (l *Limiter) recordSample(r *request, s *sample, now time.Time) {
	kind := newRequestKind(r.operation, s.cost)
	base := l.baseLatencies[kind]
	if base == nil {
		base = &baseLatency{}
		l.baseLatencies[kind] = base
	}
	if s.hasFailed {
		base = new(*base) // The estimate keeps nothing of a failure.
	}
	estimate := base.recordLatency(s.latency, s.cost, s.weight)
	s.target = l.window.getTarget(estimate, s.cost, classPolicies[r.class].delayShare)
	switch {
	case s.latency > s.target:
		l.extraRequests = 0
		l.window.recordSample(*s, now)
	case !s.hasFailed:
		l.extraRequests = min(l.extraRequests+extraRequestRatio, l.window.getIdleSize(), maxExtraRequests)
		l.window.recordSample(*s, now)
	}
}

func (l *Limiter) endPause() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.pauseTimer = nil
	l.dispatch(time.Now())
}

// decayWindow accounts for the time since its last call. Call it before the queue changes.
func (l *Limiter) decayWindow(now time.Time) {
	if l.queue.length == 0 {
		l.window.decay(now.Sub(l.limitedAt))
	}
	l.limitedAt = now
}

// dispatch admits the requests that fit into the window.
func (l *Limiter) dispatch(now time.Time) {
	l.decayWindow(now)
	for l.pauseTimer == nil {
		r := l.queue.pop(func(class store.Class) bool { return l.canSend(class, now) })
		if r == nil {
			return
		}
		l.admit(r, now)
	}
}

// admit lets r, which has left the queue, be sent.
func (l *Limiter) admit(r *request, now time.Time) {
	l.counted[r] = struct{}{}
	l.inFlight[r.class].count++
	l.inFlight[r.class].cost += r.cost
	l.sentAt = now
	r.sentAt = now
	r.wasQueueServed = l.servedAt[r.operation].After(r.createdAt)
	r.costAtSend = l.getInFlightCost()
	l.recordWait(r, now)
	l.metrics.waitTimes[r.class].Observe(now.Sub(r.createdAt).Seconds())
	close(r.admitted)
}

// canSend reports whether the window has room for a request of class. The last request may overshoot the window.
// Less urgent requests count for at most half of a window of 1 or more, so a long transfer blocks no urgent request.
func (l *Limiter) canSend(class store.Class, now time.Time) bool {
	// In a large fleet an idle window is 1. A second urgent request need not wait for a first that is not late yet.
	if class <= store.ClassSmallUpload && l.window.size >= 1 && l.getInFlightCost() < 2 &&
		now.Sub(l.sentAt) < pressureDelay && now.Sub(l.pressureAt) >= pressureHoldTime {
		return true
	}
	var cost, lessUrgentCost float64
	for index, inFlight := range l.inFlight {
		if store.Class(index) <= class || l.window.size < 1 {
			cost += inFlight.cost
		} else {
			lessUrgentCost += inFlight.cost
		}
	}
	return cost+min(lessUrgentCost, l.window.size/2) < l.window.size
}

func (l *Limiter) getInFlightCost() float64 {
	var cost float64
	for _, inFlight := range l.inFlight {
		cost += inFlight.cost
	}
	return cost
}
