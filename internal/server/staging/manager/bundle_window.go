package manager

import (
	"math"
	"slices"
	"time"
)

const (
	// timelyWriteDuration leaves a margin to requestTimeout, since a window doubles before its effect shows.
	timelyWriteDuration = requestTimeout / 4
	// A slower write grows the window by this fraction of its bytes, since a store may be slow only per request.
	slowGrowthDivisor = 16
	maxWindowBytes    = math.MaxUint32
	// A write that has run for queuedWriteDuration while the log is late cuts the window to throttledWindowBytes, for
	// throttleDuration. If that halves the throughput it is undone, and not repeated within throttleRetryPause.
	queuedWriteDuration  = 2 * time.Second
	throttledWindowBytes = 1 << 20
	throttleDuration     = 10 * time.Second
	throttleRetryPause   = time.Minute
)

// writeWindow is the congestion window of the whole cluster's bundle writes. A store may accept every request and then
// queue it, so that all writes time out once they exceed what it serves in requestTimeout.
type writeWindow struct {
	limitBytes uint64
	// recentWrites has the successful writes of the last throttleDuration, and maybe older ones.
	recentWrites []finishedWrite
	throttle     throttleState
}

type finishedWrite struct {
	finishedAt time.Time
	byteCount  uint64
}

type throttleState struct {
	startedAt, endsAt, retryAt time.Time
	// These are the window's limitBytes and countRecentBytes at startedAt.
	previousLimitBytes, previousRecentBytes uint64
}

func (w *writeWindow) dropOldWrites() {
	w.recentWrites = slices.DeleteFunc(w.recentWrites, func(write finishedWrite) bool {
		return time.Since(write.finishedAt) > throttleDuration
	})
}

func (w *writeWindow) countRecentBytes() (byteCount uint64) {
	w.dropOldWrites()
	for _, write := range w.recentWrites {
		byteCount += write.byteCount
	}
	return byteCount
}

// throttleWrites empties the queue of a saturated store, which costs no throughput. A store that is slow only per
// request gets its window back.
func (w *writeWindow) throttleWrites() {
	now := time.Now()
	switch {
	case now.Before(w.throttle.retryAt):
		return
	case !now.Before(w.throttle.endsAt):
		w.throttle = throttleState{
			startedAt: now, previousLimitBytes: w.limitBytes, previousRecentBytes: w.countRecentBytes(),
		}
	case now.Sub(w.throttle.startedAt) >= throttleDuration && w.countRecentBytes() < w.throttle.previousRecentBytes/2:
		w.limitBytes = w.throttle.previousLimitBytes
		w.throttle = throttleState{retryAt: now.Add(throttleRetryPause)}
		return
	}
	w.limitBytes = min(w.limitBytes, throttledWindowBytes)
	w.throttle.endsAt = now.Add(throttleDuration)
}

// hasRoom does not count the writes of a failed server, which may be stalled for a cause of its own.
func (w *writeWindow) hasRoom(loads map[string]writerLoad) bool {
	var byteCount uint64
	for _, load := range loads {
		if !load.hasFailed {
			byteCount += load.byteCount
		}
	}
	return byteCount <= w.limitBytes
}

func (w *writeWindow) recordSuccess(byteCount uint64, duration time.Duration) {
	w.dropOldWrites()
	w.recentWrites = append(w.recentWrites, finishedWrite{finishedAt: time.Now(), byteCount: byteCount})
	if time.Now().Before(w.throttle.endsAt) && duration >= queuedWriteDuration/2 {
		return
	}
	if duration >= timelyWriteDuration {
		byteCount /= slowGrowthDivisor
	}
	w.limitBytes = min(w.limitBytes+byteCount, maxWindowBytes)
}

// recordFailure leaves room for one write after a timeout or an outage. The leader writes only if every follower has
// failed, and any other early failure says nothing about the store's throughput.
func (w *writeWindow) recordFailure(duration time.Duration, isLeader bool) {
	if duration >= timelyWriteDuration || isLeader {
		w.limitBytes = 0
		w.throttle.previousLimitBytes = 0
	}
}
