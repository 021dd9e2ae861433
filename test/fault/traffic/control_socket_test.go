package traffic

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
)

// restartedDaemon has a read-only mount, and implements no mutating call.
type restartedDaemon struct {
	tinev1connect.UnimplementedHostServiceHandler
}

func (restartedDaemon) GetStatus(
	context.Context, *connect.Request[tinev1.GetStatusRequest],
) (*connect.Response[tinev1.GetStatusResponse], error) {
	return connect.NewResponse(&tinev1.GetStatusResponse{Mount: &tinev1.Mount{State: "read_only"}}), nil
}

func TestCheckpointStaysOnItsControlSocketWhileTheMountExists(t *testing.T) {
	directory := t.TempDir()
	socket := filepath.Join(directory, "s")
	listener, err := new(net.ListenConfig).Listen(t.Context(), "unix", socket)
	require.NoError(t, err)
	_, handler := tinev1connect.NewHostServiceHandler(restartedDaemon{})
	server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: handler}}
	server.Start()
	defer server.Close()
	r := &recorder{Config: Config{Directory: directory}, client: client.New(client.Config{Socket: socket})}
	defer r.client.Close()

	status := r.sendToControlSocket(t.Context(), &history.Operation{Kind: history.Status, MountID: "m"})
	require.Equal(t, "read_only", status.State, status.Message)
	save := r.sendToControlSocket(t.Context(), &history.Operation{Kind: history.Save, MountID: "m", ID: "save"})
	require.Equal(t, client.Unavailable, save.Code, save.Message)
}
