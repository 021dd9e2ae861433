package layer

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
)

// linkCheck is the state of checkLinkCounts for one layer. Only that loop uses it.
type linkCheck struct {
	// checkedTime is the mtime that the overlay's index had before its last repair.
	checkedTime unix.Timespec
	// nextAt keeps the searches of a large index to a fifth of the time.
	nextAt time.Time
}

// checkLinkCounts repairs the index of each layer in which a copy-up can fail between its entry and its link count.
// The overlay's inode has the right count until the kernel evicts it, so the repair must not wait for the next Mount.
func (m *Manager) checkLinkCounts() (interval time.Duration) {
	for _, l := range m.listOpenLayers() {
		_ = l.useVolume(l.checkIndex) // The next round repeats a repair that has failed.
	}
	return idleInterval
}

// checkIndex calls repairLinkCounts if the index may have a new entry. It runs inside useVolume.
func (l *Layer) checkIndex() error {
	startTime := time.Now()
	if l.volume.HasLargeInodes() || startTime.Before(l.linkCheck.nextAt) {
		return nil
	}
	var stat unix.Stat_t
	err := unix.Fstatat(l.root, overlay.IndexDirectory, &stat, 0)
	if err != nil || stat.Mtim == l.linkCheck.checkedTime {
		return err
	}
	err = l.repairLinkCounts()
	l.linkCheck.nextAt = time.Now().Add(4 * time.Since(startTime))
	// With a coarse clock, a later entry can leave a recent mtime as it is.
	if age := startTime.Sub(time.Unix(stat.Mtim.Unix())); err == nil && age.Abs() > 2*time.Second {
		l.linkCheck.checkedTime = stat.Mtim
	}
	return err
}

// repairLinkCounts runs inside useVolume. ext4 shares one block among up to 1,024 inodes with equal attributes, and
// a repair that still runs out of space continues in the next call.
func (l *Layer) repairLinkCounts() error {
	names, err := overlay.ListUncountedEntries(l.root)
	if err != nil {
		return err
	}
	setCounts := func() error { return overlay.SetMissingLinkCounts(l.root, names) }
	if err := setCounts(); !errors.Is(err, unix.ENOSPC) {
		return err
	}
	return l.volume.LendBlocks(0, setCounts)
}
