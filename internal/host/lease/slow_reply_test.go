package lease_test

import (
	"context"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

// slowConnection receives at most slowBytesPerSecond.
type slowConnection struct {
	net.Conn
	receivedBytes *atomic.Int64
}

const slowBytesPerSecond = 40_000

func (c slowConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), 4096)])
	time.Sleep(time.Duration(count) * time.Second / slowBytesPerSecond)
	c.receivedBytes.Add(int64(count))
	return count, err
}

func TestReconciliationLastsWhileItsReplyArrives(t *testing.T) {
	t.Parallel()
	cluster := servertest.Start(t, servertest.Options{Size: 1, Grace: time.Hour})
	earlier := cluster.NewHost(t, "a")
	trunk, err := earlier.StartImport(t.Context(), "main")
	require.NoError(t, err)
	_, err = trunk.Publish(t.Context(), trunk.StartAttempt())
	require.NoError(t, err)
	labels := map[string]string{}
	for index := range 32 {
		labels[fmt.Sprintf("key%d", index)] = strings.Repeat("v", 250)
	}

	var receivedBytes atomic.Int64
	config := cluster.BuildClientConfig("a")
	config.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return slowConnection{Conn: connection, receivedBytes: &receivedBytes}, err
	}
	client, err := control.NewClient(config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	keeper := lease.NewKeeper(lease.Config{Service: client, HostID: earlier.ID})
	var leases []*lease.Lease
	for range 32 {
		request := &controlv1.ForkRequest{Ref: "main", Options: &controlv1.WorkspaceOptions{Labels: labels}}
		mount, err := earlier.ForkMount(t.Context(), request)
		require.NoError(t, err)
		leases = append(leases, keeper.Adopt(mount.ID, lease.State{}, lease.UnknownAttempt))
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() {
		defer close(done)
		keeper.Run(ctx)
	}()
	t.Cleanup(func() {
		cancel()
		<-done
	})

	require.Eventually(t, func() bool { return keeper.WaitForSession(ctx) == nil }, 4*waitTimeout, pollInterval)
	require.Greater(t, receivedBytes.Load(), int64(6*slowBytesPerSecond), "the reply took under 6 s")
	for _, held := range leases {
		require.Equal(t, lease.Held, held.GetState().Phase)
	}
}
