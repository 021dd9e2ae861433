package cli

import (
	"cmp"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/backend"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

// benchCluster holds the flags that say which cluster a benchmark runs against.
type benchCluster struct {
	directory, hostConfigPath string
	sockets                   []string
	serverMetricsURLs         []string
}

func (c *benchCluster) addFlags(flags benchFlags) {
	flags.StringVar(&c.directory, "dir", "", "`directory` of a cluster from tine dev up, to use all of its hosts")
	flags.StringSliceVar(
		&c.sockets, "hosts", nil,
		"`SOCKET,...` of the hosts to use; the first one imports (default: those of --dir, or --socket)",
	)
	flags.StringVar(
		&c.hostConfigPath, "host-config", "",
		"a host's configuration `file`, for figures that need the store or the servers (default: from --dir)",
	)
}

// apply sets the sockets and the backend of a benchmark.
func (c *benchCluster) apply(a *application, benchmark *bench.Config) error {
	benchmark.Sockets = c.sockets
	if len(c.sockets) == 0 && c.directory == "" {
		if a.getSocket() == client.DevSocket {
			c.directory = devcluster.DefaultDirectory
		} else {
			benchmark.Sockets = []string{a.getSocket()}
		}
	}
	if c.directory != "" {
		if err := c.applyLocalCluster(benchmark); err != nil {
			return err
		}
	}
	if c.hostConfigPath == "" {
		return nil
	}
	node, err := config.LoadNode(pki.RoleHost, c.hostConfigPath)
	if err != nil {
		return err
	}
	benchmark.Backend = &bench.Backend{ServerMetricsURLs: c.serverMetricsURLs}
	var credentialsErr, serversErr, unlimitedErr error
	benchmark.Backend.Credentials, credentialsErr = node.LoadCredentials(nil)
	benchmark.Backend.Servers, serversErr = node.GetServerAddresses()
	benchmark.Backend.Store, err = backend.Open(node.Store)
	benchmark.Backend.UnlimitedStore, unlimitedErr = backend.OpenUnlimited(node.Store)
	benchmark.Backend.OpenStore = func(limiter *limit.Limiter) (store.Store, error) {
		storeConfig := node.Store
		storeConfig.Limiter = limiter
		return backend.Open(storeConfig)
	}
	return cmp.Or(credentialsErr, serversErr, err, unlimitedErr)
}

func (c *benchCluster) applyLocalCluster(benchmark *bench.Config) error {
	cluster, err := devcluster.Open(c.directory)
	if err != nil {
		return err
	}
	for _, node := range cluster.ListNodes(devcluster.RoleHost) {
		c.hostConfigPath = cmp.Or(c.hostConfigPath, node.ConfigPath)
		if len(c.sockets) == 0 {
			benchmark.Sockets = append(benchmark.Sockets, node.Socket)
		}
	}
	if len(c.serverMetricsURLs) == 0 {
		for _, node := range cluster.ListNodes(devcluster.RoleServer) {
			c.serverMetricsURLs = append(c.serverMetricsURLs, "http://"+node.MetricsAddress+"/metrics")
		}
	}
	return nil
}
