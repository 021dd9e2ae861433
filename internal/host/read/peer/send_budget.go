package peer

import (
	"sync"
	"time"
)

// A host sends packs to their owners during one in sendTimeDivisor seconds, after a burst of sendBurstTime.
const (
	sendTimeDivisor = 5
	sendBurstTime   = 2 * time.Second
)

// sendBudget bounds the time in which write-through competes with uploads for the host's link. It is a leaky bucket of
// time and not of bytes, so it needs no link speed: where the store or the build limits an import, all packs fit.
// The zero value is ready, and safe for concurrent use.
type sendBudget struct {
	mutex       sync.Mutex
	activeCount int
	level       time.Duration
	updatedAt   time.Time
}

// begin reports whether a pack may be sent, which it may if isForced is set. If so, the caller must call end.
func (b *sendBudget) begin(isForced bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.update()
	if b.level >= sendBurstTime && !isForced {
		return false
	}
	b.activeCount++
	return true
}

func (b *sendBudget) end() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.update()
	b.activeCount--
}

// update needs the mutex.
func (b *sendBudget) update() {
	now := time.Now()
	elapsed := now.Sub(b.updatedAt)
	b.updatedAt = now
	if b.activeCount > 0 {
		b.level += elapsed
	}
	b.level = min(max(b.level-elapsed/sendTimeDivisor, 0), 2*sendBurstTime)
}
