package mount

import (
	"context"
	"errors"
	"syscall"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// finishOpening runs the replays and creates the control socket, unless that has been done, and ends the stage
// record.Opening. It precedes every reply that returns m.
func (m *Mount) finishOpening(ctx context.Context, c *call.Call) error {
	if m.reconciler.getState().stage != record.Opening {
		return nil
	}
	if len(m.lease.GetState().Restores) == 0 { // Only a replay can take long.
		// A failure would delete a fork's workspace, which the repetition of a caller that has disconnected needs.
		ctx = context.WithoutCancel(ctx)
	}
	return m.runLocked(ctx, c, func(ctx context.Context) error {
		if err := m.getRestorer().FinishReplays(ctx, c); err != nil {
			return err
		}
		if m.record.ControlSocket != "" && m.stopServices != nil && !m.isSocketServed {
			if err := m.startControlSocket(ctx); err != nil {
				return err
			}
		}
		m.markMounted()
		return nil
	})
}

func (m *Mount) markMounted() {
	m.recordMutex.Lock()
	defer m.recordMutex.Unlock()
	if m.reconciler.getState().stage != record.Opening {
		return
	}
	if err := m.manager.Records.MarkMounted(m.record.ID); err != nil {
		m.manager.Logger.Warn("after a restart, a repetition checks this mount again", "error", err)
	}
	m.reconciler.setStage(record.Mounted)
}

// finishRepeated lets a restarted worker confirm the lease first, so that the retry of a fork gets a writable mount.
// A mount that was fenced after it had become ready is a result. One that was fenced during its replay is not.
func (m *Mount) finishRepeated(ctx context.Context, c *call.Call) (Info, error) {
	if m.lease.GetState().Phase == lease.Unconfirmed {
		_, _ = call.Control(ctx, c, m.lease.Confirm, "") // The state says how that went.
	}
	if err := m.recopy.copyPacks(ctx, c); err != nil {
		return Info{}, m.classifyOpenError(err)
	}
	_ = m.enforce()
	switch err := m.finishOpening(ctx, c); {
	case err == nil:
		return m.describe(), nil
	case m.mayBecomeReady(err):
		return Info{}, m.classifyOpenError(err)
	default:
		return Info{}, m.removeUnready(ctx, c, err)
	}
}

// mayBecomeReady reports whether the cause of err, a result of finishOpening, can pass.
func (m *Mount) mayBecomeReady(err error) bool {
	switch errcode.Classify(err) {
	case errcode.Fenced, errcode.InvalidArgument:
		return false
	case errcode.Unavailable, errcode.OutcomeUnknown:
		return m.getState() != stateFenced
	default:
		return isResourceShortage(err) || errors.Is(err, syscall.EROFS) && m.getState() != stateFenced
	}
}

// removeUnready removes m, whose finishOpening has failed with cause, unless a process has written to it. A fork
// deletes its workspace too, if that has had no other mount and no checkpoint. It returns the call's error.
func (m *Mount) removeUnready(ctx context.Context, c *call.Call, cause error) error {
	ctx, cancel := c.WithIdleTimeout(context.WithoutCancel(ctx))
	defer cancel()
	err := m.enforce()
	if err == nil {
		err = m.runLocked(ctx, c, func(ctx context.Context) error {
			return m.checkSaved(ctx, c, &tinev1.UnmountRequest{}, contentScan)
		})
	}
	if err != nil {
		return m.classifyOpenError(errors.Join(cause, err))
	}
	if !m.manager.isFirstMount(ctx, c, m.record.ID, m.lease.GetState()) {
		return m.classifyOpenError(errors.Join(cause, m.remove(ctx, c)))
	}
	if isCommitted, err := m.commitDiscard(record.Deleting); !isCommitted {
		return m.classifyOpenError(errors.Join(cause, err))
	}
	return m.reconciler.finishFailure(ctx, c, cause)
}

// classifyOpenError makes err an errcode.OutcomeUnknown if m remains. Any other class tells the caller that it has no
// mount to remove.
func (m *Mount) classifyOpenError(err error) error {
	if !m.getLifecycle().IsListed() {
		return err
	}
	return errcode.OutcomeUnknown.Errorf("the mount at %q exists, but is not ready: %w", m.record.Path, err)
}
