package peer

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// A host is busy for these times after it has started a job, a fetch for a reader, the write-through of a pack, and
	// the load of one. The first spans the gaps between one host's jobs in a storm, in which its peers are busy too.
	mountHoldTime  = 15 * time.Second
	fetchHoldTime  = time.Second
	uploadHoldTime = time.Second
	loadHoldTime   = 150 * time.Millisecond
	// It is also busy for serveHoldTime after it has served busyBytesPerSecond to the readers of other hosts.
	busyBytesPerSecond = 256 << 10
	serveHoldTime      = 3 * time.Second
	// An owner that serves loadedBytesPerSecond passes popular stripes to the cells. Below that, the extra requests
	// cost the fleet more than they save the owner.
	loadedBytesPerSecond = 8 << 20

	// backgroundBytesPerSecond is what an owner sends if every host calls PaceBackgroundFetch: a seventh of 1 Gbit/s.
	backgroundBytesPerSecond = 16 << 20
	// A background transfer is followed by a pause of at least queueingFactor times the excess of the hedge delay over
	// its minimum, so a host whose link or processor is saturated makes few.
	queueingFactor = 8
	// On a machine without idle processors, PaceBackgroundFetch sleeps busyPauseFactor times as long.
	busyPauseFactor = 8
)

// activity tracks the work that following must not delay. The zero value is ready, and safe for concurrent use.
type activity struct {
	servedRate rateMeter
	mutex      sync.Mutex
	// The host has been busy without a pause from busySince to busyUntil.
	busySince, busyUntil time.Time
}

func (a *activity) recordWork(holdTime time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	now := time.Now()
	if now.After(a.busyUntil) {
		a.busySince = now
	}
	if until := now.Add(holdTime); until.After(a.busyUntil) {
		a.busyUntil = until
	}
}

func (a *activity) recordServedBytes(byteCount uint32) {
	if a.servedRate.addBytes(byteCount) > busyBytesPerSecond {
		a.recordWork(serveHoldTime)
	}
}

func (a *activity) isLoadedOwner() bool { return a.servedRate.addBytes(0) > loadedBytesPerSecond }

// getBusyTime returns how long the host has been busy without a pause, and whether it is.
func (a *activity) getBusyTime() (_ time.Duration, isBusy bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return time.Since(a.busySince), time.Now().Before(a.busyUntil)
}

// rateMeter estimates bytes per second over about the last second. It is safe for concurrent use.
type rateMeter struct {
	mutex     sync.Mutex
	rate      float64
	updatedAt time.Time
}

// addBytes returns the new estimate.
func (m *rateMeter) addBytes(byteCount uint32) float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	now := time.Now()
	m.rate = m.rate*math.Exp(-now.Sub(m.updatedAt).Seconds()) + float64(byteCount)
	m.updatedAt = now
	return m.rate
}

// pauseBackgroundTransfer sleeps for duration, or for longer while this host's requests queue.
func (n *Node) pauseBackgroundTransfer(ctx context.Context, duration time.Duration) {
	tick.Sleep(ctx, max(duration, queueingFactor*(n.getHedgeDelay()-minHedgeDelay)))
}

// PaceBackgroundFetch sleeps for as long as byteCount bytes take at this host's share of the owners' idle bandwidth.
func (n *Node) PaceBackgroundFetch(ctx context.Context, byteCount int) {
	members := n.membership.Load()
	duration := time.Duration(byteCount) * time.Second / backgroundBytesPerSecond
	duration = duration * time.Duration(max(members.hostCount, 1)) / time.Duration(max(len(members.owners), 1))
	if !n.config.HasIdleCPU() {
		duration *= busyPauseFactor
	}
	n.pauseBackgroundTransfer(ctx, duration)
}
