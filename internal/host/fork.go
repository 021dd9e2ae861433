package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/lease"
)

const refPollInterval = 200 * time.Millisecond

// Fork implements the API.
func (d *daemon) Fork(ctx context.Context, request *connect.Request[tinev1.ForkRequest]) (*connect.Response[tinev1.ForkResponse], error) {
	message := request.Msg
	options, err := convertOptions(message.GetWorkspaceOptions())
	if err != nil {
		return nil, err
	}
	if message.GetWait() && !getCall(ctx).mayHaveCommitted {
		if err := d.waitForRef(ctx, message.GetRef()); err != nil {
			return nil, err
		}
	}
	fork := &controlv1.ForkRequest{RequestId: message.GetRequestId(), Ref: message.GetRef(), Name: message.GetName(), Options: options}
	var described *tinev1.Mount
	if message.GetNoMount() {
		described, err = d.forkWithoutMount(ctx, fork, message.GetPath())
	} else {
		subject := fmt.Sprintf("fork %q as %q", message.GetRef(), message.GetName())
		described, err = d.openMount(ctx, subject, message.GetPath(), message.GetMountOptions(), func(ctx context.Context) (*lease.Lease, bool, error) {
			held, isReplayed, err := d.keeper.Fork(ctx, fork)
			return held, !isReplayed, err
		})
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.ForkResponse{Mount: described}), nil
}

func (d *daemon) forkWithoutMount(ctx context.Context, fork *controlv1.ForkRequest, path string) (*tinev1.Mount, error) {
	if path != "" {
		return nil, errcode.InvalidArgument.Errorf("a fork that is not mounted takes no path, but %q was given", path)
	}
	if err := d.requests.Add(fork.GetRequestId()); err != nil {
		return nil, err
	}
	response, err := callControl(ctx, d.control.Fork, fork)
	return &tinev1.Mount{Checkpoint: convertCheckpoint(response.GetWorkspace().GetHead())}, err
}

func (d *daemon) waitForRef(ctx context.Context, ref string) error {
	ctx, cancel := context.WithCancel(ctx)
	if _, hasDeadline := ctx.Deadline(); !hasDeadline {
		defer time.AfterFunc(getCall(ctx).idleTimeout, cancel).Stop()
	}
	defer cancel()
	for {
		_, err := d.resolve(ctx, ref)
		if !errors.Is(err, errcode.NotFound) && (ctx.Err() == nil || err == nil) {
			return err
		}
		if !sleep(ctx, refPollInterval) {
			return errcode.NotFound.Errorf("%q did not appear before the timeout: check that its import has started", ref)
		}
	}
}

// MountWorkspace implements the API.
func (d *daemon) MountWorkspace(ctx context.Context, request *connect.Request[tinev1.MountWorkspaceRequest]) (*connect.Response[tinev1.MountWorkspaceResponse], error) {
	message := request.Msg
	if message.GetReadOnly() && (message.GetForce() || message.GetMountOptions().GetAutosave().AsDuration() != 0) {
		return nil, errcode.InvalidArgument.Errorf("a read-only mount takes no lease, so force and autosave do not apply")
	}
	subject := fmt.Sprintf("mount %q, read-only %t", message.GetRef(), message.GetReadOnly())
	described, err := d.openMount(ctx, subject, message.GetPath(), message.GetMountOptions(), func(ctx context.Context) (held *lease.Lease, _ bool, err error) {
		if message.GetReadOnly() {
			held, err = d.keeper.Pin(ctx, message.GetRef())
		} else {
			held, err = d.keeper.Acquire(ctx, &controlv1.AcquireRequest{
				RequestId: message.GetRequestId(), Name: message.GetRef(), Force: message.GetForce(), Purpose: controlv1.Purpose_PURPOSE_MOUNT,
			})
		}
		return held, false, err
	})
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.MountWorkspaceResponse{Mount: described}), nil
}
