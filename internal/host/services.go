package host

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
)

// resumeDelay is the pause between tries of work that needs a writable mount, such as an interrupted restore.
const resumeDelay = 250 * time.Millisecond

// startServices starts what runs beside a mount: its autosave, an interrupted restore, and its control socket.
func (d *daemon) startServices(m *mount) error {
	ctx, cancel := context.WithCancel(m.lifetime)
	m.stopServices = cancel
	if m.record.Autosave > 0 {
		d.background.Go(func() { d.runAutosave(ctx, m) })
	}
	if m.record.Restore != nil {
		d.background.Go(func() { d.resumeRestore(ctx, m) })
	}
	if m.record.ControlSocket == "" {
		return nil
	}
	err := d.startControlSocket(ctx, m)
	if err != nil && m.getState() == stateReadOnly {
		d.background.Go(func() { d.resumeControlSocket(ctx, m) })
	}
	return err
}

func (d *daemon) startControlSocket(ctx context.Context, m *mount) error {
	closeSocket, err := d.serveControlSocket(ctx, m)
	if stopOthers := m.stopServices; err == nil {
		m.stopServices = func() {
			stopOthers()
			closeSocket()
		}
	}
	return err
}

// resumeControlSocket creates a socket that lies inside its mount, once that is writable.
func (d *daemon) resumeControlSocket(ctx context.Context, m *mount) {
	for m.waitUntilWritable(ctx) {
		err := runOwnOperation(ctx, m, func(context.Context) error {
			if ctx.Err() != nil { // The services ended before this call had the lock.
				return nil
			}
			return d.startControlSocket(ctx, m)
		})
		if errors.Is(err, errcode.Unavailable) || errors.Is(err, syscall.EROFS) {
			continue
		} else if err != nil && ctx.Err() == nil {
			d.logger.Error("cannot restart a mount's control socket", "workspace", m.getName(), "error", err)
		}
		return
	}
}

// endServices does not wait for the goroutines, which may be waiting for the operation lock that the caller holds.
func (d *daemon) endServices(m *mount) {
	m.git.Detach()
	if m.stopServices != nil {
		m.stopServices()
		m.stopServices = nil
	}
}

// waitUntilWritable sleeps for at least resumeDelay, and reports false if m is fenced or ctx ends first.
func (m *mount) waitUntilWritable(ctx context.Context) bool {
	for m.getState() != stateFenced && sleep(ctx, resumeDelay) {
		if m.getState() == stateWritable {
			return true
		}
	}
	return false
}

// runOwnOperation runs an operation that no client asked for.
func runOwnOperation(ctx context.Context, m *mount, operation func(ctx context.Context) error) error {
	return m.runLocked(newCall(caller.Identity{}, "", nil).attachTo(ctx), operation)
}

// runAutosave spreads its checkpoints by 20%, so mounts that started together do not save together.
func (d *daemon) runAutosave(ctx context.Context, m *mount) {
	interval := m.record.Autosave
	for sleep(ctx, interval-rand.N(interval/5)) {
		err := runOwnOperation(ctx, m, func(ctx context.Context) error {
			_, err := d.saveMount(ctx, m, saveOptions{message: "autosave"})
			return err
		})
		if errors.Is(err, errcode.Fenced) {
			return
		} else if err != nil && ctx.Err() == nil {
			d.metrics.autosaveFailures.Inc()
			d.logger.Warn("autosave failed", "workspace", m.getName(), "error", err)
		}
	}
}

func (d *daemon) resumeRestore(ctx context.Context, m *mount) {
	for isPending := true; isPending && m.waitUntilWritable(ctx); {
		err := runOwnOperation(ctx, m, func(ctx context.Context) (err error) {
			if m.record.Restore != nil {
				_, err = d.finishRestore(ctx, m)
			}
			isPending = m.record.Restore != nil
			return err
		})
		if err != nil && ctx.Err() == nil {
			d.logger.Warn("cannot finish a restore", "workspace", m.getName(), "error", err)
		}
	}
}
