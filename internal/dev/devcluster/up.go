package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// maxConcurrentStarts keeps hundreds of starting hosts from starving the servers of CPU time.
const maxConcurrentStarts = 32

// Up creates the cluster in directory if there is none, starts each node that is down, and returns when every host
// can mount. ctx needs a deadline. After a failure, the nodes that this call started are stopped again.
// Changed settings reach a running node at its next start.
func Up(ctx context.Context, directory string, options Options) (*Cluster, error) {
	if err := new(options).complete(Options{}); err != nil { // This rejects bad options before anything is created.
		return nil, err
	}
	if os.Geteuid() != 0 {
		return nil, errcode.PermissionDenied.Errorf(
			"a host daemon mounts filesystems, so a local cluster needs root; use sudo",
		)
	}
	lock, err := lockDirectory(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	c, err := prepareCluster(ctx, directory, options)
	if err != nil {
		return nil, err
	}
	table, err := readProcessTable()
	if err != nil {
		return nil, err
	}
	stopped := slices.DeleteFunc(slices.Clone(c.state.Nodes), func(node *Node) bool {
		return !node.hasProcess() || table.isRunning(node)
	})
	if err := c.startNodes(ctx, stopped); err != nil {
		return nil, errors.Join(err, c.stopNodes(context.WithoutCancel(ctx), stopped))
	}
	return c, nil
}

func prepareCluster(ctx context.Context, directory string, options Options) (*Cluster, error) {
	directory, err := resolveDirectory(directory)
	if err != nil {
		return nil, err
	}
	if err := checkStoreProgram(options.Store); err != nil {
		return nil, err
	}
	c, err := Open(directory)
	if errors.Is(err, errcode.NotFound) {
		c, err = createCluster(directory)
	}
	if err != nil {
		return nil, err
	}
	if err := options.complete(c.state.Options); err != nil {
		return nil, err
	}
	c.state.Options = options
	if err := c.addNodes(ctx); err != nil {
		return nil, err
	}
	if err := c.writeConfigurations(); err != nil {
		return nil, err
	}
	return c, c.bootstrapServers(ctx)
}

// bootstrapServers runs once in a cluster's life.
func (c *Cluster) bootstrapServers(ctx context.Context) error {
	if c.state.IsBootstrapped {
		return nil
	}
	var group errgroup.Group
	for _, node := range c.selectNodes(RoleServer) {
		group.Go(func() error {
			// No server has run yet, so this holds at most an interrupted bootstrap.
			if err := os.RemoveAll(node.DataDirectory); err != nil {
				return err
			}
			command := exec.CommandContext(
				ctx, c.state.Options.Binary, "cluster", "bootstrap", "--config", node.ConfigPath,
			)
			command.Env = getNodeEnvironment(node)
			if output, err := command.CombinedOutput(); err != nil {
				return fmt.Errorf("bootstrap %s: %w: %s", node.Name, err, output)
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	c.state.IsBootstrapped = true
	return c.saveState()
}

func (c *Cluster) startNodes(parent context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(parent)
	group.SetLimit(maxConcurrentStarts)
	for _, node := range nodes {
		group.Go(func() error { return c.Start(ctx, node.Name) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return c.WaitUntilReady(parent)
}
