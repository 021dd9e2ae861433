package mount

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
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

// DetachAll seals and detaches every mount, for good. The first pass keeps a slow new mount from delaying the others.
func (g *Manager) DetachAll(ctx context.Context) error {
	g.attachGate.isClosed.Store(true)
	err := g.detachListed(ctx)
	g.attachGate.attaching.Lock()
	defer g.attachGate.attaching.Unlock()
	err = errors.Join(err, g.detachListed(ctx))
	g.mounts.jobPaths.RemoveAnchors(func(string) bool { return false })
	// This comes last, because a sync waits for the data of every layer, and must delay no seal.
	failpoint.Pause("stop-before-sync")
	var syncs errgroup.Group
	syncs.SetLimit(maxConcurrentRecoveries) // Concurrent syncs share a commit.
	for _, m := range g.mounts.listVisible() {
		syncs.Go(m.syncStoppedLayer)
	}
	err = errors.Join(err, syncs.Wait())
	var records sync.WaitGroup
	for _, m := range g.mounts.list() {
		records.Go(m.layer.RecordStop)
	}
	records.Wait()
	return err
}

func (g *Manager) detachListed(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentRecoveries)
	for _, m := range g.mounts.list() {
		if !m.getLifecycle().IsShutDown {
			m.apply(lifecycle.ShutDown)
			group.Go(func() error { return m.shutDown(ctx) })
		}
	}
	return group.Wait()
}

// shutDown leaves a placeholder at the mount's path, also if that is not in use: a job may be between two commands.
func (m *Mount) shutDown(ctx context.Context) error {
	m.accessMutex.Lock()
	defer m.accessMutex.Unlock()
	if m.getLifecycle().Phase == lifecycle.Removed {
		return nil
	}
	if err := m.reportSwitch(false, m.layer.SetReadOnly(ctx)); err != nil {
		return err
	}
	select {
	case m.operationLock <- struct{}{}:
		m.endServices()
		m.unlock()
	default:
	}
	markerErr := m.manager.getStopMarkers().create(m.record.ID)
	var err error
	m.placeholder, err = m.manager.replaceWithPlaceholder(m.record, m.layer, m.placeholder)
	if err == nil {
		m.apply(lifecycle.Detached)
	}
	return errors.Join(err, markerErr)
}

// syncStoppedLayer records a failure as a rollback, because the next start finds no failed overlay, and the job may
// outlive the daemon. A success keeps that start from replacing a new layer that is missing.
func (m *Mount) syncStoppedLayer() error {
	if m.layer.Sync(0) != nil {
		return m.manager.recordRollback(m.record.ID)
	}
	m.recordMutex.Lock()
	isRecorded := m.record.LayerIntent == nil || m.savedHead.IsLayerDurable
	m.recordMutex.Unlock()
	if !isRecorded {
		m.saveHeadWith(true)
	}
	return m.manager.getStopMarkers().Remove(m.record.ID)
}
