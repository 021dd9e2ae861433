package e2e

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
)

// checkLateDeletion lets a deletion wait in a paused host's socket, while another host rejects its request id and then
// saves a workspace of that name.
func checkLateDeletion(t *testing.T, send func(ctx context.Context, socket string, request *tinev1.DeleteRequest)) {
	paused, other := startHosts(t, devcluster.Options{ServerCount: 1, HostCount: 2})
	paused.importScript("main", "true")
	require.NoError(t, paused.cluster.Pause(t.Context(), paused.node.Name))
	sent, reportSent := context.WithCancel(t.Context())
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{
		WroteRequest: func(httptrace.WroteRequestInfo) { reportSent() },
	})
	var firstTry sync.WaitGroup
	firstTry.Go(func() {
		defer reportSent()
		send(ctx, paused.node.Socket, &tinev1.DeleteRequest{RequestId: "cleanup", Name: "job"})
	})
	<-sent.Done()

	other.requireError("not_found", "job", "delete", "job", "--request-id", "cleanup")
	other.runScript(other.runTine("fork", "main", "--name", "job").Path, "touch saved")
	other.runTine("unmount", "job", "--checkpoint")
	require.NoError(t, paused.cluster.Resume(paused.node.Name))
	firstTry.Wait()
	require.Empty(t, other.tryTine("log", "job").Error.Code, "the first try has deleted the workspace")

	paused.requireError("not_found", "needs a new id", "delete", "job", "--request-id", "cleanup")
	paused.runTine("delete", "job")
}

func TestTryInAPausedHostsSocketHasNoEffectAfterARejection(t *testing.T) {
	t.Parallel()
	checkLateDeletion(t, func(ctx context.Context, socket string, request *tinev1.DeleteRequest) {
		daemon := client.New(client.Config{Socket: socket})
		defer daemon.Close()
		_, _ = daemon.Delete(ctx, request) // The workspace shows its effect.
	})
}

func TestTryOfAPlainHTTPClientHasNoEffectAfterARejection(t *testing.T) {
	t.Parallel()
	checkLateDeletion(t, func(ctx context.Context, socket string, request *tinev1.DeleteRequest) {
		transport := &http.Transport{DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", socket)
		}}
		defer transport.CloseIdleConnections()
		daemon := tinev1connect.NewHostServiceClient(&http.Client{Transport: transport}, "http://tine")
		_, _ = daemon.Delete(ctx, connect.NewRequest(request)) // The workspace shows its effect.
	})
}
