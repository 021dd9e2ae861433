package layer

import (
	"time"

	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

const (
	// The costs in EstimateReadOnlyDuration, with slack over those on an overloaded machine.
	switchBaseCost          = 20 * time.Millisecond
	switchCostPerInode      = 30 * time.Microsecond
	writebackBytesPerSecond = 25 << 20
	// minCountedInodeCount is the number of inodes in a volume below which no layer is worth a count of its own.
	minCountedInodeCount = 16384
)

// EstimateReadOnlyDuration returns generous estimates of how long SetReadOnly would take now.
//
// For total, a layer of the shared volume is charged for all of it, but no more than its share if the layers outnumber
// the processors. walk is the time for the flags of the layer's own files, for which the call may count them. It is 0
// with the BPF deadline, since no change then depends on those flags.
func (l *Layer) EstimateReadOnlyDuration() (total, walk time.Duration) {
	_ = l.useVolume(func() error { // A closed layer has only the base cost.
		total = time.Duration(float64(l.volume.GetDirtyBytes()) / writebackBytesPerSecond * float64(time.Second))
		if l.hasKernelDeadline() {
			return nil
		}
		inodeCount := l.volume.GetSpace().InodeCount
		total += time.Duration(inodeCount) * switchCostPerInode
		if inodeCount >= minCountedInodeCount {
			walk = time.Duration(min(l.estimateInodeCount(), inodeCount)) * switchCostPerInode
		}
		return nil
	})
	if l.isShared() {
		total /= time.Duration(max(l.manager.getLayerCount()/processors.GetParallelism(), 1))
	}
	return switchBaseCost + total, walk
}

// estimateInodeCount runs inside useVolume. It counts again once the volume has grown by minCountedInodeCount.
func (l *Layer) estimateInodeCount() int64 {
	if !l.isShared() {
		return l.volume.GetSpace().InodeCount
	}
	grownCount := l.manager.usageLimiter.getGrowth().inodes
	return l.measure(&l.usage.reported, 0, time.Time{}, func(last *measurement, counts watch.Counts) bool {
		isUnchanged := l.subscription != nil && counts == last.counts
		return !last.measuredAt.IsZero() && (isUnchanged || grownCount-last.growth.inodes < minCountedInodeCount)
	}).inodes
}

// HasUnflaggedFiles is true after SetReadOnly for as long as the mode, times or size of some file can still change.
// It never blocks. A layer that was read-only before the call does not count.
func (l *Layer) HasUnflaggedFiles() bool { return l.hasUnflaggedFiles.Load() }
