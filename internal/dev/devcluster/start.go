package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/garage"
)

// Start runs a node on whatever its data directory holds, and returns when it responds; it waits for no quorum.
// On an empty directory a host takes a new identity, and a server waits to catch up with the others.
// Start does nothing to a node that runs.
func (c *Cluster) Start(ctx context.Context, name string) error {
	node, err := c.getNode(name)
	if err != nil {
		return err
	}
	if err := c.launchNode(ctx, node); err != nil {
		return err
	}
	return c.waitForNode(ctx, node, c.probeProcess)
}

func (c *Cluster) launchNode(ctx context.Context, node *Node) error {
	lock, err := lockDirectory(ctx, node.Directory)
	if err != nil {
		return err
	}
	defer lock.Close()
	table, err := readProcessTable()
	if err != nil {
		return err
	}
	if table.isRunning(node) {
		return nil
	}
	// A worker may have outlived its supervisor.
	if err := killProcesses(ctx, node, table.findProcesses(node)); err != nil {
		return err
	}
	if node.Role != RoleHost {
		if err := waitForExitingLeader(ctx, node); err != nil {
			return err
		}
	}
	// A missing directory counts as empty.
	if entries, _ := os.ReadDir(node.DataDirectory); len(entries) == 0 && node.Role == RoleHost {
		// These belong to a host that no longer exists.
		if err := detachMounts(ctx, node); err != nil {
			return err
		}
	}
	arguments, err := c.getCommandLine(node)
	if err != nil {
		return err
	}
	return launchProcess(node, slices.Concat(node.CommandPrefix, arguments, node.Arguments))
}

func (c *Cluster) getCommandLine(node *Node) ([]string, error) {
	options := c.state.Options
	switch node.Role {
	case RoleServer:
		return append([]string{options.Binary, "server", "--config", node.ConfigPath}, options.ServerArguments...), nil
	case RoleHost:
		return append([]string{options.Binary, "host", "--config", node.ConfigPath}, options.HostArguments...), nil
	case RoleGateway:
		return []string{options.Binary, "gateway", "--config", node.ConfigPath}, nil
	default:
		store, err := c.openStore()
		if err != nil {
			return nil, err
		}
		return store.PrepareNode(slices.Index(c.selectNodes(RoleStore), node))
	}
}

func getNodeEnvironment(node *Node) []string {
	// The caller's TINE_SOCKET, for one, would override the configuration file of every host.
	environment := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		isInherited := name == "TINE_FAILPOINT_DIR" || name == "TINE_BPF_DEADLINE"
		return strings.HasPrefix(name, "TINE_") && !isInherited || name == "NOTIFY_SOCKET"
	})
	if node.Role == RoleStore {
		environment = append(environment, garage.GetNodeEnvironment()...)
	}
	return append(environment, node.Environment...)
}

// waitForNode polls probe until it succeeds. It fails at once, with the end of the log, if the node exits.
func (c *Cluster) waitForNode(ctx context.Context, node *Node, probe func(context.Context, *Node) error) error {
	var probeErr error
	err := waitUntil(ctx, func() (bool, error) {
		probeErr = probe(ctx, node)
		if probeErr != nil && !isProcessAlive(readSessionID(node)) {
			return false, errors.New("it exited")
		}
		return probeErr == nil, nil
	})
	if err == nil {
		return nil
	}
	code := errcode.FailedPrecondition
	if ctx.Err() != nil {
		code = errcode.Unavailable
		err = fmt.Errorf("%w: %w", err, probeErr)
	}
	return code.Errorf("%s is not ready: %w; the end of %s:\n%s", node.Name, err, node.LogPath, node.readLogTail())
}
