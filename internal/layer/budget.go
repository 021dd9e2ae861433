package layer

import (
	"github.com/nuvola-labs/tine/internal/layer/backing"
	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// The margin is what layers leave free on the host's filesystem: a sixteenth of it, up to maxMarginBytes.
	maxMarginBytes = 1 << 30
	// The cache is evicted while less than this many margins are free, because a write cannot wait for that.
	evictionMarginCount = 4

	// layerReserveBytes are for what a volume writes even at its limit: its journal and extent trees.
	layerReserveBytes = volume.JournalBytes + 2<<20
	// baseReserveBytes are for the ready volumes.
	baseReserveBytes = 8 << 20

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
	// resizeBytes is by how much the backing filesystem should grow, or shrink if it is negative.
	resizeBytes int64
	// missingBytes is how much the cache should free.
	missingBytes int64
}

func getMarginBytes(totalBytes int64) int64 { return min(totalBytes/16, maxMarginBytes) }

// getShare returns the part of byteCount that one purpose may take: most of a small amount, a sixteenth of a large one.
func getShare(byteCount int64) int64 {
	return max(byteCount/16, min(byteCount*3/4, smallShareBytes))
}

// getVolumeBytes returns the size of a new volume. One that is larger than the disk would only have a larger mask.
func (c *Config) getVolumeBytes() int64 {
	_, hostBytes := backing.MeasureFilesystem(c.Directory)
	if hostBytes == 0 {
		return c.CapacityBytes
	}
	return min(c.CapacityBytes, (hostBytes/minCapacityBytes+1)*minCapacityBytes)
}

// getReserveBytes returns the space that layerCount layers may need beyond their limits.
func (c *Config) getReserveBytes(layerCount int64) int64 {
	return baseReserveBytes + min(layerCount*layerReserveBytes, c.MaxReserveBytes)
}

// computeBudget plans for layerCount layers that have accepted pendingBytes which their images do not hold yet.
func computeBudget(space backing.Space, pendingBytes, layerCount int64, config *Config) budget {
	marginBytes := getMarginBytes(space.HostTotalBytes)
	result := budget{spareBytes: space.FreeBytes - pendingBytes - config.getReserveBytes(layerCount), layerCount: max(layerCount, 1)}
	totalFreeBytes := result.spareBytes + space.HostFreeBytes
	result.freeBytes = max(totalFreeBytes-marginBytes, 0)
	result.missingBytes = evictionMarginCount*marginBytes - totalFreeBytes
	result.sharedBytes = result.spareBytes - marginBytes
	retainedBytes := marginBytes
	if space.IsResizable {
		result.missingBytes = max(result.missingBytes, marginBytes-space.HostFreeBytes)
		affordableBytes := max(getShare(result.freeBytes), min(layerCount*crowdedHeadroomBytes, result.freeBytes/crowdedDivisor))
		headroomBytes := min(getTargetHeadroom(layerCount), config.MaxHeadroomBytes, affordableBytes)
		result.resizeBytes = planResize(result.spareBytes, headroomBytes, space.HostFreeBytes)
		result.sharedBytes = min(result.spareBytes, headroomBytes)
		retainedBytes = min(headroomBytes/2, (layerCount+16)*retainedBytesPerLayer)
	}
	if result.sharedBytes < result.layerCount*minAllowanceBytes {
		result.sharedBytes = 0
	} else {
		result.admissibleCount = max(result.spareBytes-retainedBytes, 0) / layerReserveBytes
	}
	return result
}

func getTargetHeadroom(layerCount int64) int64 {
	if layerCount == 0 {
		return idleHeadroomBytes
	}
	return baseHeadroomBytes + layerCount*layerHeadroomBytes
}

// planResize returns the step from spareBytes toward headroomBytes, or 0 if they are close.
// Negative spareBytes are made up even from the margin, since accepted data and the reserve come first.
func planResize(spareBytes, headroomBytes, hostFreeBytes int64) int64 {
	if spareBytes > headroomBytes*5/4+minResizeBytes {
		return headroomBytes - spareBytes
	}
	stepBytes := min(headroomBytes-spareBytes, max(hostFreeBytes/growthDivisor, smallShareBytes), hostFreeBytes)
	if spareBytes >= headroomBytes*7/8 || stepBytes < minResizeBytes {
		return 0
	}
	return stepBytes
}
