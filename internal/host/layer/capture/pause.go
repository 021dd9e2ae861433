package capture

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

const (
	// A pause that has missed a writer ends after minRoundCount scans and its timeout, which grows fourfold each time.
	firstPauseTimeout = 5 * time.Millisecond
	maxPauseTimeout   = 1280 * time.Millisecond
	minRoundCount     = 3
	maxPauseCount     = 7
	// maxLockingPauseCount pauses with inode locks precede a freeze, unless a busy file is mapped.
	maxLockingPauseCount = 3
	// maxBusyPathCount bounds the locks of a pause, each of which takes a thread. One of them holds a writer that
	// cycles through any number of files.
	maxBusyPathCount = 256
)

// Pause says what Config.StartPause holds, besides the mount's opens.
type Pause struct {
	// LockedPaths are files and directories, relative to the mount's root, whose changes by system calls wait.
	LockedPaths []string
	// IsFreezing holds every write to the volume, by other mounts and through mappings too.
	IsFreezing bool
}

// takePaused repeats tryOnce in pauses, each of which may hold more than the last.
//
// A freeze is the last resort: it stalls the volume's other mounts, and any stalled write of theirs prevents it. But
// nothing else holds a store through a mapping, or a job that never changes one inode twice and opens nothing.
func (c *Capture) takePaused(ctx context.Context) (err error) {
	var lockingCount int
	var freezeErr error
	for pauseCount := range maxPauseCount {
		// The pause then has to examine and copy only what changes from here on.
		if err = c.tryOnce(ctx, nil); !errors.Is(err, snapshot.ErrChanged) {
			return err
		}
		var pause Pause
		switch {
		case freezeErr == nil && c.shouldFreeze(lockingCount):
			pause.IsFreezing = true
		case pauseCount > 0 || c.hasBusyLargeFile: // Holding only opens would read that file in vain.
			pause.LockedPaths = c.busyPaths
			lockingCount++
		}
		resume, startErr := c.tracker.config.StartPause(ctx, pause)
		if errors.Is(startErr, errcode.Unavailable) && ctx.Err() == nil {
			freezeErr = startErr // Further locks may still hold the job.
			continue
		} else if startErr != nil {
			return startErr
		}
		err = c.tryPaused(ctx, pause, resume, min(firstPauseTimeout<<(2*pauseCount), maxPauseTimeout))
		if !errors.Is(err, snapshot.ErrChanged) {
			return err
		}
	}
	if freezeErr != nil {
		return freezeErr
	}
	return errcode.Unavailable.Errorf("the mount changed during each of %d pauses of its writers; "+
		"retry, or stop the job's writes: %s", maxPauseCount, err.Error())
}

// tryPaused repeats tryOnce in a pause that has started, and then calls resume.
func (c *Capture) tryPaused(ctx context.Context, pause Pause, resume func(), timeout time.Duration) (err error) {
	start := time.Now()
	idle := make(map[signature]bool, len(c.files))
	for _, file := range c.files {
		idle[file.node.signature] = true
	}
	c.isPaused = true
	c.isFrozen = pause.IsFreezing
	c.WasPaused = true
	defer func() {
		resume()
		c.isPaused = false
		c.isFrozen = false
		c.tracker.config.ObservePause(time.Since(start))
	}()
	for round := 0; round < minRoundCount || time.Since(start) < timeout; round++ {
		failpoint.Reach("capture-frozen")
		err = c.tryOnce(ctx, idle)
		if !errors.Is(err, snapshot.ErrChanged) {
			break
		}
	}
	return err
}

// shouldFreeze reports whether another pause with inode locks, after lockingCount of them, is unlikely to suffice.
func (c *Capture) shouldFreeze(lockingCount int) bool {
	if c.needsFreeze || lockingCount >= maxLockingPauseCount {
		return true
	}
	return lockingCount > 0 && c.hasBusyMapping()
}

// hasBusyMapping reports whether one of busyPaths is an open file with a shared, writable mapping.
func (c *Capture) hasBusyMapping() bool {
	var paths []string
	for _, file := range c.files {
		if file.node.isOpen && slices.Contains(c.busyPaths, file.path) {
			paths = append(paths, file.path)
		}
	}
	return len(paths) > 0 && slices.Contains(c.tracker.config.PrepareSearch(paths)(), MappedAccess)
}

// scan is Tracker.scan, and puts what has changed since the capture's last scan first in busyPaths.
func (c *Capture) scan(ctx context.Context) error {
	previous := c.tracker.index.root
	if err := c.tracker.scan(ctx); err != nil || c.root == nil {
		return err
	}
	paths := appendBusyPaths(nil, "", previous, c.tracker.index.root)
	for _, path := range c.busyPaths {
		if len(paths) < maxBusyPathCount && !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	c.busyPaths = paths
	return nil
}

// appendBusyPaths adds the files and directories that differ between two versions of path, and may change again.
// Either version may be nil. It omits a new file that is closed, whose directory has changed too.
func appendBusyPaths(paths []string, path string, before, after *node) []string {
	if after == nil || after == before || len(paths) == maxBusyPathCount || path == indexName {
		return paths
	}
	isNew := before == nil || before.inode != after.inode
	isLockable := after.kind == kindDirectory || after.kind == kindFile && (after.isOpen || !isNew)
	if isLockable && (isNew || before.signature != after.signature) {
		paths = append(paths, path)
	}
	pairChildren(before, after, func(name string, before, after *node) {
		paths = appendBusyPaths(paths, snapshot.JoinPath(path, name), before, after)
	})
	return paths
}
