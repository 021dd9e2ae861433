package operations_test

import (
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/dev/devcluster/devclustertest"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
)

// pingPeer reports whether the host at address replies to a request on a new connection.
func pingPeer(ctx context.Context, address string, config *tls.Config) bool {
	link := transport.NewLink(&transport.Dialer{
		TLS:            config,
		Logger:         slog.New(slog.DiscardHandler),
		ObserveLatency: func(time.Duration) {},
		ObserveBytes:   func(int) {},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		},
	}, address)
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	replies := make(chan transport.Reply, 1)
	link.Send(transport.Request{Kind: transport.KindPing}, replies)
	running.Go(func() { link.Run(ctx, 0) })
	return (<-replies).Status == transport.StatusOK
}

func TestDaemonServesOnlyTheClustersCurrentHosts(t *testing.T) {
	t.Parallel()
	f := fixture{devclustertest.Start(t, devcluster.Options{ServerCount: 1}), t}
	hosts := f.ListNodes(devcluster.RoleHost)
	loadConfig := func(node devcluster.Node) *tls.Config {
		credentials, err := pki.Load(
			filepath.Join(node.Directory, "ca.pem"), filepath.Join(node.Directory, node.Role+".pem"), slog.Default(),
		)
		require.NoError(t, err)
		return credentials.NewClientConfig(pki.RoleHost)
	}
	// Each of these clients trusts the daemon, so only the daemon can reject the connection.
	member := loadConfig(hosts[1])
	anonymous := loadConfig(hosts[1])
	foreign := loadConfig(hosts[1])
	anonymous.GetClientCertificate = nil
	foreignCredentials := pkitest.NewCluster(t).NewCredentials(pki.RoleHost, "host1")
	foreign.GetClientCertificate = foreignCredentials.NewClientConfig(pki.RoleHost).GetClientCertificate
	isServed := func(config *tls.Config) bool { return pingPeer(t.Context(), hosts[0].Address, config) }

	require.True(t, isServed(member))
	require.False(t, isServed(anonymous), "no certificate")
	require.False(t, isServed(foreign), "another cluster's certificate")
	require.False(t, isServed(loadConfig(f.ListNodes(devcluster.RoleServer)[0])), "a server's certificate")

	f.requireSuccess("cluster remove-host host1 --dir cluster")
	require.Eventually(t, func() bool { return !isServed(member) }, waitTimeout, pollInterval, "a removed host")
	require.True(t, isServed(loadConfig(hosts[0])))
}

// listSecrets returns the store's secret key, and each line of every node's private key.
func (f fixture) listSecrets() []string {
	store, err := f.GetStoreConfig()
	require.NoError(f.t, err)
	credentials, err := os.ReadFile(store.CredentialsFile)
	require.NoError(f.t, err)
	secrets := []string{string(regexp.MustCompile(`aws_secret_access_key *= *(\S+)`).FindSubmatch(credentials)[1])}
	for _, path := range []string{
		"cluster/nodes/host0/host.pem", "cluster/nodes/server0/server.pem", "cluster/ca-key.pem",
	} {
		match := regexp.MustCompile(`PRIVATE KEY-----\n(.+)\n(.+)\n`).FindStringSubmatch(f.readFile(path))
		secrets = append(secrets, match[1:]...)
	}
	return secrets
}

func TestNoSecretAppearsInLogsArgumentsOrOutput(t *testing.T) {
	t.Parallel()
	debug := []string{"--log-level", "debug"}
	f := fixture{devclustertest.Start(t, devcluster.Options{
		ServerCount: 1, HostCount: 1, Store: devcluster.StoreGarage, ServerArguments: debug, HostArguments: debug,
	}), t}
	require.NoError(t, os.Mkdir(filepath.Join(f.ScratchDirectory, "source"), 0o755))
	f.writeFile("source/file", "original")
	visible := map[string]string{}
	for _, line := range []string{
		"import source main", "fork main job", "cluster backup", "cluster status", "host upgrade", "host status",
		"dev status --dir cluster",
	} {
		visible[line] = fmt.Sprint(f.requireSuccess(line))
	}

	processes, err := filepath.Glob("/proc/[0-9]*/cmdline")
	require.NoError(t, err)
	var commandLines []string
	for _, path := range processes {
		// A process may have exited.
		if content, _ := os.ReadFile(path); strings.Contains(string(content), f.Directory()) {
			commandLines = append(commandLines, string(content))
		}
	}
	require.GreaterOrEqual(t, len(commandLines), 6, "a server, a supervisor, a worker and three store nodes")
	visible["process arguments"] = strings.Join(commandLines, "\n")

	for _, node := range f.ListNodes(devcluster.RoleStore) {
		require.NoError(t, f.Kill(t.Context(), node.Name))
	}
	status, failure := f.runTine("verify main")
	require.NotZero(t, status)
	metrics, err := f.NewClient(0).GetMetrics(t.Context())
	require.NoError(t, err)
	visible["store error"] = fmt.Sprint(failure)
	visible["metrics"] = string(metrics)
	for _, path := range []string{"host0/log", "server0/log", "host0/host.toml", "server0/server.toml"} {
		visible[path] = f.readFile("cluster/nodes/" + path)
	}

	for _, secret := range f.listSecrets() {
		for name, text := range visible {
			require.NotEmpty(t, text, name)
			require.False(t, strings.Contains(text, secret), "a secret appears in %s", name)
		}
	}
}
