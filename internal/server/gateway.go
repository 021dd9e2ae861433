package server

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// gatewayMethods are all that a gateway's certificate may call, besides GetLeader.
var gatewayMethods = []string{"GetFleet", "FindRoute", "BindRoute", "LookupRequest"}

func checkRole(ctx context.Context, method string) error {
	if getIdentity(ctx).Role == pki.RoleGateway && !slices.Contains(gatewayMethods, method) {
		return errcode.PermissionDenied.Errorf("a gateway's certificate may not call %s", method)
	}
	return nil
}

func (s *server) GetFleet(
	ctx context.Context, request *connect.Request[controlv1.GetFleetRequest],
) (*connect.Response[controlv1.GetFleetResponse], error) {
	return serveQuery(ctx, s, request, describeFleet)
}

func describeFleet(reader *catalog.Reader, request *controlv1.GetFleetRequest) (*controlv1.GetFleetResponse, error) {
	cluster, err := reader.GetCluster()
	response := &controlv1.GetFleetResponse{
		HostVersion: cluster.GetPeerListVersion(), RevocationVersion: cluster.GetRevocationVersion(),
	}
	if err == nil && response.GetRevocationVersion() != request.GetRevocationVersion() {
		response.RevokedTokenIds, err = reader.ListRevokedTokenIDs()
	}
	if err != nil || response.GetHostVersion() == request.GetHostVersion() {
		return response, err
	}
	hosts, err := reader.ListHosts()
	slices.SortFunc(hosts, func(a, b catalog.HostState) int { return cmp.Compare(a.GetSession(), b.GetSession()) })
	latest := map[string]*controlv1.FleetHost{}
	for _, host := range hosts {
		if !host.GetIsPinOnly() {
			latest[host.GetName()] = &controlv1.FleetHost{
				Name: host.GetName(), Address: host.GetPeerAddress(), IsLive: host.IsLive,
			}
		}
	}
	response.Hosts = slices.Collect(maps.Values(latest))
	return response, err
}

func (s *server) FindRoute(
	ctx context.Context, request *connect.Request[controlv1.RouteRequest],
) (*connect.Response[controlv1.Route], error) {
	return serveQuery(ctx, s, request, (*catalog.Reader).FindRoute)
}

func (s *server) BindRoute(
	ctx context.Context, request *connect.Request[controlv1.RouteRequest],
) (*connect.Response[controlv1.Route], error) {
	command := &catalogv1.Command{Operation: &catalogv1.Command_BindRoute{BindRoute: request.Msg}}
	return executeCall[controlv1.Route](ctx, s, request.Header(), command)
}
