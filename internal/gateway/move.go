package gateway

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// A move binds its request id to the old mount and that mount's options, unmounts it with a checkpoint, and mounts the
// workspace again. The two steps have request ids that follow from the move's, so a repetition on any replica gets the
// stored result of each step that is done, and runs the rest. At no point does the workspace have two mounts.

// noMoveOptions is the Route.MountOptions of a move that has found its mount on the named host. No message has this
// encoding.
const noMoveOptions = "\x00"

func (g *Gateway) moveWorkspace(ctx context.Context, c *call) error {
	request := c.request.(*tinev1.MoveWorkspaceRequest)
	route, err := g.bindMove(ctx, c, request)
	if route == nil {
		if g.fleet.isInOutage() { // Otherwise bindMove has found no earlier call.
			c.markUnansweredRepetition(nil, err)
		}
		return err
	}
	isInPlace := string(route.GetMountOptions()) == noMoveOptions
	selected := parseMountID(request.GetMount())
	if (selected != nil && selected.GetMountId() != route.GetMountId()) ||
		isInPlace != (request.GetHost() == route.GetHostName()) {
		return errcode.InvalidArgument.Errorf(
			"request id %q was used for another mount or host: choose a new one", request.GetRequestId())
	}
	if isInPlace {
		return g.describeUnmovedMount(ctx, c, route)
	}
	options := &tinev1.MountOptions{}
	if err := proto.Unmarshal(route.GetMountOptions(), options); err != nil {
		return err
	}
	unmount := g.newStep(c, "Unmount", &tinev1.UnmountRequest{
		RequestId: naming.DeriveRequestID(request.GetRequestId(), "unmount"), Mount: route.GetMountId(),
		Checkpoint: true, DiscardExcluded: request.GetDiscardExcluded(), Message: request.GetMessage(),
	})
	err = g.sendToHost(ctx, unmount, route.GetHostName())
	c.hostName = unmount.hostName
	c.isInDoubt = unmount.isInDoubt
	c.markUnansweredRepetition(route, err)
	if err != nil {
		return err
	}
	c.isInDoubt = true
	mount := g.newStep(c, "MountWorkspace", &tinev1.MountWorkspaceRequest{
		RequestId: naming.DeriveRequestID(request.GetRequestId(), "mount"), Ref: route.GetWorkspace(),
		MountOptions: options, Host: request.GetHost(), // The host binds it to the request id.
	})
	source, _ := g.fleet.findHost(ctx, route.GetHostName()) // A host that is gone needs no exclusion.
	err = g.placeLease(ctx, mount, request.GetHost(), []*host{source})
	c.hostName = mount.hostName
	if err != nil {
		return fmt.Errorf("workspace %q is saved and unmounted, but its new mount has failed: %w",
			route.GetWorkspace(), err)
	}
	mounted := mount.response.(*tinev1.MountWorkspaceResponse)
	c.response = &tinev1.MoveWorkspaceResponse{
		Mount:    mounted.GetMount(),
		Warnings: slices.Concat(unmount.response.(*tinev1.UnmountResponse).GetWarnings(), mounted.GetWarnings()),
	}
	return nil
}

// describeUnmovedMount sets the response of a move whose first try has found the mount of route on the named host.
func (g *Gateway) describeUnmovedMount(ctx context.Context, c *call, route *controlv1.Route) error {
	c.hostName = route.GetHostName()
	status, err := g.getMovableStatus(ctx, c, route)
	if err != nil {
		return fmt.Errorf("the request has found workspace %q on host %q already, and a later mount needs a new "+
			"request id: %w", route.GetWorkspace(), route.GetHostName(), err)
	}
	c.response = &tinev1.MoveWorkspaceResponse{Mount: status.GetMount()}
	return nil
}

// bindMove returns the route of the move's first try.
func (g *Gateway) bindMove(
	ctx context.Context, c *call, request *tinev1.MoveWorkspaceRequest,
) (*controlv1.Route, error) {
	binding := &controlv1.RouteRequest{RequestId: naming.DeriveRequestID(c.progressID, "move")}
	route := parseMountID(request.GetMount())
	if route == nil {
		binding.Workspace = request.GetMount()
	}
	found, err := g.control.FindRoute(ctx, binding)
	switch {
	case found.GetMountOptions() != nil:
		return found, nil
	case route == nil && err == nil:
		route = found
	case route == nil, !errors.Is(err, errcode.NotFound):
		return nil, err
	}
	status, err := g.getMovableStatus(ctx, c, route)
	if err != nil {
		// A concurrent try may have unmounted it since.
		if found, _ := g.control.FindRoute(ctx, binding); found.GetMountOptions() != nil {
			return found, nil
		}
		return nil, err
	}
	route.Workspace = status.GetMount().GetCheckpoint().GetWorkspace()
	binding.Workspace = route.GetWorkspace()
	binding.Route = route
	if request.GetHost() == route.GetHostName() {
		route.MountOptions = []byte(noMoveOptions)
		return g.bindRoute(ctx, binding)
	}
	source, _ := g.fleet.findHost(ctx, route.GetHostName()) // A host that is gone needs no exclusion.
	target, err := g.reserveAcceptingHost(ctx, request.GetHost(), route.GetWorkspace(), []*host{source})
	if err != nil {
		return nil, fmt.Errorf("workspace %q stays on host %q: %w", route.GetWorkspace(), route.GetHostName(), err)
	}
	g.fleet.finishMount(target, false)
	// The options always have a duration, so they are never empty.
	if route.MountOptions, err = proto.Marshal(status.GetMountOptions()); err != nil {
		return nil, err
	}
	binding.IsMove = true
	return g.bindRoute(ctx, binding)
}

// getMovableStatus fails unless the mount of route has the lease of a workspace that the token may write.
func (g *Gateway) getMovableStatus(
	ctx context.Context, c *call, route *controlv1.Route,
) (*tinev1.GetStatusResponse, error) {
	step := g.newStep(c, "GetStatus", &tinev1.GetStatusRequest{Mount: route.GetMountId(), PageSize: 1})
	step.progressID = ""
	if err := g.sendToHost(ctx, step, route.GetHostName()); err != nil {
		return nil, err
	}
	status := step.response.(*tinev1.GetStatusResponse)
	workspace := status.GetMount().GetCheckpoint().GetWorkspace()
	if err := access.Check(c.grant, access.Write, workspace); err != nil {
		return nil, err
	}
	return status, checkMovable(status, route.GetHostName())
}

// checkMovable relies on a host to describe the options of a read_only mount only if its writes will resume.
func checkMovable(status *tinev1.GetStatusResponse, hostName string) error {
	workspace := status.GetMount().GetCheckpoint().GetWorkspace()
	switch state := status.GetMount().GetState(); {
	case state == "writable":
		return nil
	case state == "read_only" && status.GetMountOptions() != nil:
		return errcode.Unavailable.Errorf("the mount of %q on host %q cannot move until it is writable again: %s",
			workspace, hostName, status.GetReason())
	default:
		return errcode.FailedPrecondition.Errorf("the mount of %q on host %q is %s, and only a writable one can move",
			workspace, hostName, state)
	}
}
