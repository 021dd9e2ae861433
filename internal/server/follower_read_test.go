package server_test

import (
	"fmt"
	"net/http"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/controlv1/controlv1connect"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func startWithWorkspace(t *testing.T) (*servertest.Cluster, *servertest.Host) {
	cluster, host := startParallel(t, servertest.Options{Size: 3})
	mount, err := host.StartImport(t.Context(), "main")
	require.NoError(t, err)
	_, err = mount.Publish(t.Context(), mount.StartAttempt())
	require.NoError(t, err)
	return cluster, host
}

func labelWorkspace(t *testing.T, host *servertest.Host, step int) *controlv1.ListWorkspacesRequest {
	_, err := host.SetOptions(t.Context(), &controlv1.SetOptionsRequest{
		Name: "main", SetLabels: map[string]string{"step": fmt.Sprint(step)},
	})
	require.NoError(t, err)
	return &controlv1.ListWorkspacesRequest{Filter: &controlv1.WorkspaceFilter{Selector: fmt.Sprint("step=", step)}}
}

func TestFollowerListsEveryAcknowledgedChange(t *testing.T) {
	cluster, host := startWithWorkspace(t)
	tlsConfig := cluster.PKI.NewCredentials(pki.RoleServer, "operator").NewClientConfig(pki.RoleServer)
	transport := control.NewTransport(nil, tlsConfig)
	defer transport.CloseIdleConnections()
	for step := range 10 {
		index := (cluster.WaitForLeader() + 1 + step%2) % 3
		follower := controlv1connect.NewControlServiceClient(
			&http.Client{Transport: transport}, "https://"+cluster.Members[index].Address,
		)
		cluster.Pause(index)
		request := labelWorkspace(t, host, step)
		cluster.Resume(index)
		page, err := follower.ListWorkspaces(t.Context(), connect.NewRequest(request))
		// A follower that is slow to catch up rejects the call.
		for tryCount := 0; err != nil && tryCount < 200; tryCount++ {
			require.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), err)
			cluster.WaitForLeader()
			page, err = follower.ListWorkspaces(t.Context(), connect.NewRequest(request))
		}
		require.NoError(t, err)
		require.Len(t, page.Msg.GetWorkspaces(), 1, "step %d", step)
	}
}

func TestListingsSucceedWhileAFollowerIsPaused(t *testing.T) {
	cluster, host := startWithWorkspace(t)
	cluster.Pause((cluster.WaitForLeader() + 1) % 3)
	for step := range 20 {
		page, err := host.ListWorkspaces(t.Context(), labelWorkspace(t, host, step))
		require.NoError(t, err)
		require.Len(t, page.GetWorkspaces(), 1, "step %d", step)
	}
}
