package layer

import (
	"cmp"
	"errors"
	"math"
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
	// pendingBytes is written under mutex.
	pendingBytes atomic.Int64
	writtenBytes int64
	// activeAtTick is the tick of the last event or change in usage, and measuredAtTick that of the last look at usage.
	activeAtTick, measuredAtTick int

	// untrimmableBytes belongs to trimImage, which has one caller.
	untrimmableBytes int64
}

// updateSpace measures the layer, which is one of layerCount. It returns the bytes that the image has yet to take.
func (l *Layer) updateSpace(tick, layerCount int) (pendingBytes int64, err error) {
	space := &l.space
	if !space.mutex.TryLock() { // Mount holds it, and may wait for the lower filesystem.
		return space.pendingBytes.Load(), nil
	}
	defer space.mutex.Unlock()
	if l.subscription.TakeActivity() || space.usage.TotalBytes == 0 {
		space.activeAtTick = tick
	}
	if tick-space.activeAtTick > activeTickCount && tick-space.measuredAtTick < layerCount/idleLayersPerTick {
		return space.pendingBytes.Load(), nil
	}
	usage, err := l.volume.GetUsage()
	isWritebackDue := space.pendingBytes.Load() > 0 && tick/writebackTickCount != space.measuredAtTick/writebackTickCount
	if space.measuredAtTick = tick; err != nil || usage == space.usage && !isWritebackDue {
		return space.pendingBytes.Load(), err
	}
	if usage != space.usage {
		space.activeAtTick = tick
	}
	path := l.manager.getImagePath(l.id)
	delayedBytes, delayedErr := l.volume.GetDelayedBytes()
	writtenBytes, writtenErr := l.volume.GetWrittenBytes()
	allocatedBytes, err := volume.GetAllocatedBytes(path)
	if err = errors.Join(err, delayedErr, writtenErr); err != nil {
		return space.pendingBytes.Load(), err
	}
	// Data under writeback is no longer delayed, but has been neither written nor allocated.
	// Nor have the blocks that fallocate takes in the volume.
	unwrittenBytes := space.pendingBytes.Load() + usage.UsedBytes - space.usage.UsedBytes - (writtenBytes - space.writtenBytes)
	if space.usage.TotalBytes == 0 {
		unwrittenBytes = 0
	}
	space.pendingBytes.Store(max(delayedBytes, unwrittenBytes, usage.UsedBytes+usage.InodeCount*volume.InodeSize-allocatedBytes))
	space.usage, space.writtenBytes = usage, writtenBytes
	return space.pendingBytes.Load(), nil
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

func (l *Layer) updateLimit() error {
	if !l.space.mutex.TryLock() { // Mount holds it, and applies the limit itself.
		return nil
	}
	defer l.space.mutex.Unlock()
	return l.applyLimit()
}

// applyLimit sets the volume's limit from its quota and the allowance. The caller holds space.mutex.
func (l *Layer) applyLimit() error {
	space := &l.space
	if space.usage.TotalBytes == 0 {
		return nil // It has not been measured yet.
	}
	quotaBytes := cmp.Or(space.maxBytes, math.MaxInt64-emptyVolumeBytes) + emptyVolumeBytes
	allowanceBytes := l.manager.guard.allowanceBytes.Load()
	getLimit := func(eighths int64) int64 { return min(quotaBytes, space.usage.UsedBytes+allowanceBytes*eighths/8) }
	if allowanceBytes == 0 {
		quotaBytes = 1 // A block that replaces a freed one can still be new to the image.
	}
	// The limit is set a little low and left alone while it stays close, so that idle layers cost no write.
	if space.limitBytes >= getLimit(6) && space.limitBytes <= getLimit(8) {
		return nil
	}
	space.limitBytes = getLimit(7)
	err := l.volume.SetLimit(space.usage, space.limitBytes)
	if err != nil {
		space.limitBytes = 0
	}
	return err
}

// IsLimitedByQuota is true if the layer's MaxBytes sets its limit. Otherwise an ENOSPC ends once the host has space.
func (l *Layer) IsLimitedByQuota() bool {
	l.space.mutex.Lock()
	defer l.space.mutex.Unlock()
	return l.space.maxBytes != 0 && l.space.limitBytes >= l.space.maxBytes
}

// withoutLimit lifts the volume's limit during use, and then applies it. No job may be writing.
func (l *Layer) withoutLimit(use func() error) (err error) {
	space := &l.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	if space.usage, err = l.volume.GetUsage(); err != nil {
		return err
	}
	if space.limitBytes != 0 || l.volume.WasAttached {
		if err := l.volume.SetLimit(space.usage, space.usage.TotalBytes); err != nil {
			return err
		}
	}
	space.limitBytes = 0
	return errors.Join(use(), l.applyLimit())
}
