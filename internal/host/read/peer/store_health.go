package peer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

const (
	// A host's store is stalled once its reads have waited for storeStallTimeout, and the store has served it nothing.
	storeStallTimeout = 2 * time.Second
	// A host probes the store only while a read is delayed, at most once in probeInterval. A result is valid for
	// probeValidity.
	probeInterval = 5 * time.Second
	probeValidity = 2 * probeInterval
)

// storeHealth is what a host knows of its own access to the store. It is safe for concurrent use.
//
// A peer cannot tell whether the store is down or only it is cut off. So it reports only that it is stalled, and the
// host that waits for it compares that with a probe of its own.
type storeHealth struct {
	node   *Node
	probes sync.WaitGroup
	// waitingSince is when a request last succeeded, or the first one began. It is nil while none is in flight.
	waitingSince atomic.Pointer[time.Time]

	mutex        sync.Mutex
	requestCount int
	// stallTimer runs while a request is in flight. It is nil before the first.
	stallTimer *time.Timer
	// running is nil unless a probe is in flight, and last until one has ended.
	running, last *storeProbe
}

// storeProbe is one call of Config.ProbeStore. Its fields are final once done is closed.
type storeProbe struct {
	startedAt, endedAt time.Time
	// timeout is how long the probe may run before the store counts as unreachable. It is final from the start.
	timeout time.Duration
	done    chan struct{}
	err     error
}

func (p *storeProbe) getLatency() time.Duration { return p.endedAt.Sub(p.startedAt) }

// Fetch is that of Config.Store.
func (h *storeHealth) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	h.beginRequest()
	data, err := h.node.config.Store.Fetch(ctx, extent)
	h.endRequest(err)
	return data, err
}

// Refetch is that of Config.Store.
func (h *storeHealth) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return h.node.config.Store.Refetch(ctx, extent)
}

func (h *storeHealth) beginRequest() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requestCount++
	if h.requestCount > 1 {
		return
	}
	h.waitingSince.Store(new(time.Now()))
	if h.stallTimer == nil {
		h.stallTimer = time.AfterFunc(storeStallTimeout, h.probeIfStalled)
	} else {
		h.stallTimer.Reset(storeStallTimeout)
	}
}

// probeIfStalled lets the host's limiter tell hung requests from an outage.
func (h *storeHealth) probeIfStalled() {
	if h.isStalled() {
		h.refreshProbe()
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.requestCount > 0 {
		h.stallTimer.Reset(maxPollInterval)
	}
}

func (h *storeHealth) endRequest(err error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.requestCount--
	if h.requestCount == 0 {
		h.waitingSince.Store(nil)
		h.stallTimer.Stop()
	} else if err == nil {
		h.waitingSince.Store(new(time.Now()))
	}
}

// isStalled reports whether this host's requests have made no progress for storeStallTimeout.
func (h *storeHealth) isStalled() bool {
	since := h.waitingSince.Load()
	return since != nil && min(time.Since(*since), h.node.config.GetStoreIdleTime()) >= storeStallTimeout
}

// refreshProbe starts a probe if one is due. It returns the running one and the last valid one; either may be nil.
func (h *storeHealth) refreshProbe() (running, last *storeProbe) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.running == nil && h.node.ctx.Err() == nil && (h.last == nil || time.Since(h.last.endedAt) >= probeInterval) {
		probe := &storeProbe{startedAt: time.Now(), timeout: failoverTimeout, done: make(chan struct{})}
		if h.last != nil && h.last.err == nil { // A slow probe's result expires before its successor ends.
			probe.timeout = max(probe.timeout, 2*h.last.getLatency())
		}
		h.running = probe
		h.probes.Go(func() { h.runProbe(probe) })
	}
	if h.last == nil || time.Since(h.last.endedAt) >= probeValidity {
		return h.running, nil
	}
	return h.running, h.last
}

func (h *storeHealth) runProbe(probe *storeProbe) {
	h.beginRequest()
	err := h.node.config.ProbeStore(h.node.ctx)
	h.endRequest(err)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	probe.err = err
	probe.endedAt = time.Now()
	close(probe.done)
	h.running = nil
	h.last = probe
}

// repliesWithin reports whether a recent probe has succeeded in at most maxLatency. It never blocks.
func (h *storeHealth) repliesWithin(maxLatency time.Duration) bool {
	_, last := h.refreshProbe()
	return last != nil && last.err == nil && last.getLatency() <= maxLatency && !h.isStalled()
}

// checkReachable reports whether the store replies to this host. It waits for a probe until that has run for
// failoverTimeout, or twice as long as the last one. In an outage the probe is older than that, so it adds no delay.
// A probe can share a full link with other requests, so its timeout starts again whenever the store serves one.
func (h *storeHealth) checkReachable(ctx context.Context) bool {
	running, last := h.refreshProbe()
	if running == nil || (last != nil && last.err != nil) {
		return last != nil && last.err == nil
	}
	for ctx.Err() == nil {
		remaining := running.timeout - min(time.Since(running.startedAt), h.node.config.GetStoreIdleTime())
		if remaining <= 0 {
			break
		}
		select {
		case <-running.done:
			return running.err == nil
		case <-time.After(remaining):
		case <-ctx.Done():
		}
	}
	return isClosed(running.done) && running.err == nil
}

// close needs the Node's context to have ended.
func (h *storeHealth) close() {
	h.mutex.Lock()
	defer h.probes.Wait()
	defer h.mutex.Unlock() // No probe starts after this.
}
