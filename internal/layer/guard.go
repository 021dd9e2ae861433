package layer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	guardInterval  = 20 * time.Millisecond
	reliefInterval = 250 * time.Millisecond
	// shrinkDelay is for how long free space must exceed the headroom before it is returned to the host.
	shrinkDelay = time.Second
)

// spaceGuard keeps the volumes from accepting more than the backing filesystem can hold, and resizes that.
// See journal/full-host-disk.md.
//
// A volume accepts a write long before its image needs a block, and a failure then would lose the data. So each
// volume is limited to its usage plus an allowance. Together the allowances never exceed the blocks that are free,
// allocated on the host, and not owed to accepted data: space moves between layers by lowering one limit before raising
// another. The kernel enforces the limits; a guard that is late or dead only causes ENOSPC.
type spaceGuard struct {
	manager   *Manager
	loops     sync.WaitGroup
	startedAt time.Time
	// budget is stored under limitMutex.
	budget atomic.Pointer[budget]
	// isAllocated is true once backing.Filesystem.AllocateUnmasked has succeeded.
	isAllocated atomic.Bool
	// images includes layers that are not open, whose overlays may have survived an earlier Manager.
	images imageTable
	// arrivingCount is the number of admitted layers that are not open yet.
	arrivingCount atomic.Int64
	// wasExhausted asks for a check of the volumes, after any time without space.
	wasExhausted atomic.Bool

	// admissionMutex keeps a fork from taking the growth that another has waited for.
	admissionMutex sync.Mutex

	// limitMutex serializes updateLimits, and guards the fields below.
	limitMutex sync.Mutex
	// unassignedBytes are the spare bytes that no layer was granted at the last update.
	unassignedBytes int64
	// updatedAt is when the last update started.
	updatedAt time.Time
	unguarded map[string]unguardedVolume

	// resizeMutex serializes resizeBacking, and guards the fields below.
	resizeMutex sync.Mutex
	// neededAt is the last time at which there was no excess.
	neededAt   time.Time
	hasWarning bool
}

func runPeriodically(ctx context.Context, interval time.Duration, run func()) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			run()
		}
	}
}

// useLayers calls use for each of the layers, except one that is closed or being closed.
func (g *spaceGuard) useLayers(layers []*Layer, use func(*Layer) error) {
	for _, layer := range layers {
		if !layer.lifetime.TryRLock() {
			continue
		}
		if !layer.isClosed {
			if err := use(layer); err != nil {
				g.manager.config.Logger.Debug("cannot manage the space of a layer", "layer", layer.id, "error", err)
			}
		}
		layer.lifetime.RUnlock()
	}
}

func (g *spaceGuard) getTick() int { return int(time.Since(g.startedAt) / guardInterval) }

// updateLimits leaves I/O to the background, so that a fast writer's limit keeps ahead of it.
func (g *spaceGuard) updateLimits() {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	g.updateLimitsLocked()
}

func (g *spaceGuard) updateLimitsLocked() {
	g.updatedAt = time.Now()
	// A layer that opens between these calls is counted twice, and not missed.
	arrivingCount := g.arrivingCount.Load()
	tick, layers := g.getTick(), g.manager.listOpenLayers()
	// The layers come first: data that is written back in between is then counted twice, and not missed.
	g.useLayers(layers, func(layer *Layer) error {
		isMeasured, err := layer.updateSpace(tick, len(layers))
		if isMeasured {
			delete(g.unguarded, layer.id)
		}
		return err
	})
	pendingBytes, unguardedBytes := g.sumUnguardedVolumes(tick)
	for _, layer := range layers {
		pendingBytes += layer.space.getOwedBytes()
	}
	layerCount := max(int64(len(layers))+arrivingCount, g.images.getCount())
	space := g.manager.backing.GetSpace()
	current, previous := computeBudget(space, pendingBytes, layerCount, g.getReserve(layers, arrivingCount), &g.manager.config), g.budget.Load()
	if !g.isAllocated.Load() {
		current.sharedBytes, current.admissibleCount = 0, 0
	} else if space.IsShrinking { // Lowering the limits would be spurious, and unassignedBytes bounds their rise.
		current.sharedBytes = max(current.sharedBytes, previous.sharedBytes)
	}
	g.unassignedBytes = current.spareBytes - unguardedBytes
	g.assignAllowances(layers, &current, tick)
	g.budget.Store(&current)
	g.manager.metrics.freeBytes.Set(float64(current.freeBytes))
	g.manager.metrics.headroomBytes.Set(float64(current.spareBytes))
	hadSpace := previous != nil && previous.sharedBytes > 0
	if current.sharedBytes == 0 || !hadSpace {
		g.wasExhausted.Store(true)
	}
	if current.sharedBytes == 0 && hadSpace {
		g.manager.config.Logger.Warn("the host's disk is full; writers get ENOSPC", "directory", g.manager.config.Directory)
	}
}

// assignAllowances sets the limits, and deducts all grants from unassignedBytes. It may be interrupted at any point.
func (g *spaceGuard) assignAllowances(layers []*Layer, current *budget, tick int) {
	var totalWeight int64
	for _, layer := range layers {
		totalWeight += layer.space.getWeight(tick)
	}
	getAllowance := func(layer *Layer) int64 { return current.getAllowance(layer.space.getWeight(tick), totalWeight) }
	g.useLayers(layers, func(layer *Layer) error {
		err := layer.initializeLimit()
		layer.lowerLimit(getAllowance(layer)) // The space that it releases is usually for the next update.
		return err
	})
	for _, layer := range layers {
		g.unassignedBytes -= layer.space.grantedBytes.Load()
	}
	g.useLayers(layers, func(layer *Layer) error {
		weight := layer.space.getWeight(tick)
		layer.raiseLimit(getAllowance(layer), &g.unassignedBytes, func(byteCount int64) int64 { return current.getDirtyLimit(byteCount, weight) })
		return nil
	})
}

// resizeBacking evicts the cache if space is short, and moves the spare space to the headroom. It reports whether
// the backing filesystem grew.
func (g *spaceGuard) resizeBacking() (hasGrown bool) {
	g.resizeMutex.Lock()
	defer g.resizeMutex.Unlock()
	config, filesystem, current := &g.manager.config, g.manager.backing, g.budget.Load()
	if current.missingBytes > 0 && config.ReclaimSpace != nil {
		config.ReclaimSpace(current.missingBytes)
	}
	if current.resizeBytes >= 0 {
		g.neededAt = time.Now()
	}
	var err error
	switch {
	case !g.isAllocated.Load():
		err = filesystem.AllocateUnmasked()
		g.isAllocated.Store(err == nil)
	case current.resizeBytes > 0:
		err = filesystem.Grow(current.resizeBytes)
		hasGrown = err == nil
	case time.Since(g.neededAt) > shrinkDelay:
		err = g.shrinkBacking()
	default:
		return false
	}
	if err != nil && !g.hasWarning {
		config.Logger.Warn("cannot resize the layers' backing filesystem", "directory", config.Directory, "error", err)
	}
	g.hasWarning = err != nil
	g.updateLimits()
	return hasGrown
}

// shrinkBacking returns the space beyond the headroom that no layer was granted.
func (g *spaceGuard) shrinkBacking() error {
	g.neededAt = time.Now()
	if g.manager.hasUnguardedVolume() {
		return nil
	}
	g.limitMutex.Lock()
	g.updateLimitsLocked()
	excessBytes := min(-g.budget.Load().resizeBytes, g.unassignedBytes)
	if excessBytes > 0 {
		g.manager.backing.AnnounceShrink(excessBytes)
		g.updateLimitsLocked() // No new layer may be admitted against these bytes either.
	}
	g.limitMutex.Unlock()
	if excessBytes <= 0 {
		return nil
	}
	return g.manager.backing.Shrink(excessBytes)
}

// prepareSpace does at once what the periodic calls would do, for a start-up or a fork that finds no space.
func (g *spaceGuard) prepareSpace() (hasGrown bool) {
	g.countImages()
	g.updateLimits()
	return g.resizeBacking()
}

func (g *spaceGuard) countImages() {
	if ids, err := g.images.update(g.manager); err == nil { // The open layers are counted anyway.
		g.forgetUnmountedVolumes(ids)
	}
}

// relievePressure looks for failed volumes, and frees the blocks of deleted files without waiting for a commit.
func (g *spaceGuard) relievePressure() {
	g.countImages()
	layers := g.manager.listOpenLayers()
	if g.wasExhausted.Swap(false) {
		g.useLayers(layers, func(layer *Layer) error {
			layer.probeVolume()
			return nil
		})
	}
	if g.budget.Load().missingBytes > 0 {
		g.useLayers(layers, (*Layer).trimImage)
	}
}
