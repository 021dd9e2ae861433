package peer

import (
	"hash/maphash"
	"math"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// A stripe is hot while requests for it exceed hotBytesPerSecond, after a burst. The burst is about 5 ms of a
	// 1 Gbit/s link: below that, the extra round trips through a relay cost more than the queue at the owner.
	hotBytesPerSecond = 8 << 20
	hotBurstBytes     = 512 << 10
	// A stripe is popular once it has had half as many requests as there are cells, with their count decaying over
	// popularityTime. A cell's holder then soon has it. Below minPopularBytes a redirect saves too little.
	popularityTime  = 5 * time.Second
	minPopularBytes = 32 << 10
	heatBucketCount = 1024
)

// heatTable has a bucket for each stripe. Collisions only cause a needless redirect.
type heatTable struct {
	mutex   sync.Mutex
	buckets [heatBucketCount]struct {
		// level is that of a leaky bucket of bytes.
		level, readCount float64
		updatedAt        time.Time
	}
}

var heatSeed = maphash.MakeSeed()

// recordRead counts a request for extent. The owner cannot serve all requests for a hot stripe in time, and the cells
// can relieve it of a popular one.
func (h *heatTable) recordRead(extent pack.Extent, members *membership) (isHot, isPopular bool) {
	// Relays help only once there are more readers than relays, since the owner sends a copy to each relay.
	length := float64(extent.Length)
	burst := max(hotBurstBytes, length*float64(members.relayCount+1))

	h.mutex.Lock()
	defer h.mutex.Unlock()
	bucket := &h.buckets[maphash.Comparable(heatSeed, cache.GetStripe(extent))%heatBucketCount]
	now := time.Now()
	elapsed := now.Sub(bucket.updatedAt).Seconds()
	level := max(bucket.level-elapsed*hotBytesPerSecond, 0) + length
	bucket.level = min(level, 2*burst)
	bucket.readCount = bucket.readCount*math.Exp(-elapsed/popularityTime.Seconds()) + 1
	bucket.updatedAt = now
	canUseCells := members.cellCount > 0 && length >= minPopularBytes
	return level > burst, canUseCells && bucket.readCount > float64(max(members.cellCount/2, minCellSize))
}
