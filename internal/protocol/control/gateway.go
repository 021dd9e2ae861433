package control

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
)

// FleetPollInterval is how often a gateway calls GetFleet.
const FleetPollInterval = 100 * time.Millisecond

// RevocationDelay is the least time from the commit of a revocation to the success of RevokeToken. So a GetFleet that
// began less than this before a call lists every token whose revocation had succeeded by the time of that call.
const RevocationDelay = 5 * FleetPollInterval

// GetFleet returns the hosts and the revoked tokens, if they have changed.
func (c *Client) GetFleet(
	ctx context.Context, request *controlv1.GetFleetRequest,
) (*controlv1.GetFleetResponse, error) {
	return invoke(ctx, c, policy{name: "GetFleet", isPriority: true}, service.GetFleet, request)
}

// FindRoute returns what BindRoute would, and records nothing.
func (c *Client) FindRoute(ctx context.Context, request *controlv1.RouteRequest) (*controlv1.Route, error) {
	return invoke(ctx, c, policy{name: "FindRoute", sendsGrant: true}, service.FindRoute, request)
}

// BindRoute returns the host and the mount to which every try of a request id goes.
func (c *Client) BindRoute(ctx context.Context, request *controlv1.RouteRequest) (*controlv1.Route, error) {
	return invoke(ctx, c, policy{name: "BindRoute", isMutating: true, sendsGrant: true}, service.BindRoute, request)
}

// RevokeToken makes the gateways reject a token.
func (c *Client) RevokeToken(
	ctx context.Context, request *controlv1.RevokeTokenRequest,
) (*controlv1.RevokeTokenResponse, error) {
	return invoke(ctx, c, policy{name: "RevokeToken", isMutating: true}, service.RevokeToken, request)
}
