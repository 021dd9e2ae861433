package layer

import (
	"cmp"
	"errors"
	"math"

	"github.com/nuvola-labs/tine/internal/layer/volume"
)

const (
	// refuseAllBytes is the limit on a full disk, where a block that replaces a freed one can still be new to the image.
	refuseAllBytes = 1
	// temporaryInodeCount exceeds the temporary files that a writer such as a restore deletes after ENOSPC.
	temporaryInodeCount = 256
)

// getLimit returns the limit that lets the layer grow by eighths/8 of allowanceBytes, within its quota.
func (s *layerSpace) getLimit(allowanceBytes, eighths int64) int64 {
	if allowanceBytes == 0 {
		return refuseAllBytes
	}
	quotaBytes := cmp.Or(s.maxBytes, math.MaxInt64-emptyVolumeBytes) + emptyVolumeBytes
	return min(quotaBytes, s.usage.UsedBytes+allowanceBytes*eighths/8)
}

// startLimitChange calls setLimit in the background if plan returns a limit other than 0, because resizing the mask can
// wait for the volume's journal. space.mutex stays locked until then, and so a layer has one change at a time.
// finish is called last under that mutex, with no change too. The caller has read-locked lifetime.
func (l *Layer) startLimitChange(plan func(*layerSpace) (limitBytes int64), finish func(*layerSpace)) {
	space := &l.space
	if !space.mutex.TryLock() {
		return
	}
	if space.limitBytes == 0 || space.usage.TotalBytes == 0 {
		space.mutex.Unlock()
		return
	}
	limitBytes := plan(space)
	if limitBytes == 0 || !l.lifetime.TryRLock() { // Closing the layer waits for the goroutine.
		finish(space)
		space.mutex.Unlock()
		return
	}
	go func() {
		defer l.lifetime.RUnlock()
		isRaised := limitBytes > space.unmaskedBytes
		err := l.setLimit(limitBytes)
		finish(space)
		space.mutex.Unlock()
		if err == nil && isRaised { // The released blocks are usable after a commit, for which a rename does not wait.
			err = l.volume.Commit()
		}
		if err != nil {
			l.manager.config.Logger.Debug("cannot change the limit of a layer", "layer", l.id, "error", err)
		}
	}()
}

// setLimit records the resulting limit, after a failure too. The caller holds space.mutex.
func (l *Layer) setLimit(limitBytes int64) error {
	return errors.Join(l.volume.SetLimit(l.manager.getImagePath(l.id), limitBytes), l.readLimit())
}

func (l *Layer) readLimit() error {
	limit, err := l.volume.GetLimit()
	if err != nil {
		return err
	}
	space := &l.space
	if space.limitBytes, space.unmaskedBytes = limit.Bytes, limit.UnmaskedBytes; limit.Bytes <= volume.BlockSize {
		space.limitBytes = refuseAllBytes
	}
	if space.usage.TotalBytes != 0 {
		space.recordGrant()
	}
	return nil
}

// initializeLimit masks the free blocks of a layer that has no limit yet, and so no overlay.
func (l *Layer) initializeLimit() error {
	space := &l.space
	if !space.mutex.TryLock() {
		return nil
	}
	defer space.mutex.Unlock()
	if space.limitBytes != 0 || space.usage.TotalBytes == 0 {
		return nil
	}
	err := errors.Join(l.volume.MaskFreeBlocks(l.manager.getImagePath(l.id)), l.readLimit())
	space.limitBytes = refuseAllBytes // Mount applies it.
	return err
}

// lowerLimit starts to take back what the layer has beyond allowanceBytes. A limit is set a little low and left alone
// while it stays close, so that idle layers cost no write.
func (l *Layer) lowerLimit(allowanceBytes int64) {
	l.startLimitChange(func(space *layerSpace) int64 {
		maxBytes := space.getLimit(allowanceBytes, 8)
		if space.limitBytes < maxBytes+volume.BlockSize &&
			space.unmaskedBytes <= max(maxBytes, space.usage.UsedBytes)+2*volume.MaskToleranceBytes {
			return 0
		}
		return min(space.getLimit(allowanceBytes, 7), space.limitBytes)
	}, func(*layerSpace) {})
}

// raiseLimit starts to move the limit up toward allowanceBytes. It first takes what that adds to grantedBytes from
// unassignedBytes. The dirty limit follows the part of the allowance that the layer then has.
func (l *Layer) raiseLimit(allowanceBytes int64, unassignedBytes *int64, getDirtyLimit func(allowanceBytes int64) int64) {
	l.startLimitChange(func(space *layerSpace) int64 {
		space.allowanceBytes = allowanceBytes
		grantedBytes := space.grantedBytes.Load()
		limitBytes := min(space.getLimit(allowanceBytes, 7), space.usage.UsedBytes+grantedBytes+*unassignedBytes)
		if space.limitBytes+volume.BlockSize > min(space.getLimit(allowanceBytes, 6), limitBytes) || *unassignedBytes <= 0 {
			return 0
		}
		addedBytes := max(limitBytes-space.usage.UsedBytes-grantedBytes, 0)
		space.grantedBytes.Add(addedBytes)
		*unassignedBytes -= addedBytes
		return limitBytes
	}, func(space *layerSpace) {
		availableBytes := allowanceBytes
		if space.limitBytes+volume.BlockSize <= space.getLimit(allowanceBytes, 6) {
			availableBytes = max(space.limitBytes-space.usage.UsedBytes, 0)
		}
		l.updateDirtyLimit(getDirtyLimit(availableBytes))
	})
}

// updateDirtyLimit does not repeat a call that failed, because a kernel before 6.2 has no such limit.
// The caller holds space.mutex.
func (l *Layer) updateDirtyLimit(byteCount int64) {
	if l.space.dirtyLimitBytes == byteCount {
		return
	}
	l.space.dirtyLimitBytes = byteCount
	if err := l.volume.SetDirtyLimit(byteCount); err != nil {
		l.manager.config.Logger.Debug("cannot set the dirty limit of a layer", "layer", l.id, "error", err)
	}
}

// removeDirtyLimit is for a closed layer. The limit would otherwise stay with the loop device, for its next user.
func (l *Layer) removeDirtyLimit() {
	if l.space.dirtyLimitBytes != 0 {
		_ = l.volume.SetDirtyLimit(0) // If this fails, so did the call that set it.
	}
}

// adoptLimit reads the limit that an earlier Manager left on a volume that stayed mounted.
func (l *Layer) adoptLimit() error {
	if l.manager.isSealing {
		return nil
	}
	l.space.dirtyLimitBytes = unknownDirtyLimit
	return l.readLimit()
}

// IsLimitedByQuota is true if the layer's MaxBytes sets its limit, or if it has almost no free inode.
// Otherwise an ENOSPC ends once the host has space.
func (l *Layer) IsLimitedByQuota() bool {
	var usage volume.Usage
	err := l.useVolume(func() (err error) {
		usage, err = l.volume.GetUsage()
		return err
	})
	if err == nil && usage.FreeInodeCount < temporaryInodeCount {
		return true
	}
	l.space.mutex.Lock()
	defer l.space.mutex.Unlock()
	return l.space.maxBytes != 0 && l.space.limitBytes >= l.space.maxBytes
}

// hasAllowance waits for a change of the limit, and reports whether the layer has half of its allowance,
// or enough to outlast a late guard.
func (l *Layer) hasAllowance() bool {
	l.space.mutex.Lock()
	defer l.space.mutex.Unlock()
	return l.space.limitBytes > refuseAllBytes && l.space.limitBytes+volume.BlockSize > l.space.getLimit(min(l.space.allowanceBytes, 2*minUnthrottledBytes), 4)
}

// withoutLimit lets use allocate every unmasked block, at least 1 MiB, and the spare inodes. It then restores the limit.
// No job may be writing.
func (l *Layer) withoutLimit(use func() error) error {
	space := &l.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	if err := l.volume.SetReserve(0); err != nil {
		return err
	}
	return errors.Join(l.withSpareInodes(use), l.setLimit(max(space.limitBytes, refuseAllBytes)))
}
