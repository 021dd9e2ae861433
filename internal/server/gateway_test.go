package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestGatewayCertificateReachesOnlyItsMethods(t *testing.T) {
	cluster, _ := startParallel(t, servertest.Options{})
	gateway, err := control.NewClient(control.Config{
		Servers: []string{cluster.Members[0].Address},
		TLS:     cluster.PKI.NewCredentials(pki.RoleGateway, "gateway0").NewClientConfig(pki.RoleServer),
	})
	require.NoError(t, err)
	defer gateway.Close()
	_, err = gateway.GetFleet(t.Context(), &controlv1.GetFleetRequest{})
	require.NoError(t, err)
	_, err = gateway.DeleteWorkspace(t.Context(), &controlv1.DeleteWorkspaceRequest{Name: "main"})
	require.ErrorIs(t, err, errcode.PermissionDenied)
	_, err = gateway.RevokeToken(t.Context(), &controlv1.RevokeTokenRequest{TokenId: "id"})
	require.ErrorIs(t, err, errcode.PermissionDenied)
}

// A gateway that is cut off cannot interrupt the calls that it has passed to a host.
func TestServersRejectTheRunningCallsOfARevokedToken(t *testing.T) {
	_, host := startParallel(t, servertest.Options{})
	grant := &controlv1.Grant{TokenId: "TOKEN", WritePatterns: []string{"*"}, Uid: 1, Gid: 1}
	ctx := access.WithGrant(t.Context(), grant)
	running, err := host.StartImport(ctx, "main")
	require.NoError(t, err)
	_, err = running.Publish(ctx, running.StartAttempt())
	require.NoError(t, err)

	_, err = host.RevokeToken(t.Context(), &controlv1.RevokeTokenRequest{TokenId: "TOKEN"})
	require.NoError(t, err)
	_, err = running.Publish(ctx, running.StartAttempt())
	require.ErrorContains(t, err, "has been revoked")
	_, err = host.Resolve(ctx, &controlv1.ResolveRequest{Ref: "main"})
	require.ErrorContains(t, err, "has been revoked")
	_, err = host.ForkMount(ctx, &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.ErrorContains(t, err, "has been revoked")
	require.NoError(t, running.Release(ctx))
}
