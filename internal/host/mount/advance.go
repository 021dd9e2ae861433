package mount

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/importer"
	"github.com/nuvola-labs/tine/internal/host/record"
)

// Advance moves a mount's tracked files to another commit. It publishes the result in a temporary workspace first,
// and is a restore of that checkpoint from then on, with the same recovery.
func (g *Manager) Advance(
	ctx context.Context, c *call.Call, request *tinev1.AdvanceRequest,
) (checkpoint.Outcome, error) {
	m, result, err := g.findMountToSave(ctx, c, request.GetMount())
	if m == nil {
		return result, err
	}
	resolve := func(ref string) (*controlv1.Checkpoint, error) {
		return g.resolveTarget(ctx, c, ref, request.GetWait())
	}
	// A commit means the same to every try, whichever workspace holds it. resolve reports a malformed ref.
	parsed, _ := catalog.ParseRef(request.GetRef())
	for count := 1; ; count++ {
		// A wait or an import must not hold the mount's lock. targetErr counts only for an unfinished call.
		var target *controlv1.Checkpoint
		var targetErr error
		if count == 1 && parsed.GitCommit == "" {
			target, targetErr = resolveRefOnce(c, request.GetRef(), resolve)
		} else {
			target, targetErr = resolve(request.GetRef())
		}
		isTargetGone := false
		result, err = m.runRestoreCall(ctx, c, func(ctx context.Context) (*record.Restore, error) {
			if targetErr != nil {
				return nil, targetErr
			}
			intent, err := m.planAdvance(ctx, c, request, target)
			isTargetGone = errors.Is(err, errcode.NotFound) // It was trimmed or deleted during the save.
			return intent, err
		})
		if !isTargetGone || count == maxForkAttemptCount {
			return result, err
		}
	}
}

// resolveTarget returns the import that an advance to ref moves to.
func (g *Manager) resolveTarget(
	ctx context.Context, c *call.Call, ref string, waits bool,
) (*controlv1.Checkpoint, error) {
	target, err := g.resolveRef(ctx, c, ref, waits)
	if err != nil {
		return nil, err
	}
	return target, importer.CheckTarget(ref, target)
}

func (m *Mount) planAdvance(
	ctx context.Context, c *call.Call, request *tinev1.AdvanceRequest, target *controlv1.Checkpoint,
) (*record.Restore, error) {
	message := fmt.Sprintf("advance to %.12s", target.GetGitCommit())
	before, err := m.saveMount(ctx, c, saveOptions{message: "before " + message})
	if err != nil {
		return nil, err
	}
	advanced, err := m.manager.Importer.PublishAdvance(ctx, c, importer.Advance{
		Checkout: before.Checkpoint, Target: target, Force: request.GetForce(), IsPrivate: true,
		Settings:   request.GetGitSettings(),
		IsExcluded: func(path string) bool { return m.excluded.IsOmitted(path, false) },
	})
	if err != nil {
		return nil, err
	}
	defer m.manager.deleteTemporaryWorkspace(ctx, c, advanced)
	if bytes.Equal(advanced.GetDigest(), before.Checkpoint.GetDigest()) {
		return nil, nil
	}
	pinned, err := call.Control(ctx, c, m.lease.AddPin, checkpoint.FormatRef(advanced))
	return &record.Restore{
		Message: cmp.Or(request.GetMessage(), message),
		From:    record.Checkpoint{Checkpoint: before.Checkpoint}, To: record.Checkpoint{Checkpoint: pinned},
	}, err
}

func (g *Manager) deleteTemporaryWorkspace(ctx context.Context, c *call.Call, head *controlv1.Checkpoint) {
	_, err := call.Control(ctx, c, g.Catalog.Control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{
		RequestId: control.NewRequestID(), Name: head.GetWorkspace(), WorkspaceId: head.GetWorkspaceId(),
		Epoch: head.GetEpoch(),
	})
	if err != nil {
		g.Logger.Warn("a temporary workspace stays until it expires", "workspace", head.GetWorkspace(), "error", err)
	}
}
