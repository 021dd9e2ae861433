package restorer

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

const (
	restoreMessagePrefix = "restore to "
	// saveMessagePrefix precedes a restore's message in that of the checkpoint which saves what it overwrites.
	saveMessagePrefix = "before "
)

// isHeadOfFailedRestore reports whether the head is the save of a restore to the workspace's bare name that has not
// succeeded. The message alone is no proof, because a job chooses its own.
func (r *Restorer) isHeadOfFailedRestore() bool {
	target := r.Record.OwnNameTarget
	return target != "" && r.Lease.GetState().Head.GetMessage() == saveMessagePrefix+restoreMessagePrefix+target
}

// expandOwnName returns ref, unless that names the head which a failed restore to the same ref has saved.
// A retry must get the target of that restore, whatever its request id.
func (r *Restorer) expandOwnName(ref string) string {
	if ref == r.getName() && r.isHeadOfFailedRestore() {
		return r.Record.OwnNameTarget
	}
	return ref
}

// resolveTarget pins the checkpoint that ref means to c. It precedes the save, so restoring a workspace's own name
// undoes its unsaved changes.
func (r *Restorer) resolveTarget(ctx context.Context, c *call.Call, ref string) (*controlv1.Checkpoint, error) {
	target, err := ResolveRefOnce(c, r.expandOwnName(ref), func(ref string) (*controlv1.Checkpoint, error) {
		return r.pinRestoreTarget(ctx, c, ref)
	})
	if err == nil && ref == r.getName() {
		err = r.saveOwnNameTarget(checkpoint.FormatRef(target))
	}
	return target, err
}

func (r *Restorer) saveOwnNameTarget(ref string) error {
	updated := *r.Record
	updated.OwnNameTarget = ref
	if err := r.SaveRecord(&updated); err != nil {
		return err
	}
	r.Record.OwnNameTarget = ref
	return nil
}

// AcceptHead follows a checkpoint or a restore. Even if that published nothing, its caller accepts the head.
func (r *Restorer) AcceptHead() error {
	if !r.isHeadOfFailedRestore() {
		return nil
	}
	return r.saveOwnNameTarget("")
}

// pinRestoreTarget resolves and pins ref. A checkpoint of the mount's own workspace is also exempt from keep_last until
// the restore succeeds, because the save that precedes the restore could trim it, and no repetition could name it.
func (r *Restorer) pinRestoreTarget(
	ctx context.Context, c *call.Call, ref string,
) (target *controlv1.Checkpoint, err error) {
	request := &controlv1.PinRequest{
		Ref: ref, RestoreStep: controlv1.RestoreStep_RESTORE_STEP_BEGIN, CopiesStaged: !r.Record.NoStaging,
	}
	err = r.Catalog.RetryUntilStored(ctx, c, ref, func() (err error) {
		target, err = call.Control(ctx, c, r.Lease.PinRestoreTarget, request)
		return err
	})
	if err != nil {
		return nil, err
	}
	return target, r.Catalog.CopyStagedPacks(ctx, c, target, r.Lease.TakeNeededPacks())
}

// releaseRestoreTarget follows a restore that had nothing to publish. Otherwise its checkpoint has the same effect.
func (r *Restorer) releaseRestoreTarget(ctx context.Context, c *call.Call, target *controlv1.Checkpoint) error {
	if target.GetWorkspaceId() != r.Record.Base.GetWorkspaceId() {
		return nil
	}
	request := &controlv1.PinRequest{
		Ref: checkpoint.FormatRef(target), RestoreStep: controlv1.RestoreStep_RESTORE_STEP_END, CopiesStaged: true,
	}
	if _, err := call.Control(ctx, c, r.Lease.PinRestoreTarget, request); !errors.Is(err, errcode.NotFound) {
		return err
	}
	return nil // An earlier try has released it.
}

// releaseRetainedHead acts if the last restore has overwritten nothing, and so must not count among the last restores,
// whose checkpoints keep_last retains. No checkpoint may follow an error, since it would evict the oldest of them.
func (r *Restorer) releaseRetainedHead(ctx context.Context, c *call.Call) error {
	state := r.Lease.GetState()
	if r.unusedRetention == nil || state.CheckHeld() != nil || !checkpoint.IsSame(state.Head, r.unusedRetention) {
		return nil //nolint:nilerr // A mount that has lost its lease publishes nothing.
	}
	request := &controlv1.RetainHeadRequest{Sequence: state.Head.GetSequence(), IsRolledBack: true}
	_, err := call.Control(ctx, c, r.Lease.RetainHead, request)
	switch code := errcode.Classify(err); {
	case err == nil:
		r.unusedRetention = nil
	case code == errcode.Unavailable || code == errcode.OutcomeUnknown:
		return errcode.Unavailable.Errorf("withdraw the exemption of %s for a rejected restore: %s",
			checkpoint.FormatRef(state.Head), err.Error())
	default: // A final error must not block every later checkpoint.
		r.Logger.Info("a restore that was rolled back still counts", "workspace", r.getName(), "error", err)
	}
	return nil
}
