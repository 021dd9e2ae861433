package layer

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// emptyVolumeBytes is the usage of a mounted volume with no files, which MaxBytes does not count.
	emptyVolumeBytes = 32 << 10
	// A long write causes its event only when it ends, and a store through a mapping none. So a layer is measured for
	// activeTickCount ticks after an event, and about idleLayersPerTick others are too.
	activeTickCount   = 50
	idleLayersPerTick = 8
	// A throttled writer takes less than throttledBytesPerTick, which sets how often a layer with a small grant is measured.
	throttledBytesPerTick = 8 << 20
	minIdleTickCount      = 2
	// A layer is heavy for heavyTickCount ticks after it took heavyBytesPerTick.
	heavyTickCount    = 250
	heavyBytesPerTick = 256 << 10
	unknownDirtyLimit = -1
	// writebackTickCount is the period at which the pending bytes of a layer that is not growing are updated.
	writebackTickCount = 10
	minTrimBytes       = 8 << 20
)

// layerSpace is the spaceGuard's state for one layer.
type layerSpace struct {
	mutex    sync.Mutex
	maxBytes int64
	usage    volume.Usage
	// limitBytes is the volume's limit, or 0 if it is not set.
	limitBytes int64
	// unmaskedBytes is volume.Limit.UnmaskedBytes.
	unmaskedBytes int64
	// allowanceBytes is the last argument of raiseLimit.
	allowanceBytes int64
	// dirtyLimitBytes is the last argument of volume.SetDirtyLimit, or unknownDirtyLimit.
	dirtyLimitBytes int64
	// pendingBytes were accepted until usage was measured and are not in the image. grantedBytes is the most that can
	// be accepted after that. Both are written under mutex.
	pendingBytes, grantedBytes atomic.Int64
	// treeBytes is volume.GetTreeBytes of the usage and the grant.
	treeBytes    atomic.Int64
	writtenBytes int64

	// The ticks are guarded by spaceGuard.limitMutex. activeAtTick is that of the last event or change in usage,
	// measuredAtTick that of the last look at usage, and writtenAtTick that of writtenBytes.
	activeAtTick, measuredAtTick, writtenAtTick, heavyUntilTick int

	// untrimmableBytes belongs to trimImage, which has one caller.
	untrimmableBytes int64
}

// getWeight returns the layer's claim on the space that is divided by demand.
func (s *layerSpace) getWeight(tick int) int64 {
	switch {
	case tick < s.heavyUntilTick:
		return heavyWeight
	case tick-s.activeAtTick <= activeTickCount:
		return activeWeight
	}
	return 0
}

// getOwedBytes returns the space that the layer's image needs beyond its grant and its reserve.
func (s *layerSpace) getOwedBytes() int64 { return s.pendingBytes.Load() + s.treeBytes.Load() }

// updateSpace measures the layer, which is one of layerCount. It returns true if pendingBytes and grantedBytes are known.
func (l *Layer) updateSpace(tick, layerCount int) (isMeasured bool, err error) {
	space := &l.space
	if !space.mutex.TryLock() { // Mount or a change of the limit holds it, and may wait for I/O.
		return false, nil
	}
	defer space.mutex.Unlock()
	if l.subscription.TakeActivity() || space.usage.TotalBytes == 0 {
		space.activeAtTick = tick
	}
	isThrottled := space.dirtyLimitBytes != 0
	measureTickCount, writtenTickCount := 0, writebackTickCount
	if space.getWeight(tick) == 0 {
		if measureTickCount = layerCount / idleLayersPerTick; isThrottled {
			writtenTickCount = max(writtenTickCount, measureTickCount)
			measureTickCount = min(measureTickCount, max(int(space.grantedBytes.Load()/throttledBytesPerTick), minIdleTickCount))
		}
	}
	if tick-space.measuredAtTick < measureTickCount {
		return true, nil
	}
	usage, err := l.volume.GetUsage()
	// Overwriting changes no usage, and must end a throttle too.
	isWritebackDue := (space.pendingBytes.Load() > 0 || isThrottled) && tick-space.writtenAtTick >= writtenTickCount
	if space.measuredAtTick = tick; err == nil && (usage != space.usage || isWritebackDue) {
		err = l.recordUsage(tick, usage)
	}
	return space.usage.TotalBytes != 0, err
}

// recordUsage updates all that follows from usage. The caller holds space.mutex.
func (l *Layer) recordUsage(tick int, usage volume.Usage) error {
	space := &l.space
	if usage != space.usage {
		space.activeAtTick = tick
	}
	writtenBytes, writtenErr := l.volume.GetWrittenBytes()
	unbackedBytes, err := volume.GetUnbackedBytes(l.manager.getImagePath(l.id), usage)
	if err = errors.Join(err, writtenErr); err != nil {
		return err
	}
	var grownBytes, newlyWrittenBytes int64
	if space.usage.TotalBytes != 0 {
		grownBytes, newlyWrittenBytes = usage.UsedBytes-space.usage.UsedBytes, writtenBytes-space.writtenBytes
	}
	heavyBytes := int64(min(max(tick-space.writtenAtTick, 1), writebackTickCount)) * heavyBytesPerTick
	if space.dirtyLimitBytes > 0 { // A writer that waits at its dirty limit can be slower than heavyBytesPerTick.
		heavyBytes = min(heavyBytes, space.dirtyLimitBytes/2)
	}
	if max(grownBytes, newlyWrittenBytes) >= heavyBytes {
		space.heavyUntilTick = tick + heavyTickCount
	}
	// The image's journal and its blocks of deleted files can hide new data from unbackedBytes.
	unwrittenBytes := space.pendingBytes.Load() + grownBytes - newlyWrittenBytes
	space.pendingBytes.Store(max(unwrittenBytes, unbackedBytes))
	space.usage, space.writtenBytes, space.writtenAtTick = usage, writtenBytes, tick
	space.recordGrant()
	return nil
}

// recordGrant updates what follows from usage and unmaskedBytes. The caller holds mutex.
func (s *layerSpace) recordGrant() {
	s.grantedBytes.Store(max(s.unmaskedBytes-s.usage.UsedBytes, 0))
	s.treeBytes.Store(volume.GetTreeBytes(max(s.unmaskedBytes, s.usage.UsedBytes)))
}

// trimImage punches the volume's free blocks out of its image, if there are many.
func (l *Layer) trimImage() error {
	path := l.manager.getImagePath(l.id)
	getExcessBytes := func() (int64, error) {
		usage, usageErr := l.volume.GetUsage()
		allocatedBytes, err := volume.GetAllocatedBytes(path)
		return max(allocatedBytes-usage.UsedBytes-volume.JournalBytes, 0), errors.Join(usageErr, err)
	}
	excessBytes, err := getExcessBytes()
	if err != nil || excessBytes < l.space.untrimmableBytes+minTrimBytes {
		return err
	}
	// A block can be trimmed only once the transaction that freed it has committed.
	err = errors.Join(l.volume.Sync(), l.volume.Trim())
	l.space.untrimmableBytes, _ = getExcessBytes() // With 0, the trim is repeated.
	return err
}
