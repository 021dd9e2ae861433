package host

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
)

// attachGate keeps mounts from being attached once the daemon stops, after which nothing enforces the grace window.
type attachGate struct {
	isClosed atomic.Bool
	// attaching is read-locked from before a new mount's overlay is attached until the mount is in the table.
	attaching sync.RWMutex
}

// enter fails once the gate is closed. After a nil result the caller must call leave.
func (g *attachGate) enter() error {
	g.attaching.RLock()
	if g.isClosed.Load() {
		g.attaching.RUnlock()
		return errcode.Unavailable.Errorf("the host daemon is stopping: retry when it has started, or use another host")
	}
	return nil
}

func (g *attachGate) leave() { g.attaching.RUnlock() }

// detachAll seals and detaches every mount, for good. The first pass keeps a slow new mount from delaying the others.
func (d *daemon) detachAll(ctx context.Context) error {
	d.attachGate.isClosed.Store(true)
	err := d.detachListed(ctx)
	d.attachGate.attaching.Lock()
	defer d.attachGate.attaching.Unlock()
	return errors.Join(err, d.detachListed(ctx))
}

func (d *daemon) detachListed(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for _, m := range d.mounts.filter(func(m *mount) bool { return !m.access.isShutDown.Swap(true) }) {
		group.Go(func() error {
			m.access.isDetaching.Store(true)
			m.access.mutex.Lock()
			defer m.access.mutex.Unlock()
			return sealAndDetach(ctx, m.layer)
		})
	}
	return group.Wait()
}
