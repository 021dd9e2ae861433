package mount

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
)

const (
	// cleanupWait is how long an unmount waits for its layer's deletion. In that time the layer's space is usually free
	// again, and one commit releases the lease together with the pins.
	cleanupWait = 100 * time.Millisecond
	// The intervals at which an unmounted layer is examined double from the first to the last.
	firstCleanupInterval = 100 * time.Millisecond
	lastCleanupInterval  = 10 * time.Second
)

// releaseUnmounted starts the cleanup of an unmounted layer, and returns once its lease is released.
func (m *Mount) releaseUnmounted(ctx context.Context) {
	hasTried := make(chan struct{})
	m.manager.background.Go(func() { m.runCleanup(sync.OnceFunc(func() { close(hasTried) })) })
	select {
	case <-hasTried:
		if m.getLifecycle().Phase == lifecycle.Removed {
			return
		}
	case <-time.After(cleanupWait):
	}
	m.lease.ReleaseKeepingPins(ctx)
}

// runCleanup deletes the layer once nothing can write to it, unless something has. It calls reportTry after each try.
func (m *Mount) runCleanup(reportTry func()) {
	for interval := firstCleanupInterval; ; interval = min(2*interval, lastCleanupInterval) {
		err := m.tryCleanup()
		reportTry()
		if err != nil && m.lifetime.Err() == nil {
			m.manager.Logger.Warn("cannot delete an unmounted layer yet", "workspace", m.getName(), "error", err)
		}
		if m.getLifecycle().Phase != lifecycle.Unmounted || !call.Sleep(m.lifetime, interval) {
			return
		}
	}
}

func (m *Mount) tryCleanup() error {
	isSaved, err := m.scanUnmounted()
	if !isSaved {
		return err
	}
	return m.remove(m.lifetime)
}

// scanUnmounted waits for the superblock, because a shared mapping in another mount namespace can write until it is
// gone.
func (m *Mount) scanUnmounted() (isSaved bool, err error) {
	m.layerUsers.RLock()
	defer m.layerUsers.RUnlock()
	if m.getLifecycle().Phase != lifecycle.Unmounted {
		return false, nil
	}
	if isAlive, err := m.layer.IsOverlayAlive(); isAlive || err != nil {
		return false, err
	}
	failpoint.Pause("unmounted-before-scan")
	// After a crash the recorded head may be stale, until the leases are reconciled.
	isHeadCertain := m.manager.Leases.GetStatus().Err == nil
	// The unmount has checked the excluded files, or was told to give them up.
	c := call.New(caller.Identity{})
	head := m.lease.GetState().Head
	var unsaved unsavedChanges
	err = m.finishPackCheck(c, head)
	if err == nil {
		unsaved, err = m.findUnsaved(m.lifetime, c, firstChangePage, true)
	}
	if err == nil && len(unsaved.changes) > 0 {
		err = errcode.UnsavedChanges.Errorf("%q differs from the head", unsaved.changes[0].Path)
	} else if err == nil {
		err = m.confirmHeadIntact(m.lifetime, c)
	}
	if !errors.Is(err, errcode.UnsavedChanges) {
		return err == nil && checkpoint.IsSame(head, m.lease.GetState().Head), err
	}
	m.storeState.isUnmountVerified.Store(false)
	if !isHeadCertain {
		return false, nil
	}
	m.lease.ReleaseKeepingPins(m.lifetime)
	m.keptCause.Store(new(err.Error()))
	m.apply(lifecycle.FindChanges)
	m.manager.Logger.Warn("an unmounted layer has unsaved changes; save it with `tine rescue`, or discard it",
		"workspace", m.getName(), "mount_id", m.record.ID, "cause", err)
	return false, nil
}

// describeKeptCause returns what a status or a rejected unmount adds for a kept layer, and otherwise "".
func (m *Mount) describeKeptCause() string {
	if cause := m.keptCause.Load(); cause != nil {
		return "; its layer was kept because " + *cause
	}
	return ""
}
