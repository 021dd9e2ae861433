package control_test

import (
	"context"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/errcode"
)

// sendFirstTry delivers request as the first try of a call that has ended since.
func (f *fixture) sendFirstTry(ctx context.Context, message *controlv1.DeleteWorkspaceRequest) error {
	config := f.cluster.BuildClientConfig("host1")
	transport := &http.Transport{TLSClientConfig: config.TLS.Clone(), ForceAttemptHTTP2: true}
	defer transport.CloseIdleConnections()
	request := connect.NewRequest(message)
	request.Header().Set(control.CallIDHeader, "1")
	request.Header().Set(control.RejectionIndexHeader, "0")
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

	require.ErrorIs(t, f.sendFirstTry(t.Context(), request), errcode.Unavailable)
	_, err = f.observer.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job"})
	require.NoError(t, err)

	// The id is still free for a new call.
	_, err = f.client.DeleteWorkspace(t.Context(), request)
	require.NoError(t, err)
	_, err = f.observer.Resolve(t.Context(), &controlv1.ResolveRequest{Ref: "job"})
	require.ErrorIs(t, err, errcode.NotFound)
}
