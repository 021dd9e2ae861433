package api

import (
	"context"
	"net"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/mount/lifecycle"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

// maxGatewayStreamCount lets a gateway keep one connection to this host.
const maxGatewayStreamCount = 4096

type gatewayKey struct{}

// ServeGateways serves the API until ShutDown. Each connection of listener must be from an authenticated gateway,
// which has checked its requests against their grants.
func (s *Service) ServeGateways(listener net.Listener) error {
	_, handler := s.newAPIHandler(interceptor{requests: s.Requests, authorize: authorizeGrant})
	server := newSocketServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		grant, err := access.ReadHeader(request.Header)
		// The address may have passed to this host since the gateway learned it.
		if name := request.Header.Get(wire.HostHeader); name != s.HostName {
			err = errcode.Unavailable.Errorf("the address of host %q leads to host %q", name, s.HostName)
		}
		if err != nil {
			_ = connect.NewErrorWriter().Write(writer, request, errcode.ToConnect(err)) // The gateway may be gone.
			return
		}
		ctx := context.WithValue(access.WithGrant(request.Context(), grant), gatewayKey{}, request.RemoteAddr)
		handler.ServeHTTP(writer, request.WithContext(ctx))
	}))
	server.Protocols.SetHTTP2(true)
	server.HTTP2 = wire.NewHTTP2Config(maxGatewayStreamCount, 10*wire.PingDelay)
	return s.servers.serve(server, listener)
}

func isFromGateway(ctx context.Context) bool { return ctx.Value(gatewayKey{}) != nil }

// authorizeGrant runs a call as the uid of its token, in that token's range of request ids.
func authorizeGrant(ctx context.Context, message any) (caller.Identity, error) {
	grant := access.GetGrant(ctx)
	identity := caller.Identity{UID: grant.GetUid(), GID: grant.GetGid()}
	if _, isStatus := message.(*tinev1.GetHostStatusRequest); isStatus {
		return identity, nil
	}
	if identity.IsRoot() {
		return identity, errcode.PermissionDenied.Errorf("a gateway's call needs a token's grant, with a uid")
	}
	request := message.(proto.Message).ProtoReflect()
	if field := request.Descriptor().Fields().ByName(requestIDField); field != nil {
		request.Set(field, protoreflect.ValueOfString(access.ScopeRequestID(grant, request.Get(field).String())))
	}
	return identity, nil
}

// checkHostName rejects a local caller's choice of another host.
func (s *Service) checkHostName(name string) error {
	if name != "" && name != s.HostName {
		return errcode.InvalidArgument.Errorf("this socket belongs to host %q, and only a gateway reaches %q: "+
			"set TINE_ENDPOINT and TINE_TOKEN", s.HostName, name)
	}
	return nil
}

// MoveWorkspace implements the API.
func (*Service) MoveWorkspace(
	context.Context, *connect.Request[tinev1.MoveWorkspaceRequest],
) (*connect.Response[tinev1.MoveWorkspaceResponse], error) {
	return nil, errcode.Unsupported.Errorf("a move involves two hosts, so it needs a gateway: " +
		"set TINE_ENDPOINT and TINE_TOKEN")
}

// describeMountOptions returns nil except to a gateway.
func describeMountOptions(ctx context.Context, info mount.Info) *tinev1.MountOptions {
	origin := info.Origin
	// By their absence a gateway tells a mount that stays read-only from a suspended one.
	if !isFromGateway(ctx) || origin == nil || (info.State == lifecycle.StateReadOnly && !info.IsSuspended) {
		return nil
	}
	return &tinev1.MountOptions{
		MaxBytes: uint64(origin.MaxBytes), Autosave: durationpb.New(origin.Autosave), JobPath: origin.JobPath,
		NoStaging: origin.NoStaging, CopyUp: origin.CopyUpPatterns,
	}
}
