// Package devcluster runs a whole cluster on one machine, for `tine dev` and for tests. It needs root.
//
// Each node is a process of the tine binary with its own sockets and data directory. The processes outlive the
// caller, and everything about them is in the cluster's directory, so any other process can Open it and stop them.
// That directory is also a cluster directory of package provision.
package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	stateFileName = "dev-cluster.json"
	stateVersion  = 1
)

// Cluster is a local cluster. Calls may run concurrently, but only one at a time may start or stop a given node.
type Cluster struct {
	directory string
	state     state
}

type state struct {
	Version   int     `json:"version"`
	ClusterID string  `json:"cluster_id"`
	Options   Options `json:"options"`
	Nodes     []*Node `json:"nodes"`
	// Directory is where the cluster was created; the nodes' paths are absolute.
	Directory string `json:"directory"`
	// IsBootstrapped is set before any server first runs. From then on an empty server is one that lost its disk.
	IsBootstrapped bool `json:"is_bootstrapped"`
}

// Open returns the cluster that Up created in directory, whether it runs or not.
func Open(directory string) (*Cluster, error) {
	resolved, err := resolveDirectory(directory)
	var content []byte
	if err == nil {
		content, err = os.ReadFile(filepath.Join(resolved, stateFileName))
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil, errcode.NotFound.Errorf(
			"no local cluster is in %s; create one with `tine dev up`, or name another --dir", directory,
		)
	} else if err != nil {
		return nil, err
	}
	c := &Cluster{directory: resolved}
	if err := json.Unmarshal(content, &c.state); err != nil || c.state.Version != stateVersion {
		return nil, errcode.Corrupt.Errorf(
			"%s in %s is not a version %d file; use another --dir", stateFileName, directory, stateVersion,
		)
	}
	if c.state.Directory != resolved {
		return nil, errcode.FailedPrecondition.Errorf(
			"the cluster in %s was created in %s; move it back there", resolved, c.state.Directory,
		)
	}
	return c, nil
}

// resolveDirectory returns the path as the kernel prints it in the lists of mounts and processes.
func resolveDirectory(directory string) (string, error) {
	absolute, err := filepath.Abs(directory)
	if err != nil {
		return "", err
	}
	return filepath.EvalSymlinks(absolute)
}

// Directory returns the absolute path of the cluster's directory.
func (c *Cluster) Directory() string { return c.directory }

// ListNodes returns the nodes of one role in the order of their names' numbers.
func (c *Cluster) ListNodes(role string) []Node {
	var nodes []Node
	for _, node := range c.selectNodes(role) {
		nodes = append(nodes, *node)
	}
	return nodes
}

// GetStatus returns every node.
func (c *Cluster) GetStatus() ([]NodeStatus, error) {
	table, err := readProcessTable()
	if err != nil {
		return nil, err
	}
	var statuses []NodeStatus
	for _, node := range c.state.Nodes {
		status := NodeStatus{Node: *node}
		if node.hasProcess() {
			status.PID = new(table.findMainPID(node))
		}
		if node.MetricsAddress != "" {
			status.MetricsURL = "http://" + node.MetricsAddress + "/metrics"
		}
		if node.Role == RoleGateway {
			status.URL = node.GetURL()
			status.CAPath = filepath.Join(node.Directory, "ca.pem")
		}
		if node.Role == RoleGateway || node.Role == RoleHost {
			status.AuditLogPath = node.GetAuditLogPath()
		}
		statuses = append(statuses, status)
	}
	return statuses, nil
}

func (c *Cluster) selectNodes(role string) []*Node {
	return slices.DeleteFunc(slices.Clone(c.state.Nodes), func(node *Node) bool { return node.Role != role })
}

// getNode returns a node that has a process.
func (c *Cluster) getNode(name string) (*Node, error) {
	index := slices.IndexFunc(c.state.Nodes, func(node *Node) bool { return node.Name == name })
	if index < 0 {
		return nil, errcode.NotFound.Errorf(
			"the cluster in %s has no node %q; `tine dev status` lists them", c.directory, name,
		)
	}
	if !c.state.Nodes[index].hasProcess() {
		return nil,
			errcode.InvalidArgument.Errorf("%s is the embedded store, which has no process; use another --store", name)
	}
	return c.state.Nodes[index], nil
}

func (c *Cluster) saveState() error {
	content, err := json.MarshalIndent(c.state, "", "  ")
	if err == nil {
		err = renameio.WriteFile(filepath.Join(c.directory, stateFileName), content, 0o644)
	}
	if err != nil {
		return fmt.Errorf("save the cluster's description: %w", err)
	}
	return nil
}
