package mount

import (
	"context"
	"errors"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

const (
	restoreMessagePrefix = "restore to "
	// saveMessagePrefix precedes a restore's message in that of the checkpoint which saves what it overwrites.
	saveMessagePrefix = "before "
)

// isHeadOfFailedRestore reports whether the head is the save of a restore to the workspace's bare name that has not
// succeeded. The message alone is no proof, because a job chooses its own. It needs the operation lock.
func (m *Mount) isHeadOfFailedRestore() bool {
	target := m.record.OwnNameTarget
	return target != "" && m.lease.GetState().Head.GetMessage() == saveMessagePrefix+restoreMessagePrefix+target
}

// expandOwnName returns ref, unless that names the head which a failed restore to the same ref has saved.
// A retry must get the target of that restore, whatever its request id.
func (m *Mount) expandOwnName(ref string) string {
	if ref == m.getName() && m.isHeadOfFailedRestore() {
		return m.record.OwnNameTarget
	}
	return ref
}

// saveOwnNameTarget needs the operation lock.
func (m *Mount) saveOwnNameTarget(ref string) error {
	updated := *m.record
	updated.OwnNameTarget = ref
	if err := m.manager.Records.SaveMount(&updated); err != nil {
		return err
	}
	m.record.OwnNameTarget = ref
	return nil
}

// clearOwnNameTarget follows a checkpoint or a restore. Even if that published nothing, its caller accepts the head.
func (m *Mount) clearOwnNameTarget() error {
	if !m.isHeadOfFailedRestore() {
		return nil
	}
	return m.saveOwnNameTarget("")
}

// pinRestoreTarget resolves and pins ref. A checkpoint of m's own workspace is also exempt from keep_last until
// the restore succeeds, because the save that precedes the restore could trim it, and no repetition could name it.
func (m *Mount) pinRestoreTarget(
	ctx context.Context, c *call.Call, ref string,
) (target *controlv1.Checkpoint, err error) {
	request := &controlv1.PinRequest{Ref: ref, RestoreStep: controlv1.RestoreStep_RESTORE_STEP_BEGIN}
	err = m.manager.Catalog.RetryUntilStored(ctx, c, ref, func() (err error) {
		target, err = call.Control(ctx, c, m.lease.PinRestoreTarget, request)
		return err
	})
	return target, err
}

// releaseRestoreTarget follows a restore that had nothing to publish. Otherwise its checkpoint has the same effect.
func (m *Mount) releaseRestoreTarget(ctx context.Context, c *call.Call, target *controlv1.Checkpoint) error {
	if target.GetWorkspaceId() != m.record.Base.GetWorkspaceId() {
		return nil
	}
	request := &controlv1.PinRequest{
		Ref: checkpoint.FormatRef(target), RestoreStep: controlv1.RestoreStep_RESTORE_STEP_END,
	}
	if _, err := call.Control(ctx, c, m.lease.PinRestoreTarget, request); !errors.Is(err, errcode.NotFound) {
		return err
	}
	return nil // An earlier try has released it.
}

// releaseRetainedHead acts if the last restore has overwritten nothing, and so must not count among the last restores,
// whose checkpoints keep_last retains.
func (m *Mount) releaseRetainedHead(ctx context.Context, c *call.Call) {
	ended := m.record.EndedRestore
	if ended == nil || ended.IsApplied || ended.HasReplays() || m.isRetentionReleased {
		return
	}
	state := m.lease.GetState()
	if state.CheckHeld() != nil || !checkpoint.IsSame(state.Head, ended.From.Checkpoint) {
		return
	}
	request := &controlv1.RetainHeadRequest{Sequence: state.Head.GetSequence(), IsRolledBack: true}
	_, err := call.Control(ctx, c, m.lease.RetainHead, request)
	m.isRetentionReleased = err == nil
	if err != nil {
		m.manager.Logger.Info("a restore that was rolled back still counts", "workspace", m.getName(), "error", err)
	}
}
