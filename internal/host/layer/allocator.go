package layer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/freeze"
)

const (
	// The allocator runs before writers at maxBytesPerSecond can use up a headroom, within these bounds.
	allocatorInterval = 20 * time.Millisecond
	idleInterval      = 250 * time.Millisecond
	maxBytesPerSecond = 16 << 30
	// intervalStep divides the periods of the daemon's other loops, so that they share their wake-ups.
	intervalStep = 25 * time.Millisecond
	// shrinkDelay is for how long an image must have too much headroom before it returns that to the host.
	shrinkDelay = time.Second
	// The margin is what layers leave free on the host's filesystem: a sixteenth of it, up to maxMarginBytes.
	maxMarginBytes = 1 << 30
	// The cache is evicted while less than this many margins are free, because a write cannot wait for that.
	evictionMarginCount = 4
	// The headroom is an eighth of the free space, but up to half for the first largeHeadroomBytes, which covers one
	// fallocate of 4 GiB, and three quarters for the first smallHeadroomBytes. It ends at maxHeadroomBytes or at
	// the limit of a layer, whichever is more, so that on a large disk df shows all that a mount can hold.
	smallHeadroomBytes = 256 << 20
	largeHeadroomBytes = 5 << 30
	maxHeadroomBytes   = 32 << 30
	// One part of a growth takes at most 1/growthPartCount of the free space, or minGrowthPartBytes.
	growthPartCount    = 16
	minGrowthPartBytes = 32 << 20
	// A smaller resize is not worth its cost.
	minResizeBytes = 256 << 10
	minLayerBytes  = 1 << 20
)

// image is a volume with the allocator's state for it. The mutex is held during a resize, and guards the fields below.
type image struct {
	*volume.Volume
	freezer freeze.Freezer

	mutex    sync.Mutex
	isClosed bool
	// neededAt is the last time at which it had no excess.
	neededAt   time.Time
	hasWarning bool
	// wasFailed is true if the volume had failed before it was opened, so that a restart would not help.
	wasFailed bool
}

// retire waits for the allocator and the check for failures, and keeps both away.
func (i *image) retire() {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.isClosed = true
}

func (i *image) close() {
	i.retire()
	i.Close()
}

// budget divides the host's disk at one time. Safety does not depend on it: an allocator that is late or dead only
// causes ENOSPC.
type budget struct {
	demand
	// freeBytes is by how much all layers together may grow in the end.
	freeBytes int64
	// sharedBytes is the headroom of the shared volume, and ownBytes that of each layer that has a volume of its own.
	sharedBytes, ownBytes int64
	// stepBytes is the most that one growth can get.
	stepBytes int64
	// missingBytes is how much the cache should free.
	missingBytes int64
}

// demand is the input of a budget.
type demand struct {
	hostFreeBytes, marginBytes int64
	// usedBytes and headroomBytes are sums over the volumes.
	usedBytes, headroomBytes, maxHeadroomBytes int64
	layerLimitBytes, ownLayerCount             int64
}

func (d demand) computeBudget() budget {
	totalFreeBytes := d.hostFreeBytes + volume.GetImageBytes(d.headroomBytes)
	b := budget{
		demand:       d,
		freeBytes:    volume.GetUsableBytes(max(totalFreeBytes-d.marginBytes, 0)),
		stepBytes:    volume.GetUsableBytes(d.hostFreeBytes),
		missingBytes: max(evictionMarginCount*d.marginBytes-totalFreeBytes, d.marginBytes-d.hostFreeBytes),
	}
	b.ownBytes = min(b.freeBytes/4/max(d.ownLayerCount, 1), largeHeadroomBytes, d.maxHeadroomBytes)
	b.sharedBytes = max(min(b.freeBytes*3/4, smallHeadroomBytes), min(b.freeBytes/2, largeHeadroomBytes),
		min(b.freeBytes/8, max(maxHeadroomBytes, d.layerLimitBytes)))
	b.sharedBytes = min(b.sharedBytes, d.maxHeadroomBytes)
	return b
}

// planResize returns the step from the available bytes toward targetBytes, or 0 if they are close.
func (b budget) planResize(space volume.Space, targetBytes int64) int64 {
	missingBytes := targetBytes - space.AvailableBytes
	if space.AvailableBytes > targetBytes*5/4+minResizeBytes || targetBytes == 0 && space.AvailableBytes > 0 {
		return missingBytes
	}
	stepBytes := min(missingBytes, b.stepBytes)
	if missingBytes <= targetBytes/8 || stepBytes < minResizeBytes || targetBytes < minResizeBytes {
		return 0
	}
	return min(stepBytes, space.GrowableBytes)
}

// allocator keeps a headroom of allocated blocks in each image, and returns it when the host's disk fills. A host
// without layers keeps it too, so that its next fork does not wait for a growth.
type allocator struct {
	manager *Manager
	// hasTopConsumer halves the margin, for the other layers, while the usageLimiter restricts one that filled the
	// disk.
	hasTopConsumer atomic.Bool
	// signal ends the wait for the next resizeAll.
	signal chan struct{}
	// reclaiming is held while Config.ReclaimSpace runs, so that at most one call does.
	reclaiming sync.Mutex
}

func getFullMarginBytes(totalBytes int64) int64 { return min(totalBytes/16, maxMarginBytes) }

func (a *allocator) getMarginBytes(totalBytes int64) int64 {
	if a.hasTopConsumer.Load() {
		return getFullMarginBytes(totalBytes) / 2
	}
	return getFullMarginBytes(totalBytes)
}

func (a *allocator) computeBudget(own []*image) budget {
	m := a.manager
	d := demand{maxHeadroomBytes: m.config.MaxHeadroomBytes, ownLayerCount: int64(len(own))}
	d.layerLimitBytes = m.config.CapacityBytes
	hostFreeBytes, totalBytes := volume.MeasureFilesystem(m.config.Directory)
	d.hostFreeBytes = hostFreeBytes
	if m.shared.IsImage() {
		d.marginBytes = a.getMarginBytes(totalBytes)
	}
	for _, current := range append(own, m.shared) {
		space := current.GetSpace()
		d.usedBytes += space.UsedBytes
		if current.IsImage() {
			d.headroomBytes += max(space.AvailableBytes, 0)
		}
	}
	return d.computeBudget()
}

// resizeAll starts the resizes that are due. Each has a goroutine, so that a slow one delays no other.
func (a *allocator) resizeAll() (interval time.Duration) {
	m := a.manager
	own := m.listOwnImages()
	current := a.computeBudget(own)
	m.metrics.freeBytes.Set(float64(current.freeBytes))
	m.metrics.headroomBytes.Set(float64(current.headroomBytes))
	m.metrics.usedBytes.Set(float64(current.usedBytes))
	if current.missingBytes > 0 && m.shared.IsImage() && a.reclaiming.TryLock() {
		m.background.Go(func() {
			defer a.reclaiming.Unlock()
			m.config.ReclaimSpace(current.missingBytes)
		})
	}
	interval = idleInterval
	hasLayers := m.getLayerCount() > 0 // The first one signals the allocator.
	for _, target := range append(own, m.shared) {
		if hasLayers {
			interval = min(interval, getResizeInterval(target.GetSpace()))
		}
		if !target.IsImage() || !target.mutex.TryLock() {
			continue
		}
		stepBytes := a.planStep(target, current)
		if stepBytes >= 0 {
			target.neededAt = time.Now()
		}
		if stepBytes == 0 || stepBytes < 0 && time.Since(target.neededAt) < shrinkDelay {
			target.mutex.Unlock()
			continue
		}
		m.background.Go(func() {
			defer target.mutex.Unlock()
			if stepBytes > 0 {
				a.grow(target, stepBytes, current)
			} else {
				a.resize(target, stepBytes)
			}
		})
	}
	return interval
}

// getResizeInterval returns for how long no writers can use up the headroom of space.
func getResizeInterval(space volume.Space) time.Duration {
	if space.GrowableBytes <= minResizeBytes {
		return idleInterval
	}
	lasting := time.Duration(float64(space.AvailableBytes) / maxBytesPerSecond * float64(time.Second))
	return max(lasting.Truncate(intervalStep), allocatorInterval)
}

// planStep needs the image's mutex.
func (a *allocator) planStep(target *image, current budget) int64 {
	if target.isClosed || !target.IsImage() {
		return 0
	}
	return current.planResize(target.GetSpace(), a.getHeadroomBytes(target, current))
}

func (a *allocator) getHeadroomBytes(target *image, current budget) int64 {
	if target == a.manager.shared {
		return current.sharedBytes
	}
	return current.ownBytes
}

// grow adds up to byteCount bytes, and measures the disk again after each part. Several daemons on one disk would
// otherwise each take half of the same free space, and leave none. It needs the image's mutex.
func (a *allocator) grow(target *image, byteCount int64, current budget) {
	for partBytes := max(byteCount, minResizeBytes); partBytes >= minResizeBytes; {
		partBytes = min(partBytes, max(current.stepBytes/growthPartCount, minGrowthPartBytes))
		a.resize(target, partBytes)
		byteCount -= partBytes
		if byteCount < minResizeBytes || target.hasWarning {
			return
		}
		current = a.computeBudget(a.manager.listOwnImages())
		missingBytes := a.getHeadroomBytes(target, current) - target.GetSpace().AvailableBytes
		partBytes = min(byteCount, missingBytes, current.stepBytes)
	}
}

func (a *allocator) resize(target *image, stepBytes int64) {
	err := target.Resize(stepBytes)
	if config := &a.manager.config; err != nil && !target.hasWarning {
		config.Logger.Warn("cannot resize an image of layers", "directory", config.Directory, "error", err)
	}
	target.hasWarning = err != nil
	target.neededAt = time.Now()
}

// growNow gives an image its headroom before a job uses it. It returns the space, measured with no resize in progress.
func (a *allocator) growNow(target *image) volume.Space {
	target.mutex.Lock()
	defer target.mutex.Unlock()
	current := a.computeBudget(a.manager.listOwnImages())
	if stepBytes := a.planStep(target, current); stepBytes > 0 {
		a.grow(target, stepBytes, current)
	}
	return target.GetSpace()
}

// admitLayer returns errcode.NoSpace unless a new layer can take byteCount bytes of the host, and a few of target.
func (a *allocator) admitLayer(target *image, byteCount int64) error {
	space := target.GetSpace()
	if space.AvailableBytes < minLayerBytes {
		space = a.growNow(target)
	}
	if space.AvailableBytes < minLayerBytes || byteCount > 0 && a.computeBudget(nil).freeBytes < byteCount {
		return errcode.NoSpace.Errorf(
			"the disk of %s has no room for another layer; free space there, or discard a mount",
			a.manager.config.Directory,
		)
	} else if space.FreeInodeCount < temporaryInodeCount {
		return errcode.NoSpace.Errorf("the layers in %s have used all %d inodes; unmount or discard a mount",
			a.manager.config.Directory, space.InodeCount)
	}
	return nil
}

// reserveSpoolSpace evicts the cache if a spool of byteCount bytes would take the margin.
func (a *allocator) reserveSpoolSpace(byteCount int64) {
	freeBytes, totalBytes := volume.MeasureFilesystem(a.manager.getSpoolDirectory())
	if missingBytes := byteCount + a.getMarginBytes(totalBytes) - freeBytes; missingBytes > 0 {
		a.manager.config.ReclaimSpace(missingBytes)
	}
}

// repeat calls run until ctx ends: within the interval that it returned, or on a signal.
func repeat(ctx context.Context, signal <-chan struct{}, run func() time.Duration) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-signal:
		case <-tick.After(run()):
		}
	}
}
