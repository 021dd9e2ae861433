package devcluster_test

import (
	"fmt"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
)

// startProxy returns an address that forwards to target.
func startProxy(t *testing.T, target string, connectionCount *atomic.Int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(from, to net.Conn) {
		_, _ = io.Copy(to, from)
		to.Close()
	}
	go func() {
		for {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if dialed, err := net.Dial("tcp", target); err != nil {
				accepted.Close()
			} else {
				connectionCount.Add(1)
				go forward(accepted, dialed)
				go forward(dialed, accepted)
			}
		}
	}()
	return listener.Addr().String()
}

func TestCustomizedNodesRunBehindProxies(t *testing.T) {
	t.Parallel()
	var connectionCount atomic.Int64
	cluster := devclustertest.Start(t, devcluster.Options{CustomizeNode: func(node *devcluster.Node) {
		node.Address = startProxy(t, node.ListenAddress, &connectionCount)
		node.CommandPrefix = []string{"unshare", "--uts"}
		node.Environment = []string{"TINE_LOG_JSON=true"}
	}})
	forkJob(t, cluster)
	require.Positive(t, connectionCount.Load())

	ownNamespace, err := os.Readlink("/proc/self/ns/uts")
	require.NoError(t, err)
	hostNamespace, err := os.Readlink(fmt.Sprintf("/proc/%d/ns/uts", getPIDs(t, cluster)["host0"]))
	require.NoError(t, err)
	require.NotEqual(t, ownNamespace, hostNamespace)
	log, err := os.ReadFile(cluster.ListNodes(devcluster.RoleHost)[0].LogPath)
	require.NoError(t, err)
	require.Contains(t, string(log), `"level":"INFO"`)
}
