package gateway

import (
	"context"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
)

// maxRecentMountCount exceeds the mounts of a large fleet.
const maxRecentMountCount = 1 << 17

// recentMountKey has the token, since a name may select one of its own read-only mounts.
type recentMountKey struct{ tokenID, workspace string }

// rememberMount records the mount in the redacted response of c, if that has one.
func (g *Gateway) rememberMount(c *call) {
	if response, hasMount := c.response.(interface{ GetMount() *tinev1.Mount }); hasMount {
		mount := response.GetMount()
		if route := parseMountID(mount.GetMountId()); route != nil {
			g.recentMounts.Add(recentMountKey{c.grant.GetTokenId(), mount.GetCheckpoint().GetWorkspace()}, route)
		}
	}
}

// routeStatus is routeToMount, but asks the mount that the name last stood for while the catalog looks the name up.
// That response counts only if the catalog selects the same mount: a host learns of a takeover late, and so cannot
// tell. A change cannot be sent early, since it would take effect on the wrong mount.
func (g *Gateway) routeStatus(ctx context.Context, c *call) error {
	key := recentMountKey{c.grant.GetTokenId(), c.getString(mountField)}
	recent, isKnown := g.recentMounts.Get(key)
	if !isKnown {
		return g.routeToMount(ctx, c)
	}
	early := g.newStep(c, c.method.Name(), proto.Clone(c.request))
	earlyCtx, cancel := context.WithCancel(ctx)
	var sending sync.WaitGroup
	defer sending.Wait()
	defer cancel()
	// An error leaves no response, and the call below then gets its own.
	sending.Go(func() { _ = g.sendToMount(earlyCtx, early, recent) })

	route, err := g.findMount(ctx, c)
	if route.GetMountId() == recent.GetMountId() {
		sending.Wait()
		if early.response != nil {
			c.hostName, c.response = early.hostName, early.response
			return nil
		}
	}
	cancel()
	g.recentMounts.Remove(key)
	if err != nil {
		return err
	}
	return g.sendToMount(ctx, c, route)
}

func (g *Gateway) sendToMount(ctx context.Context, c *call, route *controlv1.Route) error {
	c.setString(mountField, route.GetMountId())
	return g.sendToHost(ctx, c, route.GetHostName())
}
