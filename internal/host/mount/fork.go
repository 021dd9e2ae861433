package mount

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// maxForkAttemptCount bounds how often a fork starts again because a checkpoint that the host chose has gone.
const maxForkAttemptCount = 8

// Fork creates a workspace, and mounts it. options are the converted options of message.
func (g *Manager) Fork(
	ctx context.Context, c *call.Call, message *tinev1.ForkRequest, options *controlv1.WorkspaceOptions,
) (Info, error) {
	startTime := time.Now()
	options, err := withForkSettings(options, message.GetMountOptions(), c.Identity)
	if err != nil {
		return Info{}, err
	}
	if err := g.endEarlierTries(ctx, c); err != nil {
		return Info{}, err
	}
	for count := 1; ; count++ {
		owner, err := findOwnerProcess(c, message)
		var fork *controlv1.ForkRequest
		if err == nil {
			fork, err = g.selectSource(ctx, c, message, &controlv1.ForkRequest{
				RequestId: message.GetRequestId(), Ref: message.GetRef(), Name: message.GetName(), Options: options,
			})
		}
		hasChosenSource := message.GetAdvanceTo() != "" || (err == nil && fork.GetSourceFingerprint() != 0)
		var info Info
		if err == nil {
			info, err = g.tryFork(ctx, c, message, fork, owner)
		}
		if !hasChosenSource || !errors.Is(err, errcode.NotFound) || ctx.Err() != nil ||
			time.Since(startTime) >= c.IdleTimeout || count == maxForkAttemptCount {
			return info, g.undoAbandonedFork(ctx, c, err)
		}
	}
}

func (g *Manager) tryFork(
	ctx context.Context, c *call.Call, message *tinev1.ForkRequest, fork *controlv1.ForkRequest, owner *caller.Process,
) (Info, error) {
	fork.CopiesStaged = !message.GetMountOptions().GetNoStaging()
	if message.GetNoMount() {
		return g.forkWithoutMount(ctx, c, fork, message.GetPath())
	}
	placedFork := ""
	if c.Grant != nil {
		placedFork = message.GetName()
	}
	return g.openMount(ctx, c, openRequest{
		placedFork: placedFork, name: message.GetName(),
		subject: fmt.Sprintf("fork %q as %q", message.GetRef(), message.GetName()),
		path:    message.GetPath(), options: message.GetMountOptions(), ownerProcess: owner, ref: fork.GetRef(),
		takeLease: func(ctx context.Context, taken *lease.Lease) (workspaceOrigin, error) {
			isReplayed, err := taken.Fork(ctx, fork)
			switch {
			case err != nil:
				return existingWorkspace, err
			case isReplayed && !g.isFirstMount(ctx, c, taken.GetMountID(), taken.GetState()):
				return replayedWorkspace, nil
			default:
				return newWorkspace, nil
			}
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
	mayHaveFenced := c.MayHaveCommitted && message.GetForce()
	info, err := g.tryMount(ctx, c, message)
	if err == nil || !mayHaveFenced {
		return info, err
	}
	const effect = "an earlier try may have fenced the workspace's mount"
	switch errcode.Classify(err) {
	case errcode.OutcomeUnknown:
		return info, err
	case errcode.LeaseHeld, errcode.Fenced, errcode.Corrupt: // No repetition changes these.
		return info, fmt.Errorf("%s: %w", effect, err)
	default:
		return info, addEffect(effect, err)
	}
}

func (g *Manager) tryMount(
	ctx context.Context, c *call.Call, message *tinev1.MountWorkspaceRequest,
) (Info, error) {
	if message.GetReadOnly() && (message.GetForce() || message.GetMountOptions().GetAutosave().AsDuration() != 0) {
		return Info{}, errcode.InvalidArgument.Errorf(
			"a read-only mount takes no lease, so force and autosave do not apply")
	}
	workspace, err := g.resolveMounted(ctx, c, message)
	if err != nil {
		return Info{}, err
	}
	options, settings := g.inheritOptions(c, message, workspace)
	ref, _ := naming.ParseRef(message.GetRef()) // The catalog rejects an invalid ref.
	request := openRequest{
		subject: fmt.Sprintf("mount %q, read-only %t", message.GetRef(), message.GetReadOnly()),
		path:    message.GetPath(), options: options, ref: message.GetRef(), name: ref.Name,
	}
	if message.GetForce() {
		request.takeover = message.GetRef()
	}
	if message.GetForce() || workspace.GetHolder() == nil { // An expired lease is not listed, and is fenced too.
		request.contestedHead = workspace.GetHead()
	}
	request.takeLease = func(ctx context.Context, taken *lease.Lease) (workspaceOrigin, error) {
		if message.GetReadOnly() {
			return existingWorkspace, taken.Pin(ctx, message.GetRef())
		}
		return existingWorkspace, taken.Acquire(ctx, &controlv1.AcquireRequest{
			RequestId: message.GetRequestId(), Name: message.GetRef(), Force: message.GetForce(),
			Purpose: controlv1.Purpose_PURPOSE_MOUNT, Options: &controlv1.WorkspaceOptions{MountSettings: settings},
			CopiesStaged: !options.GetNoStaging(),
		})
	}
	if err := g.endEarlierTries(ctx, c); err != nil {
		return Info{}, err
	}
	return g.openMount(ctx, c, request)
}
