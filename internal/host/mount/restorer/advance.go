package restorer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

// Advance moves the mount's tracked files to the commit of the import that getTarget returns. It publishes the result
// in a temporary workspace first, and is a restore of that checkpoint from then on, with the same recovery.
// isTargetGone says that the import was trimmed or deleted during the save. After an error the caller checks IsPending.
func (r *Restorer) Advance(
	ctx context.Context, c *call.Call, request *tinev1.AdvanceRequest, getTarget func() (*controlv1.Checkpoint, error),
) (result checkpoint.Outcome, isTargetGone bool, err error) {
	result, err = r.runCall(ctx, c, func(ctx context.Context) (*record.Restore, error) {
		target, err := getTarget()
		if err != nil {
			return nil, err
		}
		intent, err := r.planAdvance(ctx, c, request, target)
		isTargetGone = errors.Is(err, errcode.NotFound)
		return intent, err
	})
	return result, isTargetGone, err
}

func (r *Restorer) planAdvance(
	ctx context.Context, c *call.Call, request *tinev1.AdvanceRequest, target *controlv1.Checkpoint,
) (*record.Restore, error) {
	message := fmt.Sprintf("advance to %.12s", target.GetGitCommit())
	if err := r.PrepareSave(ctx, c); err != nil {
		return nil, err
	}
	before, err := r.Mount.Save(ctx, c, SaveOptions{Message: saveMessagePrefix + message})
	if err != nil {
		return nil, err
	}
	advanced, err := r.Importer.PublishAdvance(ctx, c, importer.Advance{
		Checkout: before.Checkpoint, Target: target, Force: request.GetForce(), IsPrivate: true,
		Settings:   request.GetGitSettings(),
		IsExcluded: func(path string) bool { return r.Excluded.IsOmitted(path, false) },
	})
	if err != nil {
		return nil, err
	}
	defer r.deleteTemporaryWorkspace(ctx, c, advanced)
	if bytes.Equal(advanced.GetDigest(), before.Checkpoint.GetDigest()) {
		return nil, nil
	}
	return r.planTemporaryTarget(ctx, c, before.Checkpoint, advanced, cmp.Or(request.GetMessage(), message))
}

// planTemporaryTarget pins target, whose changed files are its newest, so that its workspace can be deleted.
func (r *Restorer) planTemporaryTarget(
	ctx context.Context, c *call.Call, saved, target *controlv1.Checkpoint, message string,
) (*record.Restore, error) {
	pinned, err := call.Control(ctx, c, r.Lease.AddPin, checkpoint.FormatRef(target))
	if err != nil {
		return nil, err
	}
	intent := &record.Restore{
		Message: message, From: record.Checkpoint{Checkpoint: saved}, To: record.Checkpoint{Checkpoint: pinned},
	}
	return intent, r.checkReplacedFiles(ctx, c, intent, nil)
}

func (r *Restorer) deleteTemporaryWorkspace(ctx context.Context, c *call.Call, head *controlv1.Checkpoint) {
	_, err := call.Control(ctx, c, r.Catalog.Control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{
		RequestId: control.NewRequestID(), Name: head.GetWorkspace(), WorkspaceId: head.GetWorkspaceId(),
		Epoch: head.GetEpoch(),
	})
	if err != nil {
		r.Logger.Warn("a temporary workspace stays until it expires", "workspace", head.GetWorkspace(), "error", err)
	}
}
