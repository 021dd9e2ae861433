// Package servertest runs control servers inside a test's process, on loopback ports with mutual TLS and real disks.
package servertest

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/pki/pkitest"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/consensus"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
)

const (
	waitTimeout  = time.Minute
	closeTimeout = 20 * time.Second
	pollInterval = 5 * time.Millisecond
)

// Options configure Start. The zero value gives one server and a store in memory, with no scheduled collection.
type Options struct {
	Size  int
	Grace time.Duration
	Store store.Store
	// Configure, if set, adjusts a server's configuration before each start.
	Configure func(index int, config *server.Config)
}

// Cluster is a set of servers that stop with the test. Its methods are for the test's goroutine.
type Cluster struct {
	ClusterID string
	Store     store.Store
	PKI       *pkitest.Cluster
	Members   []consensus.Member
	// Directories are the servers' data directories. A test may replace that of a stopped server.
	Directories []string

	t       testing.TB
	options Options
	ports   []*port
	stops   []func()
}

// Start bootstraps a cluster, and returns once its leader has marked the store.
func Start(t testing.TB, options Options) *Cluster {
	c := &Cluster{Store: options.Store, PKI: pkitest.NewCluster(t), t: t, options: options}
	c.ClusterID = c.PKI.NewCredentials(pki.RoleServer, "server0").Identity().ClusterID
	if c.Store == nil {
		c.Store = memory.New()
	}
	for range cmp.Or(options.Size, 1) {
		c.AddMember()
	}
	for index := range c.Members {
		require.NoError(t, server.Bootstrap(c.BuildConfig(index), c.Members))
		c.Restart(index)
	}
	c.WaitForStatus(func(status *controlv1.GetClusterStatusResponse) bool { return status.GetStoreMarker() != "" })
	return c
}

// WaitForStatus returns the first status of the cluster that isExpected accepts.
func (c *Cluster) WaitForStatus(
	isExpected func(*controlv1.GetClusterStatusResponse) bool,
) *controlv1.GetClusterStatusResponse {
	client := c.NewClient(c.t, "observer")
	defer client.Close()
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		status, err := client.GetClusterStatus(context.Background(), &controlv1.GetClusterStatusRequest{})
		require.NoError(c.t, err)
		if isExpected(status) {
			return status
		}
		require.True(c.t, time.Now().Before(deadline), "timeout, and the status is %v", status)
	}
}

// AddMember reserves a name, a port and an empty directory for a stopped server, and returns its index.
func (c *Cluster) AddMember() int {
	index := len(c.Members)
	p := openPort(c.t)
	c.Members = append(c.Members, consensus.Member{
		Name:    fmt.Sprintf("server%d", index),
		Address: p.listener.Addr().String(),
	})
	c.Directories = append(c.Directories, c.t.TempDir())
	c.ports = append(c.ports, p)
	c.stops = append(c.stops, nil)
	return index
}

// BuildConfig returns the configuration of a server, without its listener.
func (c *Cluster) BuildConfig(index int) server.Config {
	config := server.Config{
		Directory: c.Directories[index], Credentials: c.PKI.NewCredentials(pki.RoleServer, c.Members[index].Name),
		Store: c.Store, Grace: c.options.Grace, CollectionInterval: -1, BackupInterval: -1,
		// The port of a stopped server stays open, so it does not refuse connections.
		AssumesStopped: true,
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return c.ports[index].dial(ctx, address)
		},
	}
	if c.options.Configure != nil {
		c.options.Configure(index, &config)
	}
	return config
}

// Restart stops a server if it runs, and starts it on its directory without waiting for a quorum.
func (c *Cluster) Restart(index int) {
	c.Stop(index)
	config := c.BuildConfig(index)
	config.Listener = c.ports[index].newListener()
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		assert.NoError(c.t, server.Run(ctx, config))
	}()
	c.stops[index] = func() { cancel(); <-done; waitForClosedStates(config.Directory) }
	c.t.Cleanup(func() { c.Stop(index) })
}

// Stop closes a server's connections and waits for it to end. New connections to it are reset.
func (c *Cluster) Stop(index int) {
	if stop := c.stops[index]; stop != nil {
		c.Resume(index)
		stop()
		c.stops[index] = nil
	}
}

// waitForClosedStates waits for the handlers that outlive server.Run and still hold a view, whose database stays locked
// by this process. A test may block such a handler on purpose, so the timeout is no failure.
func waitForClosedStates(directory string) {
	lockPaths, _ := filepath.Glob(filepath.Join(directory, "state-*", "LOCK")) // A temporary path is a valid pattern.
	deadline := time.Now().Add(closeTimeout)
	for _, path := range lockPaths {
		for ; time.Now().Before(deadline); time.Sleep(pollInterval) {
			lock, err := vfs.Default.Lock(path)
			if err == nil {
				_ = lock.Close() // The file is empty.
			}
			if err == nil || errors.Is(err, os.ErrNotExist) {
				break
			}
		}
	}
}

// Pause holds all traffic to and from a server while its connections stay open, as stopping its process would.
func (c *Cluster) Pause(index int) { c.ports[index].setPaused(true) }

// Resume ends Pause.
func (c *Cluster) Resume(index int) { c.ports[index].setPaused(false) }

// BuildClientConfig returns the configuration of a client with a host's certificate.
func (c *Cluster) BuildClientConfig(hostName string) control.Config {
	config := control.Config{TLS: c.PKI.NewCredentials(pki.RoleHost, hostName).NewClientConfig(pki.RoleServer)}
	for _, member := range c.Members {
		config.Servers = append(config.Servers, member.Address)
	}
	return config
}

// NewClient returns a client with a host's certificate, which closes with the test. It has timeouts that suffice on a
// loaded machine.
func (c *Cluster) NewClient(t testing.TB, hostName string) *control.Client {
	config := c.BuildClientConfig(hostName)
	config.OutageTimeout = waitTimeout
	client, err := control.NewClient(config)
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

// WaitForLeader returns the index of a server that has confirmed its leadership.
func (c *Cluster) WaitForLeader() (index int) {
	status := c.WaitForStatus(func(*controlv1.GetClusterStatusResponse) bool { return true })
	_, err := fmt.Sscanf(status.GetLeaderName(), "server%d", &index)
	require.NoError(c.t, err)
	return index
}
