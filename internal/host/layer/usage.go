package layer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/volume"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/linux/watch"
)

const (
	walkHelperCount = 7
	// temporaryInodeCount exceeds the temporary files that a writer such as a restore deletes after ENOSPC.
	temporaryInodeCount = 256
	// releasePollInterval is how soon a job can delete a file that it was writing when it reached its limit.
	releasePollInterval = time.Millisecond
)

// amount is a use of a filesystem, or a limit on it.
type amount struct{ bytes, inodes int64 }

func (a amount) exceeds(limit amount) bool { return a.bytes > limit.bytes || a.inodes > limit.inodes }

// usage is what a layer in the shared volume takes. No kernel mechanism counts that, so it is measured by a walk.
type usage struct {
	// extraBytes and extraInodes are those of WithExtraSpace. fairBytes, unless it is 0, replaces the limit on bytes.
	extraBytes, extraInodes, fairBytes atomic.Int64
	// isHeld is true while a restriction has flagged the open files.
	isHeld           atomic.Bool
	restrictionCount atomic.Int64
	// overrun is set while a job is far beyond its limit despite the restriction. isRestoring suspends it.
	overrun     atomic.Pointer[error]
	isRestoring atomic.Bool

	// The limits follow the embedded measurement. reported serves all other callers, and omits unlinked files.
	measurement
	reported measurement
}

// measurement is the result of the last walk of a layer.
type measurement struct {
	// mutex is held during a walk, and guards the fields below. counts and growth are those at its start.
	mutex    sync.Mutex
	measured amount
	counts   watch.Counts
	growth   amount
	// hasUnlinked is true if measured includes unlinked files, which free their space with no event.
	hasUnlinked bool
	// measuredAt is zero before the first walk, and the usageLimiter starts none before nextWalkAt.
	measuredAt, nextWalkAt time.Time
}

func (l *Layer) getMaxBytes() int64 {
	if maxBytes := l.getRecord().MaxBytes; maxBytes != 0 {
		return maxBytes
	}
	return l.manager.config.CapacityBytes
}

func (l *Layer) getLimit() amount {
	limit := amount{l.getMaxBytes(), l.manager.config.InodeCount}
	if fairBytes := l.usage.fairBytes.Load(); fairBytes != 0 {
		limit.bytes = min(limit.bytes, fairBytes)
	}
	return amount{limit.bytes + l.usage.extraBytes.Load(), limit.inodes + l.usage.extraInodes.Load()}
}

// measure walks the layer and updates u, unless isCurrent accepts u. If device is the overlay's number, it also counts
// the files that jobs had unlinked and still used at some time after since.
func (l *Layer) measure(
	u *measurement, device uint64, since time.Time, isCurrent func(last *measurement, counts watch.Counts) bool,
) amount {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	counts := l.subscription.GetCounts(true)
	if isCurrent(u, counts) {
		return u.measured
	}
	u.counts = counts
	u.growth = l.manager.usageLimiter.getGrowth()
	u.measuredAt = time.Now()
	var byteCount, inodeCount atomic.Int64
	var linked sync.Map
	addEntry := func(entry fd.Entry) error {
		var stat unix.Stat_t
		err := unix.Fstatat(entry.Parent, entry.Name, &stat, unix.AT_SYMLINK_NOFOLLOW)
		isCounted := err != nil
		if stat.Nlink > 1 && entry.Type != unix.DT_DIR {
			_, isCounted = linked.LoadOrStore(stat.Ino, nil)
		}
		if !isCounted {
			byteCount.Add(stat.Blocks * 512)
			inodeCount.Add(1)
		}
		return nil
	}
	enter := func(_ int, entry fd.Entry) error { return addEntry(entry) }
	walker := fd.Walker{HelperCount: walkHelperCount, Visit: addEntry, Enter: enter}
	// What cannot be read is left out.
	_ = walker.Walk(l.manager.lifetime, l.root, ".")
	// An empty layer has five blocks.
	u.measured = amount{max(byteCount.Load()-5*volume.BlockSize, 0), inodeCount.Load()}
	unlinkedBytes := measureUnlinked(device, since)
	u.measured.bytes += unlinkedBytes
	u.hasUnlinked = unlinkedBytes > 0
	u.nextWalkAt = time.Now().Add(4 * time.Since(u.measuredAt))
	return u.measured
}

// UsedBytes returns the space that the layer's data and directories take.
func (l *Layer) UsedBytes() (usedBytes int64, err error) {
	err = l.useVolume(func() error {
		usedBytes = l.getUsage().bytes
		return nil
	})
	return usedBytes, err
}

// getUsage runs inside useVolume.
func (l *Layer) getUsage() amount {
	if !l.isShared() {
		space := l.volume.GetSpace()
		return amount{max(space.UsedBytes, 0), space.InodeCount}
	}
	return l.measure(&l.usage.reported, 0, time.Time{}, func(last *measurement, counts watch.Counts) bool {
		return counts == last.counts && time.Since(last.measuredAt) < time.Second // A mapping causes no event.
	})
}

// GetFreeSpace returns how much the layer may grow before it reaches a limit.
func (l *Layer) GetFreeSpace() (byteCount, inodeCount int64, err error) {
	err = l.useVolume(func() error {
		used := l.getUsage()
		limit := l.getLimit()
		byteCount = limit.bytes - used.bytes
		inodeCount = l.volume.GetSpace().FreeInodeCount
		if l.isShared() {
			inodeCount = min(inodeCount, limit.inodes-used.inodes)
		}
		return nil
	})
	return byteCount, inodeCount, err
}

// isOverLimit measures the layer again only if a job may have freed space.
func (l *Layer) isOverLimit(device uint64) bool {
	return l.measure(&l.usage.measurement, device, time.Now(), func(last *measurement, counts watch.Counts) bool {
		return counts.Removals == last.counts.Removals && !last.measuredAt.IsZero()
	}).exceeds(l.getLimit())
}

// IsLimitedByQuota is true if the layer is at a limit of its own, or if its volume has almost no free inode.
// Otherwise an ENOSPC ends once the host has space.
func (l *Layer) IsLimitedByQuota() (isLimited bool) {
	_ = l.useVolume(func() error { // A closed layer has no limit.
		space := l.volume.GetSpace()
		isLimited = space.FreeInodeCount < temporaryInodeCount || !l.isShared() && space.GrowableBytes == 0 ||
			l.isRestricted.Load()
		return nil
	})
	return isLimited
}

// WithExtraSpace raises the layer's limits while run runs. A layer with MaxBytes gets at most that much more, and
// volume.RestoreSpareCount more inodes. Calls must not overlap. A crash restores the limits too.
func (l *Layer) WithExtraSpace(extraBytes, extraInodes int64, run func() error) error {
	setExtraSpace := func(extra amount) error {
		return l.useVolume(func() error {
			l.usage.extraBytes.Store(extra.bytes)
			l.usage.extraInodes.Store(extra.inodes)
			if l.isShared() {
				return nil
			}
			defer l.manager.allocator.growNow(l.volume)
			if extra.inodes > 0 {
				l.volume.LendRestoreSpares()
			} else {
				l.volume.RefillRestoreSpares()
			}
			return l.volume.SetLimit(l.getLimit().bytes)
		})
	}
	defer setExtraSpace(amount{}) //nolint:errcheck // It fails only for a layer that is closed.
	if err := setExtraSpace(amount{extraBytes, extraInodes}); err != nil {
		return err
	}
	return run()
}

// SetRestoring says whether the layer may hold both versions of a restore's files. Only a writable mount can delete
// one of them, so no usage makes CheckVolume fail meanwhile. A layer over its limit is still restricted.
func (l *Layer) SetRestoring(isRestoring bool) {
	if l.usage.isRestoring.Load() != isRestoring {
		l.usage.overrun.Store(nil)
		l.usage.isRestoring.Store(isRestoring)
	}
}

// isOverrun reports whether a usage of measured must make the mount read-only.
func (l *Layer) isOverrun(measured amount) bool {
	limit := l.getLimit()
	return !l.usage.isRestoring.Load() &&
		measured.exceeds(amount{max(l.getMaxBytes(), limit.bytes) * 3 / 2, limit.inodes * 3 / 2})
}

// updateOverrun needs a measurement that began after the last restore had ended.
func (l *Layer) updateOverrun(measured amount) {
	if !l.isOverrun(measured) {
		l.usage.overrun.Store(nil)
		return
	}
	limit := l.getLimit()
	err := errcode.NoSpace.Errorf("layer %s has %d bytes in %d files, and its limits are %d and %d; "+
		"`tine unmount --checkpoint` and mount again for an empty layer, or use `tine discard`",
		l.id, measured.bytes, measured.inodes, limit.bytes, limit.inodes)
	l.usage.overrun.Store(&err)
}

// restrict keeps a layer from growing, and lets its job delete files: an open for writing gets ENOSPC, and a write
// through an earlier descriptor EPERM. Nothing stops mkdir, so at half as much again the layer turns read-only.
// The caller holds mountMutex.
func (l *Layer) restrict(mount *overlay.Mount) {
	l.stopTask()
	if l.updateRecord(func(stored *record) { stored.HasFlags = true }) != nil {
		return
	}
	flags := l.getFlagTarget(mount)
	kept := mount.Keep()
	l.isRestricted.Store(true)
	l.manager.usageLimiter.restrictedCount.Add(1)
	l.startTask(func(ctx context.Context) {
		defer kept.Close()
		admitWrites, _ := l.manager.gate.RejectWrites(kept.GetDescriptor(), func(bool) (errno unix.Errno) {
			if ctx.Err() == nil && l.isOverLimit(flags.Device) {
				return unix.ENOSPC
			}
			return 0
		})
		defer admitWrites() // If no open is rejected, the layer grows until it turns read-only.
		l.usage.restrictionCount.Add(1)
		held := flags.HoldOpenFiles()
		l.usage.isHeld.Store(true)
		for ctx.Err() == nil && l.getMeasured().exceeds(l.getLimit()) {
			held = slices.DeleteFunc(held, func(file int) bool { return flags.ReleaseFile(file, false) })
			if len(held) > 0 {
				tick.Sleep(ctx, releasePollInterval)
			} else {
				tick.Sleep(ctx, usageCheckInterval)
			}
		}
		l.usage.isHeld.Store(false)
		for _, file := range held {
			flags.ReleaseFile(file, true)
		}
		// If it stays, the flags are cleared again.
		_ = l.updateRecord(func(stored *record) { stored.HasFlags = false })
		l.isRestricted.Store(false)
		l.manager.usageLimiter.restrictedCount.Add(-1)
	})
}

// GetRestrictionCount returns how often the layer's limit has made the writes to its open files fail with EPERM.
func (l *Layer) GetRestrictionCount() int64 { return l.usage.restrictionCount.Load() }

func (l *Layer) getMeasured() amount {
	l.usage.mutex.Lock()
	defer l.usage.mutex.Unlock()
	return l.usage.measured
}

// enforceLimit restricts a layer whose new measurement is over its limit.
func (l *Layer) enforceLimit(measured amount) {
	if measured.exceeds(l.getLimit()) && !l.isRestricted.Load() {
		l.useOverlay(func(mount *overlay.Mount) {
			if !l.isReadOnly {
				l.manager.metrics.restrictions.Inc()
				l.manager.config.Logger.Warn("a layer is over its limit, and cannot grow until its job deletes files",
					"layer", l.id, "bytes", measured.bytes, "inodes", measured.inodes)
				l.restrict(mount)
			}
		})
	}
}
