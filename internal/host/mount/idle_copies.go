package mount

import (
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/mount/placeholder"
)

// maxCopySearchDelay bounds the backoff between two searches for copies, each of which reads all of /proc.
const maxCopySearchDelay = 8 * time.Second

// copyRemover is the state of startCopyRemoval. delay belongs to the goroutine that has set isRunning.
type copyRemover struct {
	isRunning atomic.Bool
	delay     time.Duration
}

// startCopyRemoval removes the copies of a detached overlay that unrelated mount namespaces have, since no new overlay
// can use the layer while one exists. A copy that is in use now may be idle at a later call.
func (m *Mount) startCopyRemoval() {
	r := &m.copyRemover
	if !r.isRunning.CompareAndSwap(false, true) {
		return
	}
	m.manager.background.Go(func() {
		defer r.isRunning.Store(false)
		if err := m.removeUnusedCopies(); err != nil && r.delay < maxCopySearchDelay {
			m.manager.Logger.Warn("another mount namespace keeps a dead overlay", "path", m.record.Path, "error", err)
		}
		r.delay = min(max(2*r.delay, enforceRetryDelay), maxCopySearchDelay)
		tick.Sleep(m.lifetime, r.delay)
	})
}

func (m *Mount) removeUnusedCopies() error {
	path := m.record.Path
	err := m.layer.VisitUnusedCopies(path, func(process string, root int) error {
		return placeholder.ReplaceCopy(m.record.ID, process, root)
	})
	if err == nil {
		return nil
	}
	m.accessMutex.Lock()
	defer m.accessMutex.Unlock()
	// The new directory would also detach the fork of a job that has path as its job path.
	if m.placeholder == 0 || m.getLifecycle().IsAttached || m.manager.mounts.jobPaths.IsHeld(path) {
		return err
	}
	m.placeholder, err = m.placeholder.ReplaceDirectory(m.record.ID, path)
	return err
}
