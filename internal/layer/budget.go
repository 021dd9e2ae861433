package layer

import "github.com/nuvola-labs/tine/internal/layer/backing"

const (
	// The margin is what layers leave free on the host's filesystem: a sixteenth of it, up to maxMarginBytes.
	maxMarginBytes = 1 << 30
	// The cache is evicted while less than this many margins are free, because a write cannot wait for that.
	evictionMarginCount = 4

	smallShareBytes = 256 << 20
	// One step of growth takes at most this fraction of a large disk's free space, which other daemons may be taking too.
	growthDivisor = 128

	idleHeadroomBytes  = 256 << 20
	baseHeadroomBytes  = 2 << 30
	layerHeadroomBytes = 256 << 20
	// Many layers may have more than getShare: up to this much each, within 1/crowdedDivisor of the free space.
	crowdedHeadroomBytes = 64 << 20
	crowdedDivisor       = 8
	// New layers' reserves may not take the spare space below this much for each layer and for 16 more.
	retainedBytesPerLayer = 8 << 20
	// The reserves of the next forks are allocated ahead: of minReadyCount, or of a whole pool within 1/readyDivisor of
	// the free space. With only one, the tolerance of planResize could leave too little for a fork.
	minReadyCount = 2
	readyDivisor  = 32
	// A smaller allowance or resize is not worth its cost.
	minAllowanceBytes = 64 << 10
	minResizeBytes    = 256 << 10
)

// budget divides the space at one tick.
type budget struct {
	// spareBytes are free in the backing filesystem, and neither reserved nor owed to accepted data. They can be negative.
	spareBytes int64
	// freeBytes is by how much all layers together may grow in the end.
	freeBytes int64
	// sharedBytes is the part of spareBytes that is divided into the allowances of layerCount layers, or 0 on a full disk.
	sharedBytes, layerCount int64
	// admissibleCount is how many new layers can take their reserve without a resize, and leave the others enough.
	admissibleCount int64
	// admissionBytes is what the next layer adds to the reserve.
	admissionBytes int64
	// resizeBytes is by how much the backing filesystem should grow, or shrink if it is negative.
	resizeBytes int64
	// missingBytes is how much the cache should free.
	missingBytes int64
}

func getMarginBytes(totalBytes int64) int64 { return min(totalBytes/16, maxMarginBytes) }

// getShare returns the part of byteCount that one purpose may take: most of a small amount, a sixteenth of a large one.
func getShare(byteCount int64) int64 {
	return max(byteCount/16, min(getLargestShare(byteCount), smallShareBytes))
}

// getLargestShare leaves enough of byteCount that planResize shrinks a filesystem which has all of it.
func getLargestShare(byteCount int64) int64 { return byteCount * 3 / 4 }

// computeBudget plans for layerCount layers that have accepted pendingBytes which their images do not hold yet.
func computeBudget(space backing.Space, pendingBytes, layerCount int64, reserved reserve, config *Config) budget {
	marginBytes := getMarginBytes(space.HostTotalBytes)
	reserveBytes := reserved.getBytes(0, config)
	getAddedBytes := func(addedCount int64) int64 { return reserved.getBytes(addedCount, config) - reserveBytes }
	result := budget{spareBytes: space.FreeBytes - pendingBytes - reserveBytes, layerCount: max(layerCount, 1), admissionBytes: getAddedBytes(1)}
	totalFreeBytes := result.spareBytes + space.HostFreeBytes
	result.freeBytes = max(totalFreeBytes-marginBytes, 0)
	result.missingBytes = evictionMarginCount*marginBytes - totalFreeBytes
	result.sharedBytes = result.spareBytes - marginBytes
	retainedBytes := marginBytes
	if space.IsResizable {
		result.missingBytes = max(result.missingBytes, marginBytes-space.HostFreeBytes)
		affordableBytes := max(getShare(result.freeBytes), min(layerCount*crowdedHeadroomBytes, result.freeBytes/crowdedDivisor))
		headroomBytes := min(getTargetHeadroom(layerCount), config.MaxHeadroomBytes, affordableBytes)
		readyBytes := max(getAddedBytes(minReadyCount), min(getAddedBytes(int64(config.PoolSize)), result.freeBytes/readyDivisor))
		result.resizeBytes = planResize(result.spareBytes, min(headroomBytes+readyBytes, getLargestShare(result.freeBytes)), space.HostFreeBytes)
		result.sharedBytes = min(result.spareBytes, headroomBytes)
		retainedBytes = min(headroomBytes/2, (layerCount+16)*retainedBytesPerLayer)
	}
	if result.sharedBytes < result.layerCount*minAllowanceBytes {
		result.sharedBytes = 0
	} else {
		result.admissibleCount = max(result.spareBytes-retainedBytes, 0) / max(result.admissionBytes, 1)
	}
	return result
}

func getTargetHeadroom(layerCount int64) int64 {
	if layerCount == 0 {
		return idleHeadroomBytes
	}
	return baseHeadroomBytes + layerCount*layerHeadroomBytes
}

// planResize returns the step from spareBytes toward targetBytes, or 0 if they are close.
// Negative spareBytes are made up even from the margin, since accepted data and the reserve come first.
func planResize(spareBytes, targetBytes, hostFreeBytes int64) int64 {
	if spareBytes > targetBytes*5/4+minResizeBytes {
		return targetBytes - spareBytes
	}
	stepBytes := min(targetBytes-spareBytes, max(hostFreeBytes/growthDivisor, smallShareBytes), hostFreeBytes)
	if spareBytes >= targetBytes*7/8 || stepBytes < minResizeBytes {
		return 0
	}
	return stepBytes
}
