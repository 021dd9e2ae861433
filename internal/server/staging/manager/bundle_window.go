package manager

import (
	"cmp"
	"math"
	"time"
)

const (
	// timelyWriteDuration leaves a margin to requestTimeout, since a window doubles before its effect shows.
	timelyWriteDuration = requestTimeout / 4
	// maxLatencyBoundDuration replaces it for a write that shows no queue in the store.
	maxLatencyBoundDuration = requestTimeout / 2
	// A slower write grows the window by this fraction of its bytes.
	slowGrowthDivisor = 16
	maxWindowBytes    = math.MaxUint32
)

// writeWindow is the congestion window of the whole cluster's bundle writes. A store may accept every request and then
// queue it, so that all writes time out once they exceed what it serves in requestTimeout.
type writeWindow struct {
	limitBytes uint64
	// minDuration is that of the fastest write since limitBytes was last reset, or 0 before the first.
	minDuration time.Duration
}

// hasRoom does not count the writes of a failed server, which may be stalled for a cause of its own.
func (w writeWindow) hasRoom(loads map[string]writerLoad) bool {
	var byteCount uint64
	for _, load := range loads {
		if !load.hasFailed {
			byteCount += load.byteCount
		}
	}
	return byteCount <= w.limitBytes
}

func (w *writeWindow) recordSuccess(byteCount uint64, duration time.Duration) {
	w.minDuration = min(cmp.Or(w.minDuration, duration), duration)
	// In a store that is slow only per request, concurrent writes take no longer than a single one.
	isLatencyBound := duration < min(w.minDuration*3/2, maxLatencyBoundDuration)
	if duration >= timelyWriteDuration && !isLatencyBound {
		byteCount /= slowGrowthDivisor
	}
	w.limitBytes = min(w.limitBytes+byteCount, maxWindowBytes)
}

// recordFailure leaves room for one write after a timeout or an outage. The leader writes only if every follower has
// failed, and any other early failure says nothing about the store's throughput.
func (w *writeWindow) recordFailure(duration time.Duration, isLeader bool) {
	if duration >= timelyWriteDuration || isLeader {
		*w = writeWindow{}
	}
}
