// Package inject runs a local cluster whose nodes have their own disks, and injects faults into it.
// It changes firewall rules and mounts, so the process must be in private network and mount namespaces.
package inject

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/test/fault/history"
)

const (
	// recoveryTimeout bounds each wait for a node to return. Exceeding it fails the run.
	recoveryTimeout = 90 * time.Second
	pollInterval    = 10 * time.Millisecond
	faultShard      = -1
)

// Recorders are the clients that run on the hosts' machines, and so lose power with them.
type Recorders interface {
	// Kill sends SIGKILL to the recorder of a host, and does not wait.
	Kill(shard int)
	// Start runs it again. disk is a value of history.Operation.Disk.
	Start(shard int, disk string) error
	// RequestCall makes it repeat calls of kind, until the next request. An empty kind requests nothing.
	RequestCall(shard int, kind history.Kind) error
}

// Config configures Start.
type Config struct {
	Directory string
	// Options must name a binary with the failpoint tag, and a grace window.
	Options devcluster.Options
	// Bugs are failpoint names to switch on in every node.
	Bugs        []string
	Recorders   Recorders
	HistoryPath string
}

// Node is a node with what faults need to know about it.
type Node struct {
	devcluster.Node
	// Index is the node's number within its role. A host's is its shard.
	Index int
	disk  *disk
	// groupID marks the connections that the node opens.
	groupID int
	ports   []string
	// memberName replaces Name in the control service once the server has been replaced.
	memberName string
}

// Cluster is a running cluster. Faults of different roles, or of different hosts, may run concurrently.
type Cluster struct {
	*devcluster.Cluster
	Servers, Hosts, Stores []*Node

	config Config
	writer *history.Writer
	// powerMutex is held exclusively by a fault that affects every node.
	powerMutex sync.RWMutex
}

// LoadFaults returns the faults that have been recorded so far.
func (c *Cluster) LoadFaults() ([]*history.Operation, error) {
	return history.Load(c.config.HistoryPath)
}

// GetHistoryDirectory returns the directory of Config.HistoryPath.
func (c *Cluster) GetHistoryDirectory() string { return filepath.Dir(c.config.HistoryPath) }

// Start returns a ready cluster. Call Close even if it fails.
func Start(ctx context.Context, config Config) (c *Cluster, err error) {
	c = &Cluster{config: config}
	c.writer, _, err = history.OpenWriter(config.HistoryPath, faultShard)
	if err != nil {
		return c, err
	}
	if err := trackConnections(); err != nil {
		return c, err
	}
	options := config.Options
	var setupErr error
	options.CustomizeNode = func(node *devcluster.Node) { setupErr = errors.Join(setupErr, c.addNode(node)) }
	if options.Store != devcluster.StoreGarage {
		setupErr = c.addNode(&devcluster.Node{
			Name:          "store0",
			Role:          devcluster.RoleStore,
			DataDirectory: filepath.Join(config.Directory, "store"),
		})
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	c.Cluster, err = devcluster.Up(ctx, config.Directory, options)
	if err != nil || setupErr != nil {
		return c, errors.Join(setupErr, err)
	}
	return c, errors.Join(runOnEach(c.Stores, (*Node).syncGarageFiles), c.markConnections())
}

func (c *Cluster) addNode(described *devcluster.Node) error {
	node := &Node{
		groupID: allocateGroupID(),
		disk:    &disk{image: filepath.Join(c.config.Directory, described.Name+".img"), path: described.DataDirectory},
	}
	nodes := map[string]*[]*Node{
		devcluster.RoleServer: &c.Servers,
		devcluster.RoleHost:   &c.Hosts,
		devcluster.RoleStore:  &c.Stores,
	}[described.Role]
	node.Index = len(*nodes)
	*nodes = append(*nodes, node)
	if described.Role == devcluster.RoleServer {
		// Bootstrapping removes the data directory, which a mount point would not allow.
		described.DataDirectory = filepath.Join(described.DataDirectory, "state")
	}
	described.CommandPrefix = []string{"setpriv", "--clear-groups", fmt.Sprint("--regid=", node.groupID)}
	node.Node = *described
	described.Environment = []string{"TINE_FAILPOINT_DIR=" + node.getFailpointPath("")}
	err := errors.Join(node.disk.format(), node.disk.mount())
	if node.hasProcess() {
		err = errors.Join(err, os.MkdirAll(node.getFailpointPath(""), 0o755))
		for _, bug := range c.config.Bugs {
			err = errors.Join(err, os.WriteFile(node.getFailpointPath(bug), nil, 0o600))
		}
	}
	return err
}

// Close stops every node and unmounts its disk.
func (c *Cluster) Close() (err error) {
	if c.Cluster != nil {
		err = c.Down(context.Background())
	}
	for _, node := range c.listAllNodes() {
		err = errors.Join(err, node.disk.unmount())
	}
	if c.writer != nil {
		err = errors.Join(err, c.writer.Close())
	}
	return err
}

func (c *Cluster) listAllNodes() []*Node { return slices.Concat(c.Stores, c.Servers, c.Hosts) }

// hasProcess is false for the embedded store.
func (n *Node) hasProcess() bool { return n.Directory != "" }

func (n *Node) getFailpointPath(name string) string {
	return filepath.Join(n.Directory, "failpoints", name)
}

func runCommand(input, name string, arguments ...string) error {
	command := exec.Command(name, arguments...)
	command.Stdin = strings.NewReader(input)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w: %s", name, strings.Join(arguments, " "), err, output)
	}
	return nil
}

// waitUntil reports whether isDone became true within timeout.
func waitUntil(timeout time.Duration, isDone func() bool) bool {
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}
