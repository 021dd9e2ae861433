package server_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

func TestClientFollowsTheMembership(t *testing.T) {
	cluster, host := startParallel(t, servertest.Options{})
	added := cluster.AddMember()
	cluster.Restart(added)
	member := cluster.Members[added]
	operator := cluster.NewClient(t, "operator")
	_, err := operator.AddServer(t.Context(), &controlv1.AddServerRequest{Name: member.Name, Address: member.Address})
	require.NoError(t, err)
	renew(t, host, 0)
	state := host.GetState()
	_, err = operator.RemoveServer(t.Context(), &controlv1.RemoveServerRequest{Name: cluster.Members[0].Name})
	require.NoError(t, err)
	require.Equal(t, added, cluster.WaitForLeader())
	cluster.Stop(0)

	require.False(t, renew(t, host, 0).GetMustReconcile())
	_, err = newClientWithState(t, cluster, state).GetClusterStatus(t.Context(), &controlv1.GetClusterStatusRequest{})
	require.NoError(t, err, "the next process starts from the saved state")
}
