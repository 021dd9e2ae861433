package cache

import "time"

const (
	// Prefetches get a window that fills a 1 Gbit/s link at 30 ms, and a quarter of it while a read waits for a fetch.
	prefetchWindowBytes = 4 << 20
	yieldingWindowBytes = 1 << 20
	// A backlog of minBacklogBytes, as in a crawl, may extend the window by up to maxExtraWindowBytes.
	minBacklogBytes     = 4 << 20
	maxExtraWindowBytes = 12 << 20
	// latencySmoothing is the number of fetches over which the base latency is averaged.
	latencySmoothing = 8
)

// prefetchWindow bounds the bytes of running prefetches. It grows only while that adds less than half to their latency,
// so it fills a fast link without building a queue in front of the reads on a slow one.
type prefetchWindow struct {
	extraBytes int
	// baseLatency is the mean latency of the prefetches that ended while extraBytes was 0.
	baseLatency time.Duration
}

func (w *prefetchWindow) getBytes(isYielding bool) int {
	if isYielding {
		return yieldingWindowBytes + w.extraBytes
	}
	return prefetchWindowBytes + w.extraBytes
}

// recordFetch adjusts the window after a prefetch of byteCount bytes, behind which backlogBytes are queued.
func (w *prefetchWindow) recordFetch(byteCount int, latency time.Duration, backlogBytes int) {
	if w.baseLatency == 0 {
		w.baseLatency = latency
	} else if w.extraBytes == 0 {
		w.baseLatency += (latency - w.baseLatency) / latencySmoothing
	}
	switch {
	case backlogBytes == 0 || latency > w.baseLatency*3/2:
		w.extraBytes = max(w.extraBytes-byteCount, 0)
	case backlogBytes >= minBacklogBytes:
		w.extraBytes = min(w.extraBytes+byteCount, maxExtraWindowBytes)
	}
}
