// Package garagetest runs three Garage nodes for the duration of a test.
package garagetest

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/dev/garage"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// NodeCount is the number of nodes, and of replicas of each object.
const NodeCount = 3

// Cluster is a running Garage cluster. Its methods fail the test on an error.
type Cluster struct {
	*garage.Cluster
	*storetest.Nodes
}

// Start returns an initialized cluster, which stops when the test ends.
func Start(t testing.TB) *Cluster { return StartWithRPCTimeout(t, garage.DefaultRPCTimeout) }

// StartWithRPCTimeout is Start with the given garage.Cluster.RPCTimeout.
func StartWithRPCTimeout(t testing.TB, rpcTimeout time.Duration) *Cluster {
	nodes := storetest.NewNodes(t, NodeCount)
	cluster, err := garage.Open(filepath.Join(t.TempDir(), "config"), nodes.DataDirectories, nodes.ReserveAddresses)
	require.NoError(t, err)
	cluster.RPCTimeout = rpcTimeout
	nodes.StartAll(cluster, garage.GetNodeEnvironment())
	return &Cluster{Cluster: cluster, Nodes: nodes}
}
