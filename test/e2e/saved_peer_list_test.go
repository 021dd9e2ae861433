package e2e

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// acceptsPeer reports whether h accepts a connection to its peer port with the certificate of client.
func (h host) acceptsPeer(client host) bool {
	directory := client.node.Directory
	credentials, err := pki.Load(
		filepath.Join(directory, "ca.pem"), filepath.Join(directory, "host.pem"), slog.Default())
	require.NoError(h, err)
	link := transport.NewLink(&transport.Dialer{
		TLS: credentials.NewClientConfig(pki.RoleHost), Logger: slog.Default(),
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}, h.node.Address)
	ctx, cancel := context.WithCancel(h.Context())
	var runner sync.WaitGroup
	defer runner.Wait()
	defer cancel()
	runner.Go(func() { link.Run(ctx, 0) })
	h.waitUntil("the outcome of the dial", func() bool { return link.GetState() != transport.StateConnecting })
	return link.GetState() != transport.StateFailed
}

func TestWorkerThatRestartsInAControlOutageKnowsItsPeersAndTheRemovedHosts(t *testing.T) {
	t.Parallel()
	hosts := startHostGroup(t, devcluster.Options{HostCount: 3})
	h, other, removed := hosts[0], hosts[1], hosts[2]
	h.runTine("cluster", "remove-host", removed.node.Name)
	h.waitUntil("the saved list of peers", func() bool {
		saved, _ := os.ReadFile(filepath.Join(h.node.DataDirectory, "peers.json")) // It may not exist yet.
		return strings.Contains(string(saved), `"removed_names":["`+removed.node.Name)
	})
	require.NoError(t, h.cluster.Kill(t.Context(), h.cluster.ListNodes(devcluster.RoleServer)[0].Name))
	h.killWorker()

	h.waitUntil("a connection from a live host", func() bool { return h.acceptsPeer(other) })
	require.False(t, h.acceptsPeer(removed), "the new worker accepts the removed host")
	hosts[:1].waitForMetric("tine_peer_owners ", 2)
}
