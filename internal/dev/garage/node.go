package garage

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// PrepareNode readies the data directory of node index, which may be empty or missing, and returns the command line
// that runs the node in the foreground. Call it before every start. The arguments hold no secret.
func (c *Cluster) PrepareNode(index int) ([]string, error) {
	if index < 0 || index >= len(c.state.Nodes) {
		return nil, errcode.InvalidArgument.Errorf(
			"no Garage node has index %d: the cluster has %d nodes", index, len(c.state.Nodes),
		)
	}
	node := c.state.Nodes[index]
	metadataDirectory := filepath.Join(node.DataDirectory, "meta")
	blockDirectory := filepath.Join(node.DataDirectory, "data")
	for _, directory := range []string{metadataDirectory, blockDirectory} {
		if err := os.MkdirAll(directory, 0o700); err != nil {
			return nil, err
		}
	}
	if err := renameio.WriteFile(filepath.Join(metadataDirectory, "node_key"), node.Key, 0o600); err != nil {
		return nil, err
	}
	var peers []string
	for _, peer := range c.state.Nodes {
		peers = append(peers, peer.getID()+"@"+peer.RPCAddress)
	}
	timeoutMilliseconds := cmp.Or(c.RPCTimeout, DefaultRPCTimeout).Milliseconds()
	encoded, err := toml.Marshal(map[string]any{
		"metadata_dir": metadataDirectory,
		"data_dir":     blockDirectory,
		// With SQLite, or without both kinds of fsync, a power loss drops acknowledged objects.
		"db_engine":             "lmdb",
		"metadata_fsync":        true,
		"data_fsync":            true,
		"replication_factor":    min(3, len(c.state.Nodes)),
		"compression_level":     "none", // Packs are already compressed.
		"rpc_timeout_msec":      timeoutMilliseconds,
		"rpc_ping_timeout_msec": timeoutMilliseconds / 2,
		"rpc_bind_addr":         node.RPCAddress,
		"rpc_public_addr":       node.RPCAddress,
		"rpc_secret":            c.state.RPCSecret,
		"bootstrap_peers":       peers,
		"s3_api":                map[string]any{"s3_region": regionName, "api_bind_addr": node.S3Address},
	})
	if err != nil {
		return nil, err
	}
	if err := renameio.WriteFile(c.getConfigPath(index), encoded, 0o600); err != nil {
		return nil, err
	}
	return []string{c.program, "--config", c.getConfigPath(index), "server"}, nil
}

// GetNodeEnvironment returns variables to add to a node's environment. They turn off the log line for each request.
func GetNodeEnvironment() []string { return []string{"RUST_LOG=warn", "NO_COLOR=1"} }

func (c *Cluster) getConfigPath(index int) string {
	return filepath.Join(c.directory, fmt.Sprintf("node%d.toml", index))
}
