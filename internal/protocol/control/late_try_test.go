package control_test

import (
	"context"
	"maps"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/control"
)

// sendFirstTry delivers request as the first try of a call that has ended since.
func (f *fixture) sendFirstTry(
	ctx context.Context, message *controlv1.DeleteWorkspaceRequest, header http.Header,
) error {
	config := f.cluster.BuildClientConfig("host1")
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request := connect.NewRequest(message)
	request.Header().Set(control.CallIDHeader, "1")
	maps.Copy(request.Header(), header)
	url := "https://" + config.Servers[0]
	service := controlv1connect.NewControlServiceClient(&http.Client{Transport: transport}, url)
	_, err := service.DeleteWorkspace(ctx, request)
	return errcode.FromConnect(err)
}

func TestDelayedTryHasNoEffectAfterARejectionOnAnotherHost(t *testing.T) {
	f := newFixture(t, waitTimeout)
	request := &controlv1.DeleteWorkspaceRequest{RequestId: "cleanup", Name: "job"}
	_, err := f.observer.DeleteWorkspace(t.Context(), request)
	require.ErrorIs(t, err, errcode.NotFound)
	_, err = f.observer.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.NoError(t, err)

	header := http.Header{control.ProtocolVersionHeader: {"4"}}
	require.ErrorIs(t, f.sendFirstTry(t.Context(), request, header), errcode.NotFound)
	_, err = f.observer.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job"})
	require.NoError(t, err)

	_, err = f.client.DeleteWorkspace(t.Context(), request)
	require.ErrorIs(t, err, errcode.NotFound)
	require.ErrorContains(t, err, "a new try needs a new id")
	require.True(t, hasWorkspace(f.observer, "job"))
}

func TestServersRejectAHostBelowTheMinimumVersion(t *testing.T) {
	f := newFixture(t, waitTimeout)
	_, err := f.observer.Fork(t.Context(), &controlv1.ForkRequest{Ref: "main", Name: "job"})
	require.NoError(t, err)
	request := &controlv1.DeleteWorkspaceRequest{RequestId: "cleanup", Name: "job"}
	err = f.sendFirstTry(t.Context(), request, nil)
	require.ErrorIs(t, err, errcode.Unsupported)
	require.ErrorContains(t, err, `host "host1" runs a release before 0.3.0`)
	require.True(t, hasWorkspace(f.observer, "job"))

	require.NoError(t, f.sendFirstTry(t.Context(), request, http.Header{control.CatalogVersionHeader: {"0 0"}}))
}
