package mount

import (
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

// pinRestoreTarget resolves and pins ref. A checkpoint of m's own workspace is also exempt from keep_last until
// releaseRestoreTarget, because the save that precedes the restore could trim it, and no repetition could name it.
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

// releaseRestoreTarget follows a restore that has succeeded. If it fails, the target only stays for longer.
func (m *Mount) releaseRestoreTarget(ctx context.Context, c *call.Call, target *controlv1.Checkpoint) {
	if target.GetWorkspaceId() != m.record.Base.GetWorkspaceId() {
		return
	}
	request := &controlv1.PinRequest{
		Ref: checkpoint.FormatRef(target), RestoreStep: controlv1.RestoreStep_RESTORE_STEP_END,
	}
	if _, err := call.Control(ctx, c, m.lease.PinRestoreTarget, request); err != nil {
		m.manager.Logger.Info("the target of a restore may outlast keep_last", "ref", request.GetRef(), "error", err)
	}
}

// releaseRetainedHead follows a restore that has overwritten nothing, and so must not count among the last restores,
// whose checkpoints keep_last retains.
func (m *Mount) releaseRetainedHead(c *call.Call, head *controlv1.Checkpoint) {
	request := &controlv1.RetainHeadRequest{Sequence: head.GetSequence(), IsRolledBack: true}
	if _, err := call.Control(m.lifetime, c, m.lease.RetainHead, request); err != nil {
		m.manager.Logger.Info("a restore that was rolled back still counts", "workspace", m.getName(), "error", err)
	}
}
