package gateway

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// getTrunk returns the workspace in the ref of c, or a stand-in for a digest.
func (c *call) getTrunk() string {
	ref, _ := naming.ParseRef(c.getString("ref")) // The host reports a bad ref.
	return cmp.Or(ref.Name, "snapshot")
}

// takeHostName removes the caller's choice from the request, so that a repetition may make another.
func (c *call) takeHostName() string {
	defer c.setString(hostField, "")
	return c.getString(hostField)
}

func (g *Gateway) routeFork(ctx context.Context, c *call) (err error) {
	request := c.request.(*tinev1.ForkRequest)
	if request.GetName() == "" {
		request.Name, err = generateName(c.grant, c.getTrunk(), c.progressID)
		if err != nil {
			return err
		}
	}
	hostName := c.takeHostName()
	if !request.GetNoMount() {
		return g.placeLease(ctx, c, hostName, nil)
	}
	if hostName != "" {
		return errcode.InvalidArgument.Errorf("a fork that is not mounted takes no host, but %q was given", hostName)
	}
	return g.routeToAnyHost(ctx, c)
}

// generateName returns a name that grant may write, and the same one for each try of a request.
func generateName(grant *controlv1.Grant, trunk, requestID string) (string, error) {
	digest := sha256.Sum256([]byte(requestID))
	unique := fmt.Sprintf("%x", digest[:8])
	candidates := []string{fmt.Sprintf("%.40s-%s", trunk, unique)}
	for _, pattern := range grant.GetWritePatterns() {
		if strings.Contains(pattern, "*") {
			candidates = append(candidates, strings.ReplaceAll(strings.Replace(pattern, "*", unique, 1), "*", ""))
		}
	}
	for _, name := range candidates {
		if limits.CheckName(name) == nil && access.IsAllowed(grant, access.Write, name) {
			return name, nil
		}
	}
	return "", errcode.PermissionDenied.Errorf(
		"the fork needs a name that the token may write; its patterns for that are %q", grant.GetWritePatterns())
}

func (g *Gateway) routeNewMount(ctx context.Context, c *call) error {
	hostName := c.takeHostName()
	if !c.request.(*tinev1.MountWorkspaceRequest).GetReadOnly() {
		return g.placeLease(ctx, c, hostName, nil)
	}
	// The catalog has no lease by which to recognize a second try, so the request id is bound to one host.
	request := &controlv1.RouteRequest{RequestId: c.progressID, Workspace: c.getTrunk()}
	target, err := g.reserveAcceptingHost(ctx, hostName, c.getTrunk(), nil)
	if err != nil {
		earlier, _ := g.control.FindRoute(ctx, &controlv1.RouteRequest{RequestId: c.progressID})
		if earlier == nil {
			return err
		}
		err = g.sendToHost(ctx, c, earlier.GetHostName())
		c.markUnansweredRepetition(earlier, err)
		return err
	}
	defer func() { g.fleet.finishMount(target, c.response != nil && c.hostName == target.name) }()
	request.Route = &controlv1.Route{HostName: target.name, Workspace: c.getTrunk()}
	route, err := g.bindRoute(ctx, request)
	if err == nil {
		err = g.sendToHost(ctx, c, route.GetHostName())
	}
	c.markUnansweredRepetition(route, err)
	return err
}

// reserveHost is fleet.reserveHost, or else counts a mount on the host that the caller has named.
func (g *Gateway) reserveHost(ctx context.Context, hostName, trunk string, excluded []*host) (*host, error) {
	if hostName == "" {
		return g.fleet.reserveHost(trunk, excluded)
	}
	target, err := g.fleet.findHost(ctx, hostName)
	if err == nil {
		g.fleet.startMount(target)
	}
	return target, err
}

// reserveAcceptingHost is reserveHost for a call that cannot change its host later, and so asks the host first.
func (g *Gateway) reserveAcceptingHost(ctx context.Context, hostName, trunk string, excluded []*host) (*host, error) {
	for range maxHostCount {
		target, err := g.reserveHost(ctx, hostName, trunk, excluded)
		if err != nil {
			return nil, err
		}
		g.fleet.finishMount(target, false) // The reservation would count against the host's limit.
		if g.fleet.pollHost(ctx, target) {
			g.fleet.startMount(target)
			return target, nil
		}
		if hostName != "" {
			return nil, errcode.Unavailable.Errorf("host %q is draining, full or down", hostName)
		}
		excluded = append(excluded, target)
	}
	return nil, errcode.Unavailable.Errorf("the hosts are draining, full or down; see `tine cluster status`")
}

// placeLease sends a fork or a writable mount to the host hostName, or else to the best ones that are not excluded.
// After a failure it looks for an earlier try that has taken the lease, whose host has the outcome.
func (g *Gateway) placeLease(ctx context.Context, c *call, hostName string, excluded []*host) error {
	err := g.tryPlacement(ctx, c, hostName, excluded)
	if errors.Is(err, errEarlierLeaseEnded) {
		return g.tryPlacement(ctx, c, hostName, excluded)
	}
	return err
}

// errEarlierLeaseEnded says that a host has abandoned an earlier try after its lease made another host reject this one.
var errEarlierLeaseEnded = errcode.Unavailable.Errorf("the lease of an earlier try has just ended")

func (g *Gateway) tryPlacement(ctx context.Context, c *call, hostName string, excluded []*host) error {
	err := g.tryHosts(ctx, c, hostName, excluded)
	if err == nil || errors.Is(err, errcode.InvalidArgument) {
		return err
	}
	if errcode.Classify(err) == errcode.Unavailable && g.fleet.isInOutage() {
		return err // That is not final, so it needs no lookup, which would only time out too.
	}
	lookup := &controlv1.LookupRequestRequest{RequestId: access.ScopeRequestID(c.grant, c.getString(requestIDField))}
	earlier, lookupErr := g.control.LookupRequest(ctx, lookup)
	if errors.Is(lookupErr, errcode.NotFound) {
		return err
	}
	var route *controlv1.Route
	if lookupErr == nil {
		c.isInDoubt = true
		route, lookupErr = g.control.FindRoute(ctx, &controlv1.RouteRequest{Workspace: earlier.GetWorkspace()})
	}
	switch {
	case lookupErr == nil && route.GetHostName() != c.hostName:
		return g.sendToHost(ctx, c, route.GetHostName())
	case lookupErr == nil && c.canRepeat(ctx, err):
		return g.sendToHost(ctx, c, c.hostName)
	case errors.Is(lookupErr, errcode.NotFound) && errors.Is(err, errcode.LeaseHeld):
		return fmt.Errorf("%w, after: %s", errEarlierLeaseEnded, err.Error())
	case lookupErr != nil && (errors.Is(err, errcode.LeaseHeld) || isHostFull(err)):
		// The lease may be that of this very request.
		return errcode.Unavailable.Errorf("look for an earlier try: %s, after: %s", lookupErr.Error(), err.Error())
	default:
		return err
	}
}

// tryHosts goes on to another host only after a failure that is the host's own.
func (g *Gateway) tryHosts(ctx context.Context, c *call, hostName string, excluded []*host) (lastErr error) {
	for range maxHostCount {
		target, err := g.reserveHost(ctx, hostName, c.getTrunk(), excluded)
		if err != nil {
			return g.repeatOnLastHost(ctx, c, cmp.Or(lastErr, err))
		}
		if hostName != "" {
			err = g.sendToHost(ctx, c, hostName)
		} else {
			err = g.send(ctx, c, target)
		}
		g.fleet.finishMount(target, err == nil)
		if errors.Is(err, errcode.NoSpace) || errors.Is(err, errcode.Internal) {
			g.fleet.avoidHost(target)
		}
		if err == nil || hostName != "" || !g.isFailureOfHost(ctx, c, target, err) {
			return err
		}
		lastErr = err
		excluded = append(excluded, target)
	}
	return lastErr
}

func isHostFull(err error) bool { return strings.Contains(err.Error(), errcode.MountLimitText) }

func (g *Gateway) isFailureOfHost(ctx context.Context, c *call, target *host, err error) bool {
	if c.canRepeat(ctx, err) || isHostFull(err) {
		return true
	}
	if errcode.Classify(err) != errcode.Unavailable || ctx.Err() != nil || g.fleet.isInOutage() {
		return false
	}
	return !g.fleet.pollHost(ctx, target) // It may have begun to drain, or be cut off from the servers.
}
