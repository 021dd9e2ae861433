package mount

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
)

// maxForkAttemptCount bounds how often an advance starts again because a checkpoint that it chose has expired.
const maxForkAttemptCount = 3

// Fork creates a workspace, and mounts it. options are the converted options of message.
func (g *Manager) Fork(
	ctx context.Context, c *call.Call, message *tinev1.ForkRequest, options *controlv1.WorkspaceOptions,
) (Info, error) {
	startTime := time.Now()
	if err := g.releaseEarlierTries(ctx, c); err != nil {
		return Info{}, err
	}
	for count := 1; ; count++ {
		info, err := g.tryFork(ctx, c, message, options)
		if message.GetAdvanceTo() == "" || !errors.Is(err, errcode.NotFound) || ctx.Err() != nil ||
			time.Since(startTime) >= c.IdleTimeout || count == maxForkAttemptCount {
			return info, g.undoAbandonedFork(ctx, c, err)
		}
	}
}

func (g *Manager) tryFork(
	ctx context.Context, c *call.Call, message *tinev1.ForkRequest, options *controlv1.WorkspaceOptions,
) (Info, error) {
	owner, err := findOwnerProcess(c, message)
	if err != nil {
		return Info{}, err
	}
	fork, err := g.selectSource(ctx, c, message, &controlv1.ForkRequest{
		RequestId: message.GetRequestId(), Ref: message.GetRef(), Name: message.GetName(), Options: options,
	})
	if err != nil {
		return Info{}, err
	}
	if message.GetNoMount() {
		return g.forkWithoutMount(ctx, c, fork, message.GetPath())
	}
	return g.openMount(ctx, c, openRequest{
		subject: fmt.Sprintf("fork %q as %q", message.GetRef(), message.GetName()),
		path:    message.GetPath(), options: message.GetMountOptions(), ownerProcess: owner, ref: fork.GetRef(),
		takeLease: func(ctx context.Context) (checkpoint.Lease, workspaceOrigin, error) {
			if owner != nil { // If the owner's death cancelled the call, no record would name the workspace.
				var cancel context.CancelFunc
				ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), min(c.IdleTimeout, call.ControlTimeout))
				defer cancel()
			}
			held, isReplayed, err := g.takeForkLease(ctx, fork, owner)
			if err != nil {
				if errcode.Classify(err) == errcode.OutcomeUnknown && fork.GetMount() != nil {
					g.abandonedForks.add(c.RequestID, fork.GetMount().GetMountId(), owner)
				}
				return nil, existingWorkspace, err
			}
			abandoned := g.abandonedForks.get(c.RequestID)
			g.abandonedForks.remove(c.RequestID, abandoned)
			if isReplayed && !g.isFirstMount(ctx, c, abandoned, held) {
				return held, replayedWorkspace, nil
			}
			return held, newWorkspace, nil
		},
	})
}

func findOwnerProcess(c *call.Call, message *tinev1.ForkRequest) (*caller.Process, error) {
	switch {
	case message.GetOwnerPid() == 0:
		return nil, nil
	case message.GetNoMount():
		return nil, errcode.InvalidArgument.Errorf("a fork that is not mounted takes no owner_pid, but %d was given",
			message.GetOwnerPid())
	}
	owner, err := caller.FindProcess(c.Peer.ProcessID, uint64(message.GetOwnerPid()))
	if err != nil {
		return nil, fmt.Errorf("owner_pid: %w", err)
	}
	return &owner, nil
}

func (g *Manager) forkWithoutMount(
	ctx context.Context, c *call.Call, fork *controlv1.ForkRequest, path string,
) (Info, error) {
	if path != "" {
		return Info{}, errcode.InvalidArgument.Errorf("a fork that is not mounted takes no path, but %q was given",
			path)
	}
	if err := c.Request.RecordIntent(); err != nil {
		return Info{}, err
	}
	var response *controlv1.ForkResponse
	err := g.Catalog.RetryUntilStored(ctx, c, fork.GetRef(), func() (err error) {
		response, err = call.Control(ctx, c, g.Catalog.Control.Fork, fork)
		return err
	})
	c.Request.MarkResolvable()
	return Info{Head: response.GetWorkspace().GetHead()}, err
}

// MountWorkspace mounts an existing workspace or checkpoint.
func (g *Manager) MountWorkspace(
	ctx context.Context, c *call.Call, message *tinev1.MountWorkspaceRequest,
) (Info, error) {
	if message.GetReadOnly() && (message.GetForce() || message.GetMountOptions().GetAutosave().AsDuration() != 0) {
		return Info{}, errcode.InvalidArgument.Errorf(
			"a read-only mount takes no lease, so force and autosave do not apply")
	}
	request := openRequest{
		subject: fmt.Sprintf("mount %q, read-only %t", message.GetRef(), message.GetReadOnly()),
		path:    message.GetPath(), options: message.GetMountOptions(), ref: message.GetRef(),
	}
	if message.GetForce() {
		request.takeover = message.GetRef()
	}
	request.takeLease = func(ctx context.Context) (held checkpoint.Lease, _ workspaceOrigin, err error) {
		if message.GetReadOnly() {
			held, err = g.Leases.Pin(ctx, message.GetRef())
			return held, existingWorkspace, err
		}
		held, err = g.Leases.Acquire(ctx, &controlv1.AcquireRequest{
			RequestId: message.GetRequestId(), Name: message.GetRef(), Force: message.GetForce(),
			Purpose: controlv1.Purpose_PURPOSE_MOUNT,
		})
		return held, existingWorkspace, err
	}
	return g.openMount(ctx, c, request)
}
