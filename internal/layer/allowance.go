package layer

import "math/bits"

const (
	// Up to maxEqualCount layers have equal allowances. More divide one half of the shared space equally, and the
	// other by weight, because an equal share would refuse a fast writer before the next tick.
	maxEqualCount = 8

	activeWeight = 1
	heavyWeight  = 64
	// minTotalWeight keeps space unassigned while only a few layers are active.
	minTotalWeight = 4

	// A writer fills the page cache at about 1 GB/s. Under this allowance it could reach its limit while the guard is late.
	minUnthrottledBytes = 256 << 20
	minDirtyLimitBytes  = 256 << 10
	// The dirty limit is this fraction of the allowance. A heavy layer has a higher one, since every tick measures it.
	dirtyDivisor      = 32
	heavyDirtyDivisor = 8
)

// getAllowance returns by how much a layer with the given weight may grow. If totalWeight is the sum of all layers'
// weights, their allowances add up to at most sharedBytes.
func (b *budget) getAllowance(weight, totalWeight int64) int64 {
	if b.layerCount <= maxEqualCount {
		return b.sharedBytes / b.layerCount
	}
	halfBytes := b.sharedBytes / 2
	return halfBytes/b.layerCount + halfBytes/max(totalWeight, minTotalWeight)*weight
}

// getDirtyLimit returns the dirty data above which the writers of a layer with allowanceBytes wait for writeback,
// or 0 for no limit. That slows them to about 100 MB/s or less, until the guard has seen them and raised the allowance.
// The result is a power of two, so that it seldom changes.
func (b *budget) getDirtyLimit(allowanceBytes, weight int64) int64 {
	if b.layerCount <= maxEqualCount || allowanceBytes >= min(minUnthrottledBytes, b.sharedBytes/4) {
		return 0
	}
	limitBytes := allowanceBytes / dirtyDivisor
	if weight == heavyWeight {
		limitBytes = allowanceBytes / heavyDirtyDivisor
	}
	return 1 << (bits.Len64(uint64(max(limitBytes, minDirtyLimitBytes))) - 1)
}
