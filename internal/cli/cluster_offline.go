package cli

import (
	"context"
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/config"
	"github.com/nuvola-labs/tine/internal/consensus"
	"github.com/nuvola-labs/tine/internal/pki"
	"github.com/nuvola-labs/tine/internal/server"
)

const afterRecoveryHelp = `Every epoch is fenced and garbage collection is suspended. ` +
	`Start this server, then the other configured servers on
empty data directories. Rescue the fenced mounts. For each checkpoint that tine cluster status lists as corrupt, put its
packs back or delete its workspace. Then run tine cluster resume-gc.`

func newClusterBootstrapCommand(a *application) *cobra.Command {
	return a.bindOfflineAction(&cobra.Command{
		Use:   "bootstrap",
		Short: "Make this machine one of a new cluster's first servers",
		Long: `Prepares an empty data directory as a member of a new cluster. ` +
			`Run it once on each configured server, before
their first start. Never run it for a server that lost its disk or joins later: that one just starts.`,
		Example: "  tine cluster bootstrap && systemctl enable --now tine-server",
	}, func(_ context.Context, settings server.Config, members []consensus.Member) error {
		return server.Bootstrap(settings, members)
	})
}

func newClusterRecoverCommand(a *application) *cobra.Command {
	return a.bindOfflineAction(&cobra.Command{
		Use:   "recover",
		Short: "Rebuild the cluster from this stopped server, when too few are left",
		Long: "Makes this server's data the whole catalog. Checkpoints that only other servers held are lost.\n" +
			"Stop all servers first, and run it on the one with the newest data.\n\n" + afterRecoveryHelp,
	}, func(_ context.Context, settings server.Config, members []consensus.Member) error {
		return server.Recover(settings, members)
	})
}

func newClusterRestoreCommand(a *application) *cobra.Command {
	var backupName string
	command := a.bindOfflineAction(&cobra.Command{
		Use:   "restore",
		Short: "Rebuild the cluster from a backup in the object store",
		Long: "Restores the catalog into this server's empty data directory. Stop all servers first.\n\n" +
			afterRecoveryHelp,
	}, func(ctx context.Context, settings server.Config, members []consensus.Member) error {
		return server.Restore(ctx, settings, backupName, members)
	})
	command.Flags().StringVar(
		&backupName, "backup", "", "`name` that tine cluster backup printed (default: the newest)",
	)
	return command
}

// bindOfflineAction makes command run action on the data directory of a stopped server.
func (a *application) bindOfflineAction(
	command *cobra.Command, action func(context.Context, server.Config, []consensus.Member) error,
) *cobra.Command {
	runAction := func(command *cobra.Command, node *config.Node, logger *slog.Logger) error {
		settings, members, err := node.OpenServerConfig(logger, nil)
		if err != nil {
			return err
		}
		if err := action(command.Context(), settings, members); err != nil {
			return err
		}
		identity := settings.Credentials.Identity()
		result := map[string]string{
			"cluster_id": identity.ClusterID,
			"server":     identity.Name,
			"data_dir":   settings.Directory,
		}
		return a.printResult(result, func() {
			a.printLine("Server %s of cluster %s is ready to start", identity.Name, identity.ClusterID)
		})
	}
	return a.bindNodeSettings(command, pki.RoleServer, runAction)
}
