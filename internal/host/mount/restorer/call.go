package restorer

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
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/restore"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// Restore sets the mount to the checkpoint that request names, and publishes that as its head.
// After an error the caller checks IsPending.
func (r *Restorer) Restore(
	ctx context.Context, c *call.Call, request *tinev1.RestoreRequest,
) (checkpoint.Outcome, error) {
	if len(listPaths(request)) > 0 {
		return r.restorePaths(ctx, c, request)
	}
	timeMode, err := restore.ParseTimeMode(request.GetMtimes())
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	return r.runCall(ctx, c, func(ctx context.Context) (*record.Restore, error) {
		target, err := r.resolveTarget(ctx, c, request.GetRef())
		if err != nil {
			return nil, err
		}
		message := restoreMessagePrefix + checkpoint.FormatRef(target)
		before, verified, err := r.saveForRestore(ctx, c, target, message)
		if err != nil {
			return nil, err
		}
		intent := &record.Restore{
			Message: cmp.Or(request.GetMessage(), message),
			From:    record.Checkpoint{Checkpoint: before.Checkpoint}, To: record.Checkpoint{Checkpoint: target},
			TimeMode: string(timeMode), DiscardsExcluded: request.GetDiscardExcluded(),
		}
		return intent, r.checkReplacedFiles(ctx, c, intent, verified)
	})
}

// planRestoreFunc saves the mount, pins a target, checks the replaced files, and returns an intent.
// It returns nil if the head needs no restore. It is not called if the request id has begun a restore before.
type planRestoreFunc func(ctx context.Context) (*record.Restore, error)

func (r *Restorer) runCall(ctx context.Context, c *call.Call, plan planRestoreFunc) (checkpoint.Outcome, error) {
	// This comes first, because it also drops the intent of a mount that has been fenced meanwhile.
	if r.IsPending(c) {
		return r.Finish(ctx, c)
	}
	startTime := time.Now()
	result, err := checkpoint.ConfirmHead(ctx, c, r.Lease, c.RequestID)
	if err != nil || result.IsReplayed {
		return result, err
	}
	c.MayHaveCommitted = false
	if err := r.Mount.ReportDataLoss(c); err != nil {
		return checkpoint.Outcome{}, err
	}
	intent, err := plan(ctx)
	if err != nil {
		return checkpoint.Outcome{}, err
	}
	if intent == nil {
		return checkpoint.ConfirmHead(ctx, c, r.Lease, c.RequestID)
	}
	// The new intent replaces the checkpoints that tell a job's write in a leftover from an old file.
	if err := r.CheckNoConflict(ctx, c); err != nil {
		return checkpoint.Outcome{}, err
	}
	// Otherwise keep_last could trim what the restore overwrites as soon as the restore publishes.
	retention := &controlv1.RetainHeadRequest{Sequence: intent.From.GetSequence(), MayRollBack: true}
	// A later mount shows the stored mtimes, which are right after an advance too.
	if mode := restore.TimeMode(intent.TimeMode); mode == restore.OrderedTimes || mode == restore.CurrentTimes {
		retention.RestoreTime = timestamppb.New(startTime)
		retention.IsUnordered = mode == restore.CurrentTimes
	}
	if err := r.saveUnusedRetention(intent.From); err != nil {
		return checkpoint.Outcome{}, err
	}
	if _, err := call.Control(ctx, c, r.Lease.RetainHead, retention); err != nil {
		return checkpoint.Outcome{}, err
	}
	if err := c.Request.RecordIntent(); err != nil {
		return checkpoint.Outcome{}, err
	}
	intent.RequestID = c.RequestID
	intent.StartTime = startTime
	if err := r.saveRestoreIntent(intent); err != nil {
		if errcode.Classify(err) != errcode.NoSpace {
			r.unusedRetention = nil // The disk may have the intent, which the next worker would then carry out.
		}
		return checkpoint.Outcome{}, err
	}
	failpoint.Reach("restore-after-intent")
	return r.Finish(ctx, c)
}

// saveUnusedRetention makes this worker or the next withdraw the exemption of head, unless an intent is stored first.
func (r *Restorer) saveUnusedRetention(head record.Checkpoint) error {
	updated := *r.Record
	updated.UnusedRetention = &head
	if err := r.SaveRecord(&updated); err != nil {
		return err
	}
	r.Record.UnusedRetention = &head
	r.unusedRetention = head.Checkpoint
	return nil
}

func (r *Restorer) saveRestoreIntent(intent *record.Restore) error {
	updated := *r.Record
	updated.Restore = intent
	updated.EndedRestore = nil
	updated.UnusedRetention = nil
	if intent == nil {
		updated.EndedRestore = r.Record.Restore
	}
	if err := r.SaveRecord(&updated); err != nil {
		return err
	}
	r.Record.Restore = intent
	r.Record.EndedRestore = updated.EndedRestore
	r.Record.UnusedRetention = nil
	r.loadLatestIntent()
	r.lastFailure.Store(nil)
	r.Layer.SetRestoring(intent != nil)
	return nil
}

// Finish carries out the mount's intent, which must exist. After a failure the intent stays, and blocks every
// checkpoint, if the mount may be half restored, is restored but not published, or may have changed while time may
// remove the cause.
// A fenced mount has no later checkpoint, and keeps the intent of a replay as the proof that it never was ready.
// A replay also outlasts a transient failure that was rolled back, since no repetition of its call would plan it again.
func (r *Restorer) Finish(ctx context.Context, c *call.Call) (checkpoint.Outcome, error) {
	result, isRolledBack, err := r.runRestore(ctx, c)
	code := errcode.Classify(err)
	isTransient := code == errcode.Unavailable || code == errcode.OutcomeUnknown || isHostError(err) ||
		code == errcode.NoSpace && !r.Layer.IsLimitedByQuota()
	mayBeMixed := err != nil && code != errcode.Fenced && !r.Record.Restore.IsApplied &&
		!errors.Is(err, restore.ErrLeftover)
	isUnpublished := errors.Is(err, ErrUnpublished) && code != errcode.Fenced
	if (isTransient || mayBeMixed || isUnpublished) && !isRolledBack ||
		(isTransient || code == errcode.Fenced) && r.Record.Restore.HasReplays() {
		r.lastFailure.Store(&err)
		return checkpoint.Outcome{}, err
	}
	r.Record.Restore.HasFailed = err != nil
	saveErr := r.saveRestoreIntent(nil)
	if isRolledBack {
		failpoint.Pause("restore-after-rollback")
		_ = r.releaseRetainedHead(r.Lifetime, c) // PrepareSave repeats it.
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

// ErrUnpublished marks a failure that follows the commit of a restore's files.
var ErrUnpublished = errors.New("the files are restored, but have no checkpoint yet")

// confirmHead returns the head, and the request id under which the intent can publish. That is empty if the catalog
// rejects the intent's own for good: it has expired during a downtime, or another call has taken it meanwhile.
func (r *Restorer) confirmHead(
	ctx context.Context, c *call.Call,
) (head checkpoint.Outcome, requestID string, err error) {
	requestID = r.Record.Restore.RequestID
	head, err = checkpoint.ConfirmHead(ctx, c, r.Lease, requestID)
	// A caller that has reused the id must be told so.
	code := errcode.Classify(err)
	if code == errcode.FailedPrecondition || code == errcode.InvalidArgument && !r.IsPending(c) {
		requestID = ""
		head, err = checkpoint.ConfirmHead(ctx, c, r.Lease, requestID)
	}
	return head, requestID, err
}

// runRestore reports isRolledBack if it failed and the mount's files are known to be as they were.
func (r *Restorer) runRestore(
	ctx context.Context, c *call.Call,
) (result checkpoint.Outcome, isRolledBack bool, err error) {
	intent := r.Record.Restore
	// A head that has moved is the restore's own checkpoint: nothing else is published while the intent exists.
	head, requestID, err := r.confirmHead(ctx, c)
	if err != nil || !checkpoint.IsSame(head.Checkpoint, intent.From.Checkpoint) {
		return head, false, err
	}
	defer r.Mount.AttachGit()
	r.Layer.SetRestoring(true)
	if err := r.restoreFiles(ctx, c); err != nil && r.Record.Restore.IsApplied {
		return checkpoint.Outcome{}, false, fmt.Errorf("%w: %w", ErrUnpublished, err)
	} else if err != nil {
		return checkpoint.Outcome{}, !errors.Is(err, restore.ErrInterrupted), err
	}
	r.Layer.SetRestoring(false) // The checkpoint may have to wait for the store.
	r.Mount.WatchDatabases(intent.To.Checkpoint)
	if intent.HasReplays() {
		return head, false, nil
	}
	failpoint.Reach("restore-before-checkpoint")
	options := SaveOptions{RequestID: requestID, Message: intent.Message, Reference: intent.To.Checkpoint}
	result, err = r.Mount.Save(ctx, c, options)
	if err != nil {
		return result, false, fmt.Errorf("%w: %w", ErrUnpublished, err)
	}
	if checkpoint.IsSame(result.Checkpoint, intent.From.Checkpoint) {
		err = r.releaseRestoreTarget(ctx, c, intent.To.Checkpoint)
		if err == nil {
			err = r.AcceptHead()
		}
	}
	return result, false, err
}
