package layer

import (
	"cmp"
	"errors"
	"math"
	"sync"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// emptyVolumeBytes is the usage of a mounted volume with no files, which MaxBytes does not count.
	emptyVolumeBytes = 32 << 10
	// Stores through a mapping cause no event, so a layer with no events is still measured once in this many ticks.
	idleTickCount       = 20
	minTrimBytes        = 8 << 20
	maxReserveStepBytes = 8 << 20
)

// layerSpace is the spaceGuard's state for one layer.
type layerSpace struct {
	mutex    sync.Mutex
	maxBytes int64
	usage    volume.Usage
	// limitBytes is the volume's limit, or 0 if it is not set.
	limitBytes   int64
	pendingBytes int64
	writtenBytes int64
	reserve      volume.Reserve
	// reservedAtBytes is writtenBytes at the last preallocation.
	reservedAtBytes  int64
	isReserveGrowing bool

	// untrimmableBytes belongs to trimImage, which has one caller.
	untrimmableBytes int64
}

// updateSpace measures the layer and preallocates its image. It returns the bytes that the image has yet to take.
func (l *Layer) updateSpace(tickCount int) (pendingBytes int64, err error) {
	space := &l.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	isIdle := !l.subscription.TakeActivity() && space.pendingBytes == 0 && !space.isReserveGrowing
	if isIdle && space.usage.TotalBytes != 0 && tickCount%idleTickCount != 0 {
		return 0, nil
	}
	usage, err := l.volume.GetUsage()
	if err != nil || isIdle && usage == space.usage {
		return space.pendingBytes, err
	}
	path := l.manager.getImagePath(l.id)
	delayedBytes, delayedErr := l.volume.GetDelayedBytes()
	writtenBytes, writtenErr := l.volume.GetWrittenBytes()
	allocatedBytes, err := volume.GetAllocatedBytes(path)
	if err = errors.Join(err, delayedErr, writtenErr); err != nil {
		return space.pendingBytes, err
	}
	// Data under writeback is no longer delayed, but has been neither written nor allocated.
	// Nor have the blocks that fallocate takes in the volume.
	unwrittenBytes := space.pendingBytes + usage.UsedBytes - space.usage.UsedBytes - (writtenBytes - space.writtenBytes)
	if space.usage.TotalBytes == 0 {
		unwrittenBytes = 0
	}
	space.pendingBytes = max(delayedBytes, unwrittenBytes, usage.UsedBytes-allocatedBytes)
	space.usage, space.writtenBytes = usage, writtenBytes
	// Writers hold the allowance already, so the reserve takes only a small part of it in each tick.
	stepBytes := min(l.manager.guard.allowanceBytes.Load()/64, maxReserveStepBytes)
	reserve := space.reserve.Grow(usage, writtenBytes, stepBytes)
	space.isReserveGrowing = reserve != space.reserve
	if space.isReserveGrowing || stepBytes > 0 && writtenBytes-space.reservedAtBytes > reserve.FrontierBytes/4 {
		space.reserve, space.reservedAtBytes = reserve, writtenBytes
		err = volume.Preallocate(path, reserve)
	}
	return space.pendingBytes, err
}

// trimImage returns the volume's free blocks to the host, if there are many.
func (l *Layer) trimImage() error {
	l.space.mutex.Lock()
	reserve := l.space.reserve
	l.space.mutex.Unlock()
	path := l.manager.getImagePath(l.id)
	getExcessBytes := func() (int64, error) {
		usage, usageErr := l.volume.GetUsage()
		allocatedBytes, err := volume.GetAllocatedBytes(path)
		return max(allocatedBytes-usage.UsedBytes-reserve.GetTotalBytes(), 0), errors.Join(usageErr, err)
	}
	excessBytes, err := getExcessBytes()
	if err != nil || excessBytes < l.space.untrimmableBytes+minTrimBytes {
		return err
	}
	// A block can be trimmed only once the transaction that freed it has committed.
	err = errors.Join(l.volume.Sync(), l.volume.Trim(path, reserve), volume.Preallocate(path, reserve))
	l.space.untrimmableBytes, _ = getExcessBytes() // With 0, the trim is repeated.
	return err
}

func (l *Layer) updateLimit() error {
	l.space.mutex.Lock()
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
