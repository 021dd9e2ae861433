package layer

import (
	"cmp"
	"errors"
	"math"
)

// refuseAllBytes is the limit on a full disk, where a block that replaces a freed one can still be new to the image.
const refuseAllBytes = 1

// getLimit returns the limit that lets the layer grow by eighths/8 of allowanceBytes, within its quota.
func (s *layerSpace) getLimit(allowanceBytes, eighths int64) int64 {
	if allowanceBytes == 0 {
		return refuseAllBytes
	}
	quotaBytes := cmp.Or(s.maxBytes, math.MaxInt64-emptyVolumeBytes) + emptyVolumeBytes
	return min(quotaBytes, s.usage.UsedBytes+allowanceBytes*eighths/8)
}

// useMeasuredSpace calls use under space.mutex, unless the layer has not been measured or Mount holds the mutex.
func (l *Layer) useMeasuredSpace(use func(*layerSpace) error) error {
	if !l.space.mutex.TryLock() {
		return nil
	}
	defer l.space.mutex.Unlock()
	if l.space.usage.TotalBytes == 0 {
		return nil
	}
	return use(&l.space)
}

// lowerLimit takes back what the layer has beyond allowanceBytes. A limit is set a little low and left alone while
// it stays close, so that idle layers cost no write.
func (l *Layer) lowerLimit(allowanceBytes int64) error {
	return l.useMeasuredSpace(func(space *layerSpace) error {
		if space.limitBytes != 0 && space.limitBytes <= space.getLimit(allowanceBytes, 8) {
			return nil
		}
		limitBytes := space.getLimit(allowanceBytes, 7)
		if space.limitBytes == 0 { // Nothing has been granted yet.
			limitBytes = refuseAllBytes
		}
		if err := l.volume.SetLimit(space.usage, limitBytes); err != nil {
			return err
		}
		space.limitBytes = limitBytes
		// A writer may have passed the new limit since the layer was measured.
		usage, err := l.volume.GetUsage()
		if err == nil {
			space.grantedBytes.Store(max(limitBytes, usage.UsedBytes, space.usage.UsedBytes) - space.usage.UsedBytes)
		}
		return err
	})
}

// raiseLimit moves the limit up toward allowanceBytes, and takes what that adds to grantedBytes from unassignedBytes.
func (l *Layer) raiseLimit(allowanceBytes int64, unassignedBytes *int64) error {
	return l.useMeasuredSpace(func(space *layerSpace) error {
		grantedBytes := space.grantedBytes.Load()
		limitBytes := min(space.getLimit(allowanceBytes, 7), space.usage.UsedBytes+grantedBytes+*unassignedBytes)
		if space.limitBytes >= space.getLimit(allowanceBytes, 6) || limitBytes <= space.limitBytes || *unassignedBytes <= 0 {
			return nil
		}
		if err := l.volume.SetLimit(space.usage, limitBytes); err != nil {
			return err
		}
		addedBytes := max(limitBytes-space.usage.UsedBytes-grantedBytes, 0)
		space.limitBytes = limitBytes
		space.grantedBytes.Add(addedBytes)
		*unassignedBytes -= addedBytes
		return nil
	})
}

// updateDirtyLimit does not repeat a call that failed, because a kernel before 6.2 has no such limit.
func (l *Layer) updateDirtyLimit(byteCount int64) error {
	return l.useMeasuredSpace(func(space *layerSpace) error {
		if space.dirtyLimitBytes == byteCount {
			return nil
		}
		space.dirtyLimitBytes = byteCount
		return l.volume.SetDirtyLimit(byteCount)
	})
}

// removeDirtyLimit is for a closed layer. The limit would otherwise stay with the loop device, for its next user.
func (l *Layer) removeDirtyLimit() {
	if l.space.dirtyLimitBytes != 0 {
		_ = l.volume.SetDirtyLimit(0) // If this fails, so did the call that set it.
	}
}

// adoptLimit reads the limit that an earlier Manager left on a volume that stayed mounted.
func (l *Layer) adoptLimit() error {
	usage, err := l.volume.GetUsage()
	if err == nil {
		l.space.limitBytes, err = l.volume.GetLimit(usage)
	}
	l.space.dirtyLimitBytes = unknownDirtyLimit
	return err
}

// IsLimitedByQuota is true if the layer's MaxBytes sets its limit. Otherwise an ENOSPC ends once the host has space.
func (l *Layer) IsLimitedByQuota() bool {
	l.space.mutex.Lock()
	defer l.space.mutex.Unlock()
	return l.space.maxBytes != 0 && l.space.limitBytes >= l.space.maxBytes
}

func (l *Layer) hasLimit() bool {
	l.space.mutex.Lock()
	defer l.space.mutex.Unlock()
	return l.space.limitBytes > refuseAllBytes
}

// withoutLimit lifts the volume's limit during use, and then restores it. No job may be writing.
func (l *Layer) withoutLimit(use func() error) error {
	l.manager.guard.grantFirstAllowance(l)
	space := &l.space
	space.mutex.Lock()
	defer space.mutex.Unlock()
	usage, err := l.volume.GetUsage()
	if err == nil {
		err = l.volume.SetLimit(usage, usage.TotalBytes)
	}
	if err != nil {
		return err
	}
	space.limitBytes = max(space.limitBytes, refuseAllBytes)
	return errors.Join(use(), l.volume.SetLimit(usage, space.limitBytes))
}
