package transport

import (
	"math"
	"sync/atomic"
	"time"
)

// peakHalfLife is the time in which a recorded latency loses half of its weight.
const peakHalfLife = 2 * time.Second

// peakLatency is the maximum of exponentially decaying samples. One goroutine records, and any may read.
//
// It stores the time at which the maximum will have decayed to 1 ns, which is all that the decay depends on.
type peakLatency struct{ expiresAt atomic.Int64 }

// record and get take times from Link.getTime.
func (p *peakLatency) record(now int64, latency time.Duration) {
	expiresAt := now + int64(math.Log2(float64(max(latency, 1)))*float64(peakHalfLife))
	p.expiresAt.Store(max(p.expiresAt.Load(), expiresAt))
}

func (p *peakLatency) get(now int64) time.Duration {
	return time.Duration(math.Exp2(float64(p.expiresAt.Load()-now) / float64(peakHalfLife)))
}
