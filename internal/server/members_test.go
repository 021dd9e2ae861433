package server_test

import (
	"context"
	"net"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/consensus"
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

func TestClientFollowsALeaderThatHasMoved(t *testing.T) {
	var peers []consensus.Member
	cluster, _ := startParallel(t, servertest.Options{
		Size: 3, Configure: func(_ int, config *server.Config) { config.Peers = peers },
	})
	moved := cluster.WaitForLeader()
	member := cluster.Members[moved]
	var hasMoved atomic.Bool
	config := cluster.BuildClientConfig("host1")
	config.OutageTimeout = waitTimeout / 4
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		if hasMoved.Load() && address == member.Address {
			return nil, syscall.ECONNREFUSED
		}
		return new(net.Dialer).DialContext(ctx, network, address)
	}
	client, err := control.NewClient(config)
	require.NoError(t, err)
	defer client.Close()
	_, err = client.Renew(t.Context(), &controlv1.RenewRequest{HostId: "id"})
	require.NoError(t, err)

	hasMoved.Store(true)
	// This is another spelling of the same port.
	peers = []consensus.Member{{Name: member.Name, Address: strings.Replace(member.Address, ":", ":0", 1)}}
	for index := range cluster.Members {
		cluster.Restart(index)
	}
	for leader := cluster.WaitForLeader(); leader != moved; leader = cluster.WaitForLeader() {
		cluster.Restart(leader)
	}
	_, err = client.Renew(t.Context(), &controlv1.RenewRequest{HostId: "id"})
	require.NoError(t, err)
}
