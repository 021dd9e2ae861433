package layer

import (
	"cmp"
	"context"
	"errors"
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	guardInterval = 50 * time.Millisecond
	// emptyVolumeBytes is the usage of a mounted volume with no files, which MaxBytes does not count.
	emptyVolumeBytes = 32 << 10
	// The margin is never given to layers, and the ballast is released when another program takes the margin.
	// On a small filesystem they are a sixteenth and a thirty-second of its size.
	maxMarginBytes  = 1 << 30
	maxBallastBytes = 32 << 20
	ballastName     = "ballast"
	trimInterval    = time.Second
	minTrimBytes    = 4 << 20
)

// spaceGuard keeps sparse images from outgrowing the host's filesystem.
//
// A volume accepts a write long before its image needs a block, and a failure then would lose the data. So each
// volume is limited to its usage plus the host's free space, less a margin and less the data that all volumes have
// accepted but not written. One writer cannot overrun that, however fast; the margin covers several for one tick.
type spaceGuard struct {
	manager *Manager
	// allowanceBytes is by how much each layer may grow.
	allowanceBytes atomic.Int64
	pendingBytes   atomic.Int64
	isExhausted    atomic.Bool

	// mutex serializes reclamation, and guards ballastBytes.
	mutex        sync.Mutex
	ballastBytes int64
}

// layerSpace is the guard's state for one layer.
type layerSpace struct {
	mutex    sync.Mutex
	maxBytes int64
	usage    volume.Usage
	// limitBytes is the volume's limit, or 0 if it is not set.
	limitBytes         int64
	pendingBytes       int64
	isJournalAllocated bool
}

func (g *spaceGuard) run(ctx context.Context) {
	ticker := time.NewTicker(guardInterval)
	defer ticker.Stop()
	var trimmer sync.WaitGroup
	defer trimmer.Wait()
	trimmer.Go(func() { g.trimLayers(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			g.updateLimits()
		}
	}
}

// useLayers calls use for each open layer, except one that is being closed.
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

func (g *spaceGuard) updateLimits() {
	layers := g.manager.listOpenLayers()
	var pendingBytes int64
	g.useLayers(layers, func(layer *Layer) error {
		layer.space.mutex.Lock()
		defer layer.space.mutex.Unlock()
		err := layer.measureSpace()
		pendingBytes += layer.space.pendingBytes
		return err
	})
	g.pendingBytes.Store(pendingBytes)
	g.reserveSpace(0)
	g.useLayers(layers, func(layer *Layer) error {
		layer.space.mutex.Lock()
		defer layer.space.mutex.Unlock()
		return layer.applyLimit()
	})
}

// readHostSpace returns the free space that no layer has been promised, and the margin.
func (g *spaceGuard) readHostSpace() (freeBytes, marginBytes int64) {
	var stat unix.Statfs_t
	if unix.Statfs(g.manager.config.Directory, &stat) != nil {
		return 0, maxMarginBytes
	}
	return int64(stat.Bavail)*stat.Bsize - g.pendingBytes.Load(), min(int64(stat.Blocks)*stat.Bsize/16, maxMarginBytes)
}

// reserveSpace tries to keep byteCount bytes free beyond the margin and the writers' headroom, and sets the allowance.
func (g *spaceGuard) reserveSpace(byteCount int64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	freeBytes, marginBytes := g.readHostSpace()
	// The headroom is reclaimed ahead of need, because a write that finds no space cannot wait for it.
	if missingBytes := byteCount + 4*marginBytes - freeBytes; missingBytes > 0 && g.manager.config.ReclaimSpace != nil {
		g.manager.config.ReclaimSpace(missingBytes)
		freeBytes, _ = g.readHostSpace()
	}
	ballastBytes := min(marginBytes/2, maxBallastBytes)
	if freeBytes < ballastBytes/4 {
		// It goes in steps, so that a program that is still filling the disk does not get all of it.
		g.resizeBallast(max(g.ballastBytes-ballastBytes/2, 0))
	} else if freeBytes > marginBytes+ballastBytes {
		g.resizeBallast(ballastBytes)
	}
	allowanceBytes := max(freeBytes-marginBytes, 0)
	g.allowanceBytes.Store(allowanceBytes)
	g.manager.metrics.allowanceBytes.Set(float64(allowanceBytes))
	if isExhausted := allowanceBytes == 0; g.isExhausted.Swap(isExhausted) != isExhausted && isExhausted {
		g.manager.config.Logger.Warn("the host's disk is full; writers get ENOSPC", "directory", g.manager.config.Directory)
	}
}

func (g *spaceGuard) resizeBallast(size int64) {
	if size == g.ballastBytes {
		return
	}
	file, err := os.OpenFile(g.manager.getPath(ballastName), os.O_RDWR|os.O_CREATE, 0o600)
	if err == nil {
		if err = file.Truncate(size); err == nil && size > g.ballastBytes {
			err = unix.Fallocate(int(file.Fd()), 0, 0, size)
		} else if err == nil {
			err = file.Sync() // ext4 reuses freed blocks only after a commit.
		}
		err = errors.Join(err, file.Close())
	}
	if g.ballastBytes = size; err != nil {
		g.manager.config.Logger.Warn("cannot resize the ballast file", "size", size, "error", err)
	}
}

// trimLayers returns the blocks of deleted files to the host while its space is low.
func (g *spaceGuard) trimLayers(ctx context.Context) {
	ticker := time.NewTicker(trimInterval)
	defer ticker.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
		if freeBytes, marginBytes := g.readHostSpace(); freeBytes >= 4*marginBytes {
			continue
		}
		g.useLayers(g.manager.listOpenLayers(), func(layer *Layer) error {
			usage, usageErr := layer.volume.GetUsage()
			allocatedBytes, err := volume.GetAllocatedBytes(g.manager.getImagePath(layer.id))
			if err = errors.Join(err, usageErr); err != nil || allocatedBytes-usage.UsedBytes < minTrimBytes {
				return err
			}
			return layer.volume.Trim()
		})
	}
}

// measureSpace updates the usage and the pending bytes. The caller holds space.mutex.
func (l *Layer) measureSpace() error {
	space := &l.space
	usage, err := l.volume.GetUsage()
	if err != nil || usage == space.usage && space.pendingBytes == 0 {
		return err
	}
	space.usage = usage
	path := l.manager.getImagePath(l.id)
	if !space.isJournalAllocated && usage.UsedBytes > emptyVolumeBytes {
		space.isJournalAllocated = volume.AllocateJournal(path) == nil // It is tried again at the next change.
	}
	delayedBytes, delayedErr := l.volume.GetDelayedBytes()
	allocatedBytes, err := volume.GetAllocatedBytes(path)
	// fallocate in the volume takes blocks that are not delayed, and that the image does not have either.
	space.pendingBytes = max(delayedBytes, usage.UsedBytes-emptyVolumeBytes-allocatedBytes)
	return errors.Join(delayedErr, err)
}

// applyLimit sets the volume's limit from its quota and the allowance. The caller holds space.mutex.
func (l *Layer) applyLimit() error {
	space := &l.space
	allowanceBytes := l.manager.guard.allowanceBytes.Load()
	quotaBytes := cmp.Or(space.maxBytes, math.MaxInt64-emptyVolumeBytes) + emptyVolumeBytes
	limitBytes := min(quotaBytes, space.usage.UsedBytes+allowanceBytes)
	// The limit is set a little low and left alone while it stays close, so that idle layers cost no write.
	if space.limitBytes != 0 && space.limitBytes <= limitBytes && space.limitBytes >= min(quotaBytes, space.usage.UsedBytes+allowanceBytes*3/4) {
		return nil
	}
	space.limitBytes = min(quotaBytes, space.usage.UsedBytes+allowanceBytes*7/8)
	err := l.volume.SetLimit(space.usage, space.limitBytes)
	if err != nil {
		space.limitBytes = 0
	}
	return err
}

// withoutLimit lifts the volume's limit during use, and then applies it. No job may be writing.
func (l *Layer) withoutLimit(use func() error) error {
	l.space.mutex.Lock()
	defer l.space.mutex.Unlock()
	if err := l.measureSpace(); err != nil {
		return err
	}
	if l.space.limitBytes != 0 || l.volume.WasAttached {
		if err := l.volume.SetLimit(l.space.usage, l.space.usage.TotalBytes); err != nil {
			return err
		}
	}
	l.space.limitBytes = 0
	return errors.Join(use(), l.applyLimit())
}
