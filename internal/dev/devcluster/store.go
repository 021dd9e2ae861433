package devcluster

import (
	"cmp"
	"context"
	"net"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/garage"
	"github.com/nuvola-labs/tine/internal/dev/minio"
	"github.com/nuvola-labs/tine/internal/store/backend"
)

// storeKinds describes the stores that run as processes. program is what they need in PATH.
var storeKinds = map[string]struct {
	nodeCount int
	program   string
}{
	StoreGarage:  {nodeCount: 3, program: "garage"},
	StoreMinIO:   {nodeCount: 1, program: "minio"},
	StoreMinIO4:  {nodeCount: 4, program: "minio"},
	StoreLimited: {nodeCount: 1},
}

// storeCluster is an object store that runs as processes.
type storeCluster interface {
	GetStoreConfig() backend.Config
	// PrepareNode returns the command line of a node.
	PrepareNode(index int) ([]string, error)
	// Initialize returns when every node serves the bucket.
	Initialize(ctx context.Context) error
}

func checkStoreProgram(kind string) error {
	program := storeKinds[kind].program
	if _, err := exec.LookPath(program); err != nil && program != "" {
		return errcode.FailedPrecondition.Errorf("%w; install %s, or use --store dir", err, program)
	}
	return nil
}

// assignStoreAddresses gives a free port on Options.StoreIP to each of nodes.
func (c *Cluster) assignStoreAddresses(ctx context.Context, nodes []*Node) error {
	if c.state.Options.Store == StoreGarage { // Garage keeps its own addresses.
		return nil
	}
	addresses, err := reserveAddresses(ctx, c.directory, len(nodes))
	for index, address := range addresses {
		ip, port, _ := net.SplitHostPort(address) // reserveAddresses has formatted it.
		nodes[index].ListenAddress = net.JoinHostPort(cmp.Or(c.state.Options.StoreIP, ip), port)
	}
	return err
}

func (c *Cluster) openStore() (storeCluster, error) {
	nodes := c.selectNodes(RoleStore)
	directory := filepath.Join(c.directory, c.state.Options.Store)
	switch c.state.Options.Store {
	case StoreMinIO, StoreMinIO4:
		members := make([]minio.Node, len(nodes))
		for index, node := range nodes {
			members[index] = minio.Node{Address: node.ListenAddress, DataDirectory: node.DataDirectory}
		}
		return minio.Open(directory, members)
	case StoreLimited:
		return openLimitedStore(c.state.Options.Binary, nodes[0])
	}
	var dataDirectories []string
	for _, node := range nodes {
		dataDirectories = append(dataDirectories, node.DataDirectory)
	}
	return garage.Open(directory, dataDirectories, func(count int) ([]string, error) {
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute) // It waits only for other reservations.
		defer cancel()
		return reserveAddresses(ctx, c.directory, count)
	})
}

// GetStoreConfig returns the configuration of the cluster's object store, without the added latency.
func (c *Cluster) GetStoreConfig() (backend.Config, error) {
	if c.state.Options.Store == StoreDirectory {
		return backend.Config{Directory: c.selectNodes(RoleStore)[0].DataDirectory}, nil
	}
	store, err := c.openStore()
	if err != nil {
		return backend.Config{}, err
	}
	return store.GetStoreConfig(), nil
}

// SetStoreQuota limits the bucket of a Garage or MinIO store to maxBytes, or with 0 removes the limit.
func (c *Cluster) SetStoreQuota(ctx context.Context, maxBytes int64) error {
	if storeKinds[c.state.Options.Store].program == "" {
		return errcode.Unsupported.Errorf("the store %q has no quotas", c.state.Options.Store)
	}
	store, err := c.openStore()
	if limited, hasQuotas := store.(interface {
		SetQuota(ctx context.Context, maxBytes int64) error
	}); hasQuotas && err == nil {
		return limited.SetQuota(ctx, maxBytes)
	}
	return err
}
