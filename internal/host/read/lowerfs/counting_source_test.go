package lowerfs

import (
	"context"
	"flag"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

var roundTripTime = flag.Duration("round-trip", 0, "the time in which a benchmark fetches any block")

// countingSource models an empty block cache, and counts what a host would fetch.
type countingSource struct {
	*snapshottest.Packs
	mutex sync.Mutex
	// arrivalTimes has a block's index as the Offset of its key.
	arrivalTimes map[pack.Extent]time.Time
	// missCount counts the reads of a block that nothing had prefetched.
	missCount atomic.Int64
	// waitTime is the time.Duration for which FUSE requests have waited for blocks.
	waitTime atomic.Int64
	// readBytes is the stored size of the frames that were read, and repeatedBytes the part that had been read before.
	readBytes, repeatedBytes atomic.Int64
	readFrames               sync.Map
}

func newCountingSource(packs *snapshottest.Packs) *countingSource {
	return &countingSource{Packs: packs, arrivalTimes: map[pack.Extent]time.Time{}}
}

func (s *countingSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	arrivalTime, hasNewBlock := s.requestBlocks(extent)
	if hasNewBlock {
		s.missCount.Add(1)
	}
	if delay := time.Until(arrivalTime); delay > 0 {
		if _, isRequest := ctx.(*request); isRequest {
			s.waitTime.Add(int64(delay))
		}
		time.Sleep(delay)
	}
	s.readBytes.Add(int64(extent.Length))
	if _, wasRead := s.readFrames.LoadOrStore(extent, true); wasRead {
		s.repeatedBytes.Add(int64(extent.Length))
	}
	return s.Packs.Read(ctx, extent)
}

func (s *countingSource) Prefetch(extents ...pack.Extent) {
	for _, extent := range extents {
		s.requestBlocks(extent)
	}
}

// requestBlocks returns when the last block of extent arrives.
func (s *countingSource) requestBlocks(extent pack.Extent) (latest time.Time, hasNewBlock bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := extent.Offset / cache.BlockSize; index*cache.BlockSize < extent.End(); index++ {
		block := pack.Extent{Pack: extent.Pack, Offset: index}
		arrivalTime, isRequested := s.arrivalTimes[block]
		if !isRequested {
			hasNewBlock = true
			arrivalTime = time.Now().Add(*roundTripTime)
			s.arrivalTimes[block] = arrivalTime
		}
		if arrivalTime.After(latest) {
			latest = arrivalTime
		}
	}
	return latest, hasNewBlock
}

func (s *countingSource) countBlocks() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return len(s.arrivalTimes)
}

// countRoundTrips returns the waits of requests, in round trips.
func (s *countingSource) countRoundTrips() float64 {
	return float64(s.waitTime.Load()) / float64(max(*roundTripTime, 1))
}
