// Package hedge decides when a slow request is hedged, and how many requests may be hedged.
package hedge

import (
	"sync"
	"time"
)

// Estimator predicts the latency that few requests exceed, from moving averages of the latency and its deviation,
// as TCP does for its retransmission timeout (RFC 6298). The zero value is ready, and safe for concurrent use.
type Estimator struct {
	mutex           sync.Mutex
	mean, deviation time.Duration
}

// Observe records the latency of a request that succeeded.
func (e *Estimator) Observe(latency time.Duration) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.mean == 0 {
		e.mean = latency
		e.deviation = latency / 2
		return
	}
	e.deviation += ((latency - e.mean).Abs() - e.deviation) / 16
	e.mean += (latency - e.mean) / 16
}

// GetDelay returns how long to wait before hedging, from minimum to maximum. It is maximum before any observation.
func (e *Estimator) GetDelay(minimum, maximum time.Duration) time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.mean == 0 {
		return maximum
	}
	return min(max(e.mean+max(4*e.deviation, e.mean/2), minimum), maximum)
}

// Budget limits hedges to a fraction of all requests, plus a burst. It is safe for concurrent use.
type Budget struct {
	mutex                 sync.Mutex
	ratio, burst, balance float64
}

// NewBudget returns a full budget.
func NewBudget(ratio, burst float64) *Budget {
	return &Budget{ratio: ratio, burst: burst, balance: burst}
}

// Deposit records a request.
func (b *Budget) Deposit() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.balance = min(b.balance+b.ratio, b.burst)
}

// Withdraw reports whether a hedge is allowed, and then charges for it.
func (b *Budget) Withdraw() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.balance < 1 {
		return false
	}
	b.balance--
	return true
}
