package mount

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount/restorer"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/linux/fd"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// resumeDelay is the pause between tries of work that needs a writable mount, such as an interrupted restore.
const resumeDelay = 250 * time.Millisecond

// maxRejectionDelay bounds the further pause after a try of a restore that was rejected, as by a full store.
const maxRejectionDelay = 8 * time.Second

// startServices starts what runs beside a mount: its autosave, an interrupted restore, and its control socket.
// It does nothing while they run, since only the current stopServices can end them.
func (m *Mount) startServices() error {
	if m.stopServices != nil {
		return nil
	}
	ctx, cancel := context.WithCancel(m.lifetime)
	m.stopServices = cancel
	if m.record.Autosave > 0 {
		m.manager.background.Go(func() { m.runAutosave(ctx) })
	}
	if m.record.Restore != nil {
		m.manager.background.Go(func() { m.resumeRestore(ctx) })
	}
	if m.record.ControlSocket == "" {
		return nil
	}
	err := m.startControlSocket(ctx)
	isNew := m.manager.mounts.findByID(m.record.ID) == nil // A failure undoes a new mount.
	if err != nil && !isNew && (m.getState() == stateReadOnly || isResourceShortage(err)) {
		m.manager.background.Go(func() { m.resumeControlSocket(ctx, err) })
	}
	return err
}

func (m *Mount) startControlSocket(ctx context.Context) error {
	isInside := strings.HasPrefix(m.record.ControlSocket, m.record.Path+"/")
	if isInside && m.record.IsReadOnly {
		return errcode.InvalidArgument.Errorf(
			"control socket %q is inside a read-only mount: choose a path outside it", m.record.ControlSocket)
	} else if isInside && !m.getLifecycle().IsAttached {
		return errcode.Unavailable.Errorf("socket %q is inside a workspace that is not mounted", m.record.ControlSocket)
	}
	closeSocket, err := m.serveControlSocket(ctx)
	if stopOthers := m.stopServices; err == nil {
		m.isSocketServed = true
		m.stopServices = func() {
			stopOthers()
			closeSocket()
			m.isSocketServed = false
		}
	}
	return err
}

// resumeControlSocket creates the socket once the cause of err has passed: a shortage, or, for a socket that lies
// inside its mount, that this is not writable.
func (m *Mount) resumeControlSocket(ctx context.Context, err error) {
	for delay := resumeDelay; ; delay = min(2*delay, maxRecoveryDelay) {
		mayRetry := isResourceShortage(err) && tick.Sleep(ctx, delay)
		if !mayRetry && !m.waitUntilWritable(ctx) {
			return
		}
		err = runOwnOperation(ctx, m, func(context.Context, *call.Call) error {
			if ctx.Err() != nil || m.isSocketServed { // Either can happen before this call has the lock.
				return nil
			}
			return m.startControlSocket(ctx)
		})
		if errors.Is(err, errcode.Unavailable) || errors.Is(err, syscall.EROFS) || isResourceShortage(err) {
			continue
		} else if err != nil && ctx.Err() == nil {
			m.manager.Logger.Error("cannot restart a mount's control socket", "workspace", m.getName(), "error", err)
		}
		return
	}
}

func isResourceShortage(err error) bool { return fd.IsExhausted(err) || errors.Is(err, syscall.ENOSPC) }

// endServices does not wait for the goroutines, which may be waiting for the operation lock that the caller holds.
func (m *Mount) endServices() {
	m.git.Detach()
	if m.stopServices != nil {
		m.stopServices()
		m.stopServices = nil
	}
}

// waitUntilWritable sleeps for at least resumeDelay, and reports false if m is fenced or ctx ends first.
func (m *Mount) waitUntilWritable(ctx context.Context) bool {
	for m.getState() != stateFenced && tick.Sleep(ctx, resumeDelay) {
		if m.getState() == stateWritable {
			return true
		}
	}
	return false
}

// runOwnOperation runs an operation that no client asked for.
func runOwnOperation(ctx context.Context, m *Mount, operation func(context.Context, *call.Call) error) error {
	c := call.New(caller.Identity{})
	return m.runLocked(ctx, c, func(ctx context.Context) error { return operation(ctx, c) })
}

// runAutosave spreads its checkpoints by 20%, so mounts that started together do not save together.
func (m *Mount) runAutosave(ctx context.Context) {
	interval := m.record.Autosave
	for tick.Sleep(ctx, interval-rand.N(interval/5)) {
		err := runOwnOperation(ctx, m, func(ctx context.Context, c *call.Call) error {
			_, err := m.saveMount(ctx, c, saveOptions{message: contract.AutosaveMessage})
			return err
		})
		if errors.Is(err, errcode.Fenced) {
			return
		} else if err != nil && ctx.Err() == nil {
			m.manager.autosaveFailures.Inc()
			m.manager.Logger.Warn("autosave failed", "workspace", m.getName(), "error", err)
		}
	}
}

func (m *Mount) resumeRestore(ctx context.Context) {
	rejectionDelay := resumeDelay
	for isPending := true; isPending && m.waitUntilWritable(ctx); {
		if m.isOpening.Load() {
			continue
		}
		err := runOwnOperation(ctx, m, func(ctx context.Context, c *call.Call) (err error) {
			if m.record.Restore != nil {
				_, err = m.getRestorer().Finish(ctx, c)
			}
			isPending = m.record.Restore != nil
			return err
		})
		if err != nil && ctx.Err() == nil {
			m.manager.Logger.Warn("cannot finish a restore", "workspace", m.getName(), "error", err)
		}
		if isPending && errors.Is(err, restorer.ErrUnpublished) && errcode.Classify(err) != errcode.Unavailable {
			tick.Sleep(ctx, rejectionDelay)
			rejectionDelay = min(2*rejectionDelay, maxRejectionDelay)
		}
	}
}
