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
// volume is limited to its usage plus an allowance, which is its share of the blocks that are free, allocated on the
// host, and not owed to accepted data. The kernel enforces the limit; a guard that is late or dead only causes ENOSPC.
type spaceGuard struct {
	manager *Manager
	loops   sync.WaitGroup
	// allowanceBytes is by how much each layer may grow.
	allowanceBytes atomic.Int64
	budget         atomic.Pointer[budget]
	// isAllocated is true once backing.Filesystem.AllocateUnmasked has succeeded.
	isAllocated atomic.Bool
	// imageCount includes layers that are not open, whose overlays may have survived an earlier Manager.
	imageCount atomic.Int64
	// isShrinking keeps the allowance from rising into blocks that are about to be masked.
	isShrinking atomic.Bool
	// wasExhausted asks for a check of the volumes, after any time without space.
	wasExhausted atomic.Bool

	// limitMutex serializes updateLimits, and guards tickCount.
	limitMutex sync.Mutex
	tickCount  int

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

// updateLimits waits for no I/O, so that a fast writer's limit keeps ahead of it.
func (g *spaceGuard) updateLimits() {
	g.limitMutex.Lock()
	defer g.limitMutex.Unlock()
	g.tickCount++
	layers := g.manager.listOpenLayers()
	var pendingBytes int64
	// The layers come first: data that is written back in between is then counted twice, and not missed.
	g.useLayers(layers, func(layer *Layer) error {
		layerBytes, err := layer.updateSpace(g.tickCount, len(layers))
		pendingBytes += layerBytes
		return err
	})
	layerCount := max(int64(len(layers)), g.imageCount.Load())
	current := computeBudget(g.manager.backing.GetSpace(), pendingBytes, layerCount, g.manager.config.MaxHeadroomBytes)
	if !g.isAllocated.Load() {
		current.allowanceBytes = 0
	} else if g.isShrinking.Load() {
		current.allowanceBytes = min(current.allowanceBytes, g.allowanceBytes.Load())
	}
	previousBytes := g.allowanceBytes.Swap(current.allowanceBytes)
	g.useLayers(layers, (*Layer).updateLimit)
	g.budget.Store(&current)
	g.manager.metrics.freeBytes.Set(float64(current.freeBytes))
	g.manager.metrics.headroomBytes.Set(float64(current.spareBytes))
	if current.allowanceBytes == 0 || previousBytes == 0 {
		g.wasExhausted.Store(true)
	}
	if current.allowanceBytes == 0 && previousBytes > 0 {
		g.manager.config.Logger.Warn("the host's disk is full; writers get ENOSPC", "directory", g.manager.config.Directory)
	}
}

// resizeBacking evicts the cache if space is short, and moves the spare space to the headroom.
func (g *spaceGuard) resizeBacking() {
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
	case time.Since(g.neededAt) > shrinkDelay:
		err = g.shrinkBacking()
	default:
		return
	}
	if err != nil && !g.hasWarning {
		config.Logger.Warn("cannot resize the layers' backing filesystem", "directory", config.Directory, "error", err)
	}
	g.hasWarning = err != nil
	g.updateLimits()
}

// shrinkBacking returns the space beyond the headroom. The limits never include it, once they are up to date: the first
// update lowers them, and the second counts what was accepted until then.
func (g *spaceGuard) shrinkBacking() error {
	g.neededAt = time.Now()
	if g.manager.hasUnguardedVolume() {
		return nil
	}
	g.isShrinking.Store(true)
	defer g.isShrinking.Store(false)
	g.updateLimits()
	g.updateLimits()
	if excessBytes := -g.budget.Load().resizeBytes; excessBytes > 0 {
		return g.manager.backing.Shrink(excessBytes)
	}
	return nil
}

// prepareSpace does at once what the periodic calls would do, for a start-up or a fork that finds no space.
func (g *spaceGuard) prepareSpace() {
	g.countImages()
	g.updateLimits()
	g.resizeBacking()
}

func (g *spaceGuard) countImages() {
	ids, _ := g.manager.List() // The open layers are counted anyway.
	g.imageCount.Store(int64(len(ids)))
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
