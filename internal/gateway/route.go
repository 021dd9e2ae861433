package gateway

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/protocol/access"
)

const (
	// maxHostCount bounds the hosts that one call tries.
	maxHostCount = 4
	// workerRestartWindow bounds the tries on one host after its connection broke. A killed worker is replaced well
	// within it.
	workerRestartWindow = 5 * time.Second
	retryDelay          = 50 * time.Millisecond
)

// progressTarget says where a running call is, and under which of its caller's request ids.
type progressTarget struct {
	host      *host
	requestID string
}

// send makes one try of c on target.
func (g *Gateway) send(ctx context.Context, c *call, target *host) error {
	c.hostName = target.name
	if c.progressID != "" {
		running := &progressTarget{host: target, requestID: c.getString(requestIDField)}
		g.runningCalls.Store(c.progressID, running)
		defer g.runningCalls.CompareAndDelete(c.progressID, running)
	}
	err := c.exchange(ctx, c, target)
	if broken, isBroken := errors.AsType[*connectionError](err); isBroken {
		c.isInDoubt = c.isInDoubt || (broken.wasSent && c.isChange())
		if ctx.Err() == nil {
			g.fleet.markUnreachable(target)
		}
	}
	return err
}

// canRepeat reports whether err is the loss of a connection, after which c may have another try.
func (c *call) canRepeat(ctx context.Context, err error) bool {
	_, isBroken := errors.AsType[*connectionError](err)
	return isBroken && !c.hasStreamed && ctx.Err() == nil
}

// classifyFailure keeps a call from reporting that it changed nothing while one of its tries is in doubt.
func (c *call) classifyFailure(err error) error {
	if c.isInDoubt && err != nil && errcode.Classify(err) == errcode.Unavailable {
		return errcode.OutcomeUnknown.Errorf(
			"request %q may have been committed; repeat it with that request id to find out: %w",
			c.getString(requestIDField), err)
	}
	return err
}

// markUnansweredRepetition puts a possible repetition in doubt if route is nil, or err is no response of its host.
// Only that host knows the outcome of an earlier call.
func (c *call) markUnansweredRepetition(route *controlv1.Route, err error) {
	if _, isBroken := errors.AsType[*connectionError](err); c.mayBeRepetition && (route == nil || isBroken) {
		c.isInDoubt = true
	}
}

// sendToHost sends c to the one host that can run it. It outlasts a replacement of that host's worker.
func (g *Gateway) sendToHost(ctx context.Context, c *call, hostName string) error {
	var deadline time.Time
	for {
		target, err := g.fleet.findHost(ctx, hostName)
		if err != nil {
			return err
		}
		err = g.send(ctx, c, target)
		if !c.canRepeat(ctx, err) {
			return err
		}
		if deadline.IsZero() {
			deadline = time.Now().Add(workerRestartWindow)
		}
		// The supervisor keeps the port open, so a refusal means that the whole daemon is down.
		if errors.Is(err, syscall.ECONNREFUSED) {
			return err
		}
		if time.Now().After(deadline) || !tick.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

// repeatOnLastHost is for a call that has no other host to try. If err is the loss of a connection, the worker of the
// last one may only be restarting.
func (g *Gateway) repeatOnLastHost(ctx context.Context, c *call, err error) error {
	if !c.canRepeat(ctx, err) {
		return err
	}
	return g.sendToHost(ctx, c, c.hostName)
}

// routeToAnyHost keeps the tries of one request id on one host, and the reads of one workspace, which share its cache.
func (g *Gateway) routeToAnyHost(ctx context.Context, c *call) error {
	workspace, _, _ := strings.Cut(cmp.Or(c.getString("ref"), c.getString("new_ref")), "@")
	key := cmp.Or(c.progressID, workspace, rand.Text())
	var tried []*host
	var lastErr error
	for len(tried) < maxHostCount {
		target, err := g.fleet.selectByKey(key, tried)
		if err != nil {
			return g.repeatOnLastHost(ctx, c, cmp.Or(lastErr, err))
		}
		if lastErr = g.send(ctx, c, target); !c.canRepeat(ctx, lastErr) {
			break
		}
		tried = append(tried, target)
	}
	return lastErr
}

func (g *Gateway) routeToMount(ctx context.Context, c *call) error {
	route, err := g.findMount(ctx, c)
	if err == nil {
		err = g.sendToMount(ctx, c, route)
	}
	c.markUnansweredRepetition(route, err)
	return err
}

// findMount returns the mount that c selects. For a change, that is the one which its first try selected.
func (g *Gateway) findMount(ctx context.Context, c *call) (*controlv1.Route, error) {
	selector := c.getString(mountField)
	if route := parseMountID(selector); route != nil {
		return route, nil
	}
	if selector == "" {
		return nil, errcode.InvalidArgument.Errorf("mount is empty: give a workspace's name, or a mount_id")
	}
	request := &controlv1.RouteRequest{RequestId: c.progressID, Workspace: selector}
	if !c.isChange() {
		return g.control.FindRoute(ctx, request)
	}
	_, request.PrefersFenced = c.request.(*tinev1.RescueRequest)
	// After a takeover the caller may mean the fenced mount, and the holder's changes could not be brought back.
	_, request.RequiresOnlyMount = c.request.(*tinev1.DiscardRequest)
	route, err := g.bindRoute(ctx, request)
	if errors.Is(err, errcode.NotFound) {
		// A token that may only read the workspace has no read-only mount of it.
		return nil, cmp.Or(access.Check(c.grant, access.Write, selector), err)
	}
	if err == nil && request.GetRequiresOnlyMount() && access.Check(c.grant, access.Write, selector) == nil {
		err = g.fleet.checkNoOtherFencedMount(ctx, selector, route)
	}
	return route, err
}

func (g *Gateway) bindRoute(ctx context.Context, request *controlv1.RouteRequest) (*controlv1.Route, error) {
	route, err := g.control.BindRoute(ctx, request)
	if errors.Is(err, errcode.OutcomeUnknown) {
		// A route alone changes nothing that the caller can see.
		return nil, errcode.Unavailable.Errorf("the control service is unavailable, so only a mount_id can select a "+
			"mount: %s", err.Error())
	}
	return route, err
}

// routeToRunningCall asks the host of a call of this replica. A load balancer may have sent the call to another, and
// then only a host that follows from the request id is found.
func (g *Gateway) routeToRunningCall(ctx context.Context, c *call) error {
	scopedID := access.ScopeRequestID(c.grant, c.getString(requestIDField))
	if running, isRunning := g.runningCalls.Load(scopedID); isRunning {
		c.setString(requestIDField, running.(*progressTarget).requestID)
		return g.send(ctx, c, running.(*progressTarget).host)
	}
	var target *host
	route, err := g.control.FindRoute(ctx, &controlv1.RouteRequest{RequestId: scopedID})
	if err == nil {
		target, err = g.fleet.findHost(ctx, route.GetHostName())
	} else if errors.Is(err, errcode.NotFound) {
		target, err = g.fleet.selectByKey(scopedID, nil)
	}
	if err != nil {
		return err
	}
	return g.send(ctx, c, target)
}
