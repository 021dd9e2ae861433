package layer

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/handles"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

const (
	usageCheckInterval = 50 * time.Millisecond
	// No layer grows by more than these in one idleInterval.
	idleGrowthBytes  = 4 << 30
	idleGrowthInodes = 64 << 10
	// fullTimeout is for how long the shared volume must be full before its largest layer is restricted.
	fullTimeout = time.Second
	// unlinkedCheckInterval is how often a read-only layer is measured while it has unlinked files.
	unlinkedCheckInterval = time.Second
)

// usageLimiter keeps one layer from taking the bytes or the inodes of the whole shared volume.
//
// A layer cannot have grown by more than the volume has, so it is walked only when that could put it over its limit.
type usageLimiter struct {
	manager *Manager
	// grownBytes and grownInodes sum up every increase of the volume's usage.
	grownBytes, grownInodes atomic.Int64
	restrictedCount         atomic.Int64

	// The other fields belong to checkLayers.
	used amount
	// hadSpaceAt is the last time at which the volume was not full.
	hadSpaceAt time.Time
	// startedAt is the start of this check, whose walks share one scan of /proc.
	startedAt time.Time
	// topConsumer is the layer that is restricted because it took most of a full volume, or nil.
	topConsumer *Layer
	// hasOverrun is true if the last check left a layer with usage.overrun.
	hasOverrun bool
}

func (w *usageLimiter) getGrowth() amount { return amount{w.grownBytes.Load(), w.grownInodes.Load()} }

func (w *usageLimiter) checkLayers() (interval time.Duration) {
	m := w.manager
	w.startedAt = time.Now()
	space := m.shared.GetSpace()
	w.grownBytes.Add(max(space.UsedBytes-w.used.bytes, 0))
	w.grownInodes.Add(max(space.InodeCount-w.used.inodes, 0))
	w.used = amount{space.UsedBytes, space.InodeCount}
	if space.AvailableBytes >= minLayerBytes || w.hadSpaceAt.IsZero() {
		w.hadSpaceAt = time.Now()
	}
	isFull := time.Since(w.hadSpaceAt) > fullTimeout && w.topConsumer == nil && w.canLendMargin() &&
		!w.hasFreeDiskSpace()
	limit := amount{m.config.CapacityBytes, m.config.InodeCount}
	hasLimitedLayer := w.topConsumer != nil || w.restrictedCount.Load() > 0 || w.hasOverrun
	if !isFull && !hasLimitedLayer && !w.used.exceeds(limit) {
		if w.used.exceeds(amount{limit.bytes - idleGrowthBytes, limit.inodes - idleGrowthInodes}) {
			return usageCheckInterval
		}
		return idleInterval
	}
	layers := m.listOpenLayers()
	w.hasOverrun = false
	for _, l := range layers {
		if !l.isShared() {
			continue
		}
		measured, isKnown := w.getBound(l)
		if isFull && measured.bytes > w.used.bytes/2 || !isKnown && measured.exceeds(l.getLimit()) {
			measured = w.measure(l)
		}
		if isFull && w.topConsumer == nil && measured.bytes > w.used.bytes/2 {
			w.blame(l, measured)
		}
		l.enforceLimit(measured)
		w.checkOverrun(l, measured)
	}
	if isFull {
		w.hadSpaceAt = time.Now()
	}
	if l := w.topConsumer; l != nil && (!l.isRestricted.Load() || w.hasFreeDiskSpace()) {
		l.usage.fairBytes.Store(0)
		w.topConsumer = nil
	}
	// Until its open files are flagged, the top consumer would take the margin too.
	isLent := w.topConsumer != nil && w.topConsumer.usage.isHeld.Load()
	if m.allocator.hasTopConsumer.Swap(isLent) != isLent {
		_ = w.setMargin() // It has succeeded at the start.
	}
	return usageCheckInterval
}

// checkOverrun sets and clears usage.overrun by a walk of its own, because measured may include what a restore has
// deleted since.
func (w *usageLimiter) checkOverrun(l *Layer, measured amount) {
	u := &l.usage
	wasOverrun := u.overrun.Load() != nil
	if !wasOverrun && l.isOverrun(measured) || wasOverrun && mayHaveShrunk(l) {
		l.updateOverrun(w.measure(l))
	}
	w.hasOverrun = w.hasOverrun || u.overrun.Load() != nil
}

// mayHaveShrunk reports whether another walk could end the overrun of l, and is due.
func mayHaveShrunk(l *Layer) bool {
	u := &l.usage
	if !u.mutex.TryLock() {
		return false
	}
	defer u.mutex.Unlock()
	return !l.isOverrun(u.measured) ||
		u.hasUnlinked && time.Since(u.measuredAt) > unlinkedCheckInterval && time.Now().After(u.nextWalkAt)
}

// getBound returns the most that a layer can use. If isKnown, it is the last measurement and no walk is due.
func (w *usageLimiter) getBound(l *Layer) (bound amount, isKnown bool) {
	u := &l.usage
	if !u.mutex.TryLock() {
		return amount{}, true
	}
	defer u.mutex.Unlock()
	growth := w.getGrowth()
	isChanged := u.measuredAt.IsZero() || l.subscription.GetCounts(false) != u.counts
	if !isChanged && growth.bytes == u.growth.bytes || time.Now().Before(u.nextWalkAt) {
		return u.measured, true
	}
	bound = amount{u.measured.bytes + growth.bytes - u.growth.bytes, u.measured.inodes}
	if isChanged { // Only bytes can be added with no event.
		bound.inodes += growth.inodes - u.growth.inodes
	}
	if l.isRestricted.Load() { // Its job may have deleted files.
		return bound, false
	}
	return amount{min(bound.bytes, w.used.bytes), min(bound.inodes, w.used.inodes)}, false
}

func (w *usageLimiter) measure(l *Layer) (measured amount) {
	var device uint64
	l.useOverlay(func(mount *overlay.Mount) { device = uint64(mount.GetSuperblock()) })
	_ = l.useVolume(func() error { // A closed layer has no usage.
		measured = l.measure(&l.usage.measurement, device, w.startedAt,
			func(*measurement, watch.Counts) bool { return false })
		return nil
	})
	return measured
}

// measureUnlinked returns the size of the files in an overlay that only descriptors and mappings keep.
func measureUnlinked(device uint64, since time.Time) (byteCount int64) {
	if device == 0 {
		return 0
	}
	found, _ := handles.FindSince(device, since) // They are left out.
	isCounted := map[uint64]bool{}
	for _, handle := range found {
		if handle.LinkCount == 0 && !isCounted[handle.Inode] {
			isCounted[handle.Inode] = true
			byteCount += handle.AllocatedSize
		}
	}
	return byteCount
}

func (w *usageLimiter) getMarginBytes() int64 {
	_, totalBytes := volume.MeasureFilesystem(w.manager.config.Directory)
	return getFullMarginBytes(totalBytes)
}

// hasFreeDiskSpace is true if the layers may grow by more than two margins. Their volume is then full only because
// the allocator is late.
func (w *usageLimiter) hasFreeDiskSpace() bool {
	return w.manager.allocator.computeBudget(nil).freeBytes > 2*w.getMarginBytes()
}

// canLendMargin is false if no other layer could use the margin, or if another program has taken it.
func (w *usageLimiter) canLendMargin() bool {
	m := w.manager
	hostFreeBytes, _ := volume.MeasureFilesystem(m.config.Directory)
	return m.getLayerCount() > 1 && (hostFreeBytes > w.getMarginBytes()*3/4 || !m.shared.IsImage())
}

// blame restricts the layer that has filled the disk until it frees a margin.
func (w *usageLimiter) blame(l *Layer, measured amount) {
	if marginBytes := w.getMarginBytes(); measured.bytes > 2*marginBytes {
		l.usage.fairBytes.Store(measured.bytes - marginBytes)
		l.enforceLimit(measured)
		w.topConsumer = l
	}
}

// setMargin keeps a device's margin by a limit. The allocator keeps that of an image.
func (w *usageLimiter) setMargin() error {
	shared := w.manager.shared
	if shared.IsImage() {
		return nil
	}
	_, totalBytes := volume.MeasureFilesystem(w.manager.config.Directory)
	return shared.SetLimit(shared.GetSpace().UsableBytes - w.manager.allocator.getMarginBytes(totalBytes))
}
