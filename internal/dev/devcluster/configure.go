package devcluster

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"slices"

	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/node/provision"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

// Each host allocates space ahead of its mounts' writes. More than maxDefaultHostCount hosts on one disk share a total.
const (
	maxDefaultHostCount = 4
	totalHeadroomBytes  = 8 << 30
	minHeadroomBytes    = 128 << 20
)

// createCluster writes a cluster with no nodes.
func createCluster(directory string) (*Cluster, error) {
	provisioned, err := provision.Init(directory, map[pki.Role]config.Values{pki.RoleServer: {}, pki.RoleHost: {}})
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		directory: directory,
		state:     state{Version: stateVersion, ClusterID: provisioned.ClusterID(), Directory: directory},
	}
	return c, c.saveState()
}

// addNodes creates the nodes that the options ask for and the cluster lacks.
func (c *Cluster) addNodes(ctx context.Context) error {
	options := c.state.Options
	var added []*Node
	addRole := func(role string, count int) {
		for index := len(c.selectNodes(role)); index < count; index++ {
			added = append(added, c.newNode(role, index))
		}
	}
	addRole(RoleServer, options.ServerCount)
	addRole(RoleHost, options.HostCount)
	addRole(RoleGateway, options.MinGatewayCount)
	addresses, err := reserveAddresses(ctx, c.directory, 2*len(added))
	if err != nil {
		return err
	}
	provisioned, err := provision.Open(c.directory)
	if err != nil {
		return err
	}
	for index, node := range added {
		node.ListenAddress = addresses[2*index]
		node.Address = addresses[2*index]
		node.MetricsAddress = addresses[2*index+1]
		var publicAddresses []string
		if node.Role == RoleGateway {
			ip, _, _ := net.SplitHostPort(node.Address) // reserveAddresses has formatted it.
			publicAddresses = []string{ip, "localhost"}
		}
		_, err := provisioned.Issue(pki.Role(node.Role), node.Name, pki.DefaultValidity, publicAddresses...)
		if err != nil {
			return err
		}
	}
	if options.Store != StoreDirectory {
		firstIndex := len(added)
		addRole(RoleStore, storeKinds[options.Store].nodeCount)
		if err := c.assignStoreAddresses(ctx, added[firstIndex:]); err != nil {
			return err
		}
	} else if len(c.selectNodes(RoleStore)) == 0 {
		added = append(added, &Node{
			Name:          RoleStore + "0",
			Role:          RoleStore,
			DataDirectory: filepath.Join(c.directory, "store"),
		})
	}
	for _, node := range added {
		if err := os.MkdirAll(node.DataDirectory, 0o755); err != nil {
			return err
		}
		if options.CustomizeNode != nil && node.hasProcess() {
			options.CustomizeNode(node)
		}
	}
	c.state.Nodes = append(c.state.Nodes, added...)
	order := []string{RoleServer, RoleHost, RoleGateway, RoleStore}
	slices.SortStableFunc(c.state.Nodes, func(a, b *Node) int {
		return slices.Index(order, a.Role) - slices.Index(order, b.Role)
	})
	return c.saveState()
}

// writeConfigurations replaces every server's, host's and gateway's configuration file.
func (c *Cluster) writeConfigurations() error {
	store, err := c.GetStoreConfig()
	if err != nil {
		return err
	}
	var servers []string
	for _, server := range c.selectNodes(RoleServer) {
		servers = append(servers, server.Name+"="+server.Address)
	}
	options := c.state.Options
	for _, node := range slices.Concat(c.selectNodes(RoleServer), c.selectNodes(RoleHost), c.selectNodes(RoleGateway)) {
		values := config.Values{}
		if node.Role != RoleGateway {
			values = config.DescribeStore(store)
			values.SetNonzero("store-latency", options.StoreLatency)
		}
		values["ca-file"] = "ca.pem"
		values["certificate-file"] = node.Role + ".pem"
		values["servers"] = servers
		values["data-dir"] = node.DataDirectory
		values["listen"] = node.ListenAddress
		values["metrics-listen"] = node.MetricsAddress
		switch node.Role {
		case RoleServer:
			values.SetNonzero("grace", options.Grace)
			values.SetNonzero("collection-interval", options.CollectionInterval)
			values["staging-size"] = "1GiB" // Each server would otherwise count the one disk as its own.
			// The embedded store is on the servers' disk, so staging could only be as fast, and fail with it.
			if options.Store == StoreDirectory && options.StoreLatency == 0 {
				values["staging-size"] = 0
			}
		case RoleHost:
			values["socket"] = node.Socket
			values["advertise"] = node.Address
			values["runtime-dir"] = "run"
			values["mount-dir"] = "mounts"
			// The programs stop writes while the daemon is dead, but they run in every file operation of the machine,
			// once for each host. Set TINE_BPF_DEADLINE=true on a machine of its own. See journal/bpf-deadline.md.
			values["bpf-deadline"] = false
			values.SetNonzero("cache-size", options.CacheSize)
			if hostCount := len(c.selectNodes(RoleHost)); hostCount > maxDefaultHostCount {
				values["max-layer-headroom"] = max(totalHeadroomBytes/hostCount, minHeadroomBytes)
			}
		}
		content, err := values.Encode()
		if err != nil {
			return err
		}
		if err := os.WriteFile(node.ConfigPath, content, 0o644); err != nil {
			return err
		}
	}
	return nil
}
