package cli

import (
	"cmp"
	"context"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/dev/devcluster"
	"github.com/nuvola-labs/tine/internal/node/config"
)

type devCommands struct {
	*application
	directory string
}

func newDevCommand(a *application) *cobra.Command {
	d := &devCommands{application: a}
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a whole cluster on this machine",
		Long: "Runs a cluster on loopback ports, with one process for each node. It needs root. " +
			"Each --dir is a separate cluster.",
	}
	command.PersistentFlags().StringVar(
		&d.directory, "dir", devcluster.DefaultDirectory, "`directory` of the cluster's data and logs",
	)
	resumeNode := func(cluster *devcluster.Cluster, _ context.Context, name string) error {
		return cluster.Resume(name)
	}
	command.AddCommand(d.newUpCommand(), d.newStatusCommand(), d.newDownCommand(), d.newKillCommand(),
		newLimitedStoreCommand(),
		d.newNodeCommand(
			"start", "Start a node again on whatever its data directory holds", (*devcluster.Cluster).Start,
		),
		d.newNodeCommand("pause", "Stop a node's processes with SIGSTOP", (*devcluster.Cluster).Pause),
		d.newNodeCommand("resume", "Continue a paused node", resumeNode))
	return command
}

func (d *devCommands) newUpCommand() *cobra.Command {
	var options devcluster.Options
	var hasGateway bool
	command := &cobra.Command{
		Use:   "up",
		Short: "Start or restart every node, and return when the cluster is ready",
		Long: "Creates the cluster if needed, and starts every node that is down, in the background.\n" +
			"An option that is left out keeps its value from the cluster's previous start.",
		Example: `  tine dev up
  tine dev up --dir /tmp/storm --hosts 50 --store garage --store-latency 25ms`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			for name, count := range map[string]int{"servers": options.ServerCount, "hosts": options.HostCount} {
				if count == 0 && command.Flags().Changed(name) {
					return errcode.InvalidArgument.Errorf("--%s 0: expected at least 1", name)
				}
			}
			if hasGateway {
				options.MinGatewayCount = max(options.MinGatewayCount, 1)
			}
			options.Binary, err = os.Executable()
			if err != nil {
				return err
			}
			ctx, cancel := d.withTimeout(command.Context())
			defer cancel()
			cluster, err := devcluster.Up(ctx, d.directory, options)
			if err != nil {
				return err
			}
			if err := d.printNodes(cluster); err != nil {
				return err
			}
			socket := cluster.ListNodes(devcluster.RoleHost)[0].Socket
			if !d.printsJSON && socket != client.FindSocket() {
				d.printNotice("\nTo use this cluster, set TINE_SOCKET to %s", output.Quote(socket))
			}
			if gateways := cluster.ListNodes(devcluster.RoleGateway); !d.printsJSON && len(gateways) > 0 {
				d.printNotice("To use its gateway, set TINE_ENDPOINT to %s, and TINE_TOKEN to the output of "+
					"`tine token create --dir %s --write '*'`", gateways[0].GetURL(), output.Quote(cluster.Directory()))
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.ServerCount, "servers", 0, "`count` of control servers (default 3)")
	flags.IntVar(&options.HostCount, "hosts", 0, "`count` of hosts, which may grow later (default 2)")
	flags.BoolVar(&hasGateway, "gateway", false, "also start a gateway")
	flags.IntVar(&options.MinGatewayCount, "gateways", 0, "`count` of gateways, which may grow later")
	flags.StringVar(&options.Store, "store", "", "`kind` of object store: dir is embedded, garage and minio run those "+
		"programs from PATH, minio4 is four MinIO nodes, and limited simulates the capacity of a few (default dir)")
	flags.StringVar(&options.StoreIP, "store-ip", "", "`address` of this machine for a new MinIO or limited store; "+
		"in a container minio4 needs one that is not loopback (default 127.0.0.1)")
	flags.Var(
		(*config.Duration)(&options.Grace), "grace",
		"how long mounts stay writable without the control service (default 2m)",
	)
	flags.Var(
		(*config.Duration)(&options.StoreLatency), "store-latency",
		"delay each store request by this long; 25ms resembles S3",
	)
	flags.Var((*config.ByteSize)(&options.CacheSize), "cache-size", "limit of each host's disk cache")
	flags.Var(
		(*config.Duration)(&options.CollectionInterval), "collection-interval", "time between garbage collections",
	)
	flags.StringArrayVar(
		&options.ServerArguments, "server-arg", nil, "further `argument` of each tine server; repeatable",
	)
	flags.StringArrayVar(&options.HostArguments, "host-arg", nil, "further `argument` of each tine host; repeatable")
	return command
}

func (d *devCommands) newStatusCommand() *cobra.Command {
	return d.newClusterCommand("status", "List the nodes", func(context.Context, *devcluster.Cluster, []string) error {
		return nil
	})
}

func (d *devCommands) newDownCommand() *cobra.Command {
	return d.newClusterCommand("down", "Unmount and stop everything; the data and unsaved changes stay",
		func(ctx context.Context, cluster *devcluster.Cluster, _ []string) error { return cluster.Down(ctx) })
}

func (d *devCommands) newKillCommand() *cobra.Command {
	var unmounts bool
	killNode := func(cluster *devcluster.Cluster, ctx context.Context, name string) error {
		if err := cluster.Kill(ctx, name); err != nil || !unmounts {
			return err
		}
		return cluster.DetachMounts(ctx, name)
	}
	command := d.newNodeCommand("kill", "Send SIGKILL to all of a node's processes", killNode)
	command.Flags().BoolVar(&unmounts, "unmount", false, "also remove a host's mounts, as a reboot would")
	return command
}

func (d *devCommands) newNodeCommand(
	name, summary string, action func(*devcluster.Cluster, context.Context, string) error,
) *cobra.Command {
	runOnNode := func(ctx context.Context, cluster *devcluster.Cluster, arguments []string) error {
		return action(cluster, ctx, arguments[0])
	}
	command := d.newClusterCommand(name+" NODE", summary, runOnNode)
	command.Args = expectArguments(1, 1)
	command.Example = "  tine dev " + name + " host0"
	return command
}

// newClusterCommand returns a command that acts on an existing cluster and then lists its nodes.
func (d *devCommands) newClusterCommand(
	use, summary string, action func(context.Context, *devcluster.Cluster, []string) error,
) *cobra.Command {
	return &cobra.Command{
		Use: use, Short: summary, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, arguments []string) error {
			cluster, err := devcluster.Open(d.directory)
			if err != nil {
				return err
			}
			ctx, cancel := d.withTimeout(command.Context())
			defer cancel()
			if err := action(ctx, cluster, arguments); err != nil {
				return err
			}
			return d.printNodes(cluster)
		},
	}
}

func (d *devCommands) printNodes(cluster *devcluster.Cluster) error {
	nodes, err := cluster.GetStatus()
	if err != nil {
		return err
	}
	return d.printResult(map[string]any{"nodes": nodes}, func() {
		table := output.NewTable(d.stdout, "NAME", "PID", "METRICS", "SOCKET, URL OR DATA")
		for _, node := range nodes {
			var process any = "embedded"
			if node.PID != nil {
				process = *node.PID
				if *node.PID == 0 {
					process = "down"
				}
			}
			table.AddRow(node.Name, process, node.MetricsURL, cmp.Or(node.Socket, node.URL, node.DataDirectory))
		}
		table.Flush()
	})
}
