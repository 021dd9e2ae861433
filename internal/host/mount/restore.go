package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/types/known/timestamppb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/fd"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/restore"
)

// Restore sets a mount to another checkpoint, and publishes that as its head.
func (g *Manager) Restore(
	ctx context.Context, c *call.Call, request *tinev1.RestoreRequest,
) (checkpoint.Outcome, error) {
	m, result, err := g.findMountToSave(ctx, c, request.GetMount())
	if m == nil {
		return result, err
	}
	return m.runRestoreCall(ctx, c, func(ctx context.Context) (*record.Restore, error) {
		// The ref is resolved before the save, so restoring a workspace's own name undoes its unsaved changes.
		ref := m.expandOwnName(request.GetRef())
		target, err := resolveRefOnce(c, ref, func(ref string) (*controlv1.Checkpoint, error) {
			return m.pinRestoreTarget(ctx, c, ref)
		})
		if err == nil && request.GetRef() == m.getName() {
			err = m.saveOwnNameTarget(checkpoint.FormatRef(target))
		}
		if err != nil {
			return nil, err
		}
		message := restoreMessagePrefix + checkpoint.FormatRef(target)
		before, err := m.saveMount(ctx, c, saveOptions{message: saveMessagePrefix + message})
		return &record.Restore{
			Message: cmp.Or(request.GetMessage(), message),
			From:    record.Checkpoint{Checkpoint: before.Checkpoint}, To: record.Checkpoint{Checkpoint: target},
			HasOldTimes: true,
		}, err
	})
}

// planRestoreFunc saves the mount, pins a target, and returns an intent with those checkpoints and a message.
// It returns nil if the head needs no restore. It is not called if the request id has begun a restore before.
type planRestoreFunc func(ctx context.Context) (*record.Restore, error)

func (m *Mount) runRestoreCall(
	ctx context.Context, c *call.Call, plan planRestoreFunc,
) (result checkpoint.Outcome, err error) {
	err = m.runLocked(ctx, c, func(ctx context.Context) (err error) {
		isPending := func() bool { return m.record.Restore != nil && m.record.Restore.RequestID == c.RequestID }
		hasResumer := isPending() // The earlier try, or the recovery, has started one.
		result, err = m.restore(ctx, c, plan)
		if err != nil && isPending() && m.getLifecycle().IsListed() {
			if !hasResumer {
				m.manager.background.Go(func() { m.resumeRestore(m.lifetime) })
			}
			return errcode.OutcomeUnknown.Errorf(
				"the restore has begun, and the daemon finishes it when it can: %w", err)
		}
		return err
	})
	return result, err
}

func (m *Mount) restore(ctx context.Context, c *call.Call, plan planRestoreFunc) (checkpoint.Outcome, error) {
	// This comes first, because it also drops the intent of a mount that has been fenced meanwhile.
	if intent := m.record.Restore; intent != nil && intent.RequestID == c.RequestID {
		return m.finishRestore(ctx, c)
	}
	startTime := time.Now()
	result, err := checkpoint.ConfirmHead(ctx, c, m.lease, c.RequestID)
	if err != nil || result.IsReplayed {
		return result, err
	}
	c.MayHaveCommitted = false
	if err := m.checkRollback(c, clientAudience); err != nil {
		return checkpoint.Outcome{}, err
	}
	intent, err := plan(ctx)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	if intent == nil {
		return checkpoint.ConfirmHead(ctx, c, m.lease, c.RequestID)
	}
	// The new intent replaces the checkpoints that tell a job's write in a leftover from an old file.
	if err := m.checkNoRestoreConflict(ctx, c); err != nil {
		return checkpoint.Outcome{}, err
	}
	if err := m.checkNoPackLost(ctx, c, intent.From.Checkpoint, intent.To.Checkpoint); err != nil {
		return checkpoint.Outcome{}, err
	}
	// Otherwise keep_last could trim what the restore overwrites as soon as the restore publishes.
	retention := &controlv1.RetainHeadRequest{Sequence: intent.From.GetSequence(), MayRollBack: true}
	if intent.HasOldTimes {
		retention.RestoreTime = timestamppb.New(startTime)
	}
	if _, err := call.Control(ctx, c, m.lease.RetainHead, retention); err != nil {
		return checkpoint.Outcome{}, err
	}
	if err := c.Request.RecordIntent(); err != nil {
		return checkpoint.Outcome{}, err
	}
	intent.RequestID = c.RequestID
	intent.StartTime = startTime
	if err := m.saveRestoreIntent(intent); err != nil {
		return checkpoint.Outcome{}, err
	}
	failpoint.Reach("restore-after-intent")
	return m.finishRestore(ctx, c)
}

func (m *Mount) saveRestoreIntent(intent *record.Restore) error {
	updated := *m.record
	updated.Restore = intent
	updated.EndedRestore = nil
	if intent == nil {
		updated.EndedRestore = m.record.Restore
	}
	if err := m.manager.Records.SaveMount(&updated); err != nil {
		return err
	}
	m.record.Restore = intent
	m.record.EndedRestore = updated.EndedRestore
	m.isRetentionReleased = false
	return nil
}

// finishRestore carries out the mount's intent. After a failure the intent stays, and blocks every checkpoint, if the
// mount may be half restored, is restored but not published, or may have changed while time may remove the cause.
// A fenced mount has no later checkpoint, and keeps the intent of a replay as the proof that it never was ready.
// A replay also outlasts a transient failure that was rolled back, since no repetition of its call would plan it again.
func (m *Mount) finishRestore(ctx context.Context, c *call.Call) (checkpoint.Outcome, error) {
	result, isRolledBack, err := m.runRestore(ctx, c)
	code := errcode.Classify(err)
	isTransient := code == errcode.Unavailable || code == errcode.OutcomeUnknown || isHostError(err) ||
		code == errcode.NoSpace && !m.layer.IsLimitedByQuota()
	mayBeMixed := err != nil && code != errcode.Fenced && !m.record.Restore.IsApplied &&
		!errors.Is(err, restore.ErrLeftover)
	isUnpublished := errors.Is(err, errUnpublished) && code != errcode.Fenced
	if (isTransient || mayBeMixed || isUnpublished) && !isRolledBack ||
		(isTransient || code == errcode.Fenced) && m.record.Restore.HasReplays() {
		return checkpoint.Outcome{}, err
	}
	saveErr := m.saveRestoreIntent(nil)
	if isRolledBack {
		failpoint.Pause("restore-after-rollback")
		m.releaseRetainedHead(m.lifetime, c)
	}
	return result, errors.Join(err, saveErr)
}

// jobErrors are what a job can cause for good, by changing its files or filling its layer.
var jobErrors = []unix.Errno{
	unix.EBUSY, unix.EDQUOT, unix.EEXIST, unix.EISDIR, unix.EMLINK, unix.ENOSPC, unix.ENOTEMPTY, unix.EXDEV,
}

// isHostError reports whether a system call failed for any reason other than what a job has done.
func isHostError(err error) bool {
	errno, isErrno := errors.AsType[unix.Errno](err)
	return isErrno && !fd.IsReplaced(errno) && !slices.Contains(jobErrors, errno)
}

// errUnpublished marks a failure that follows the commit of a restore's files.
var errUnpublished = errors.New("the files are restored, but have no checkpoint yet")

// runRestore reports isRolledBack if it failed and the mount's files are known to be as they were.
func (m *Mount) runRestore(
	ctx context.Context, c *call.Call,
) (result checkpoint.Outcome, isRolledBack bool, err error) {
	intent := m.record.Restore
	// A head that has moved is the restore's own checkpoint: nothing else is published while the intent exists.
	head, err := checkpoint.ConfirmHead(ctx, c, m.lease, intent.RequestID)
	if err != nil || !checkpoint.IsSame(head.Checkpoint, intent.From.Checkpoint) {
		return head, false, err
	}
	defer m.attachGitAfterRestore()
	if err := m.restoreFiles(ctx, c); err != nil && m.record.Restore.IsApplied {
		return checkpoint.Outcome{}, false, fmt.Errorf("%w: %w", errUnpublished, err)
	} else if err != nil {
		return checkpoint.Outcome{}, !errors.Is(err, restore.ErrInterrupted), err
	}
	m.watchDatabases(intent.To.Checkpoint)
	if intent.HasReplays() {
		return head, false, nil
	}
	failpoint.Reach("restore-before-checkpoint")
	options := saveOptions{requestID: intent.RequestID, message: intent.Message, reference: intent.To.Checkpoint}
	result, err = m.saveLayer(ctx, c, options)
	if err != nil {
		return result, false, fmt.Errorf("%w: %w", errUnpublished, err)
	}
	if checkpoint.IsSame(result.Checkpoint, intent.From.Checkpoint) {
		err = m.releaseRestoreTarget(ctx, c, intent.To.Checkpoint)
		if err == nil {
			err = m.clearOwnNameTarget()
		}
	}
	return result, false, err
}
