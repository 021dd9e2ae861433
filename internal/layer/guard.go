package layer

import (
	"context"
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

const (
	guardInterval  = 50 * time.Millisecond
	reliefInterval = 250 * time.Millisecond
	// Layers never get the margin. It is a sixteenth of a small filesystem, and the ballast half of that.
	maxMarginBytes  = 1 << 30
	maxBallastBytes = 32 << 20
	ballastName     = "ballast"
	// Space is reclaimed while less than this many margins are free, because a write cannot wait for it.
	headroomMarginCount = 4
)

// spaceGuard keeps sparse images from outgrowing the host's filesystem. See journal/full-host-disk.md.
//
// A volume accepts a write long before its image needs a block, and a failure then would lose the data. So each
// volume is limited to its usage plus the host's free space, less a margin and less the data that all volumes have
// accepted but not written. One writer cannot overrun that, however fast; the margin covers several for one tick.
// Against another program that takes the margin, images are preallocated, and a ballast file is released.
type spaceGuard struct {
	manager *Manager
	// allowanceBytes is by how much each layer may grow.
	allowanceBytes atomic.Int64
	pendingBytes   atomic.Int64
	isExhausted    atomic.Bool
	// wasExhausted asks for a check of the volumes, after any time without space.
	wasExhausted atomic.Bool
	tickCount    int

	// mutex serializes reclamation, and guards ballastBytes.
	mutex        sync.Mutex
	ballastBytes int64
}

// hostSpace describes the filesystem of Config.Directory.
type hostSpace struct {
	// freeBytes excludes what layers have accepted but not written, and so can be negative.
	freeBytes, marginBytes, ballastBytes int64
}

func (s hostSpace) getMissingBytes() int64 { return headroomMarginCount*s.marginBytes - s.freeBytes }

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

// useLayers calls use for each open layer, except one that is being closed.
func (g *spaceGuard) useLayers(use func(*Layer) error) {
	for _, layer := range g.manager.listOpenLayers() {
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
	g.tickCount++
	var pendingBytes int64
	g.useLayers(func(layer *Layer) error {
		layerBytes, err := layer.updateSpace(g.tickCount)
		pendingBytes += layerBytes
		return err
	})
	g.pendingBytes.Store(pendingBytes)
	g.mutex.Lock()
	space := g.reclaimSpace(0)
	if space.freeBytes > space.marginBytes+space.ballastBytes {
		g.resizeBallast(space.ballastBytes)
	}
	g.mutex.Unlock()
	g.useLayers((*Layer).updateLimit)
}

func (g *spaceGuard) readHostSpace() hostSpace {
	var stat unix.Statfs_t
	if unix.Statfs(g.manager.config.Directory, &stat) != nil {
		return hostSpace{marginBytes: maxMarginBytes}
	}
	marginBytes := min(int64(stat.Blocks)*stat.Bsize/16, maxMarginBytes)
	return hostSpace{int64(stat.Bavail)*stat.Bsize - g.pendingBytes.Load(), marginBytes, min(marginBytes/2, maxBallastBytes)}
}

// reclaimSpace tries to free byteCount bytes beyond the headroom, and sets the allowance. The caller holds mutex.
func (g *spaceGuard) reclaimSpace(byteCount int64) hostSpace {
	config := &g.manager.config
	space := g.readHostSpace()
	if missingBytes := byteCount + space.getMissingBytes(); missingBytes > 0 && config.ReclaimSpace != nil {
		config.ReclaimSpace(missingBytes)
		space = g.readHostSpace()
	}
	allowanceBytes := max(space.freeBytes-space.marginBytes, 0)
	g.allowanceBytes.Store(allowanceBytes)
	g.manager.metrics.allowanceBytes.Set(float64(allowanceBytes))
	if allowanceBytes == 0 || g.isExhausted.Load() {
		g.wasExhausted.Store(true)
	}
	if isExhausted := allowanceBytes == 0; g.isExhausted.Swap(isExhausted) != isExhausted && isExhausted {
		config.Logger.Warn("the host's disk is full; writers get ENOSPC", "directory", config.Directory)
	}
	return space
}

// reserveSpace prepares for writing back a volume, or for spooling byteCount bytes.
// The ballast goes only now and in steps, because a program that is still filling the disk takes whatever is free.
func (g *spaceGuard) reserveSpace(byteCount int64) {
	if byteCount == 0 && g.readHostSpace().freeBytes > maxBallastBytes {
		return // A checkpoint does not wait for a routine reclamation.
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if space := g.reclaimSpace(byteCount); space.freeBytes < 0 {
		g.resizeBallast(max(g.ballastBytes+space.freeBytes-space.ballastBytes/2, 0))
	} else if space.freeBytes < space.ballastBytes/4 {
		g.resizeBallast(min(g.ballastBytes, space.ballastBytes/2))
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

// relievePressure writes back accepted data while there is still space for it,
// and returns the blocks of deleted files to the host.
func (g *spaceGuard) relievePressure() {
	if g.isExhausted.Load() {
		g.useLayers(func(layer *Layer) error {
			if delayedBytes, err := layer.volume.GetDelayedBytes(); err != nil || delayedBytes == 0 {
				return err
			}
			g.reserveSpace(0)
			return layer.volume.Sync()
		})
	}
	if g.wasExhausted.Swap(false) {
		g.useLayers(func(layer *Layer) error {
			layer.probeVolume()
			return nil
		})
	}
	if g.readHostSpace().getMissingBytes() > 0 {
		g.useLayers((*Layer).trimImage)
	}
}
