package cli

import (
	"context"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/server"
	"github.com/nuvola-labs/tine/internal/server/consensus"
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
	var acceptsLoss bool
	command := a.bindRecoveryAction(&cobra.Command{
		Use:   "recover",
		Short: "Rebuild the cluster from this stopped server, when too few are left",
		Long: "Makes this server's data the whole catalog. Checkpoints that only other servers held are lost.\n" +
			"Stop all servers first, and run it on the one with the newest data.\n" +
			"It fails if the store shows changes that this server lacks.\n\n" + afterRecoveryHelp,
	}, func(_ context.Context, settings server.Config, members []consensus.Member) error {
		settings.AcceptsLoss = acceptsLoss
		return server.Recover(settings, members)
	})
	command.Flags().BoolVar(&acceptsLoss, "accept-loss", false,
		"recover although the store has later changes than this server, and lose those")
	return command
}

func newClusterRestoreCommand(a *application) *cobra.Command {
	var backupName string
	var stopsAtGap bool
	command := a.bindRecoveryAction(&cobra.Command{
		Use:   "restore",
		Short: "Rebuild the cluster from a backup in the object store",
		Long: "Restores the catalog into this server's empty data directory, by default with the last change\n" +
			"that reached the store. Stop all servers first.\n\n" + afterRecoveryHelp,
	}, func(ctx context.Context, settings server.Config, members []consensus.Member) error {
		settings.StopsAtGap = stopsAtGap
		return server.Restore(ctx, settings, backupName, members)
	})
	command.Flags().StringVar(
		&backupName, "backup", "", "`name` of the backup to return to (default: the last change in the store)",
	)
	command.Flags().BoolVar(&stopsAtGap, "stop-at-gap", false,
		"restore the state before a missing or corrupt segment of the backups' log, and lose the later changes")
	return command
}

// bindRecoveryAction is bindOfflineAction for an action that replaces the cluster's catalog.
func (a *application) bindRecoveryAction(
	command *cobra.Command, action func(context.Context, server.Config, []consensus.Member) error,
) *cobra.Command {
	var assumesStopped bool
	command = a.bindOfflineAction(command,
		func(ctx context.Context, settings server.Config, members []consensus.Member) error {
			settings.AssumesStopped = assumesStopped
			return action(ctx, settings, members)
		})
	command.Flags().BoolVar(&assumesStopped, "confirm-stopped", false,
		"confirm that the old servers which this machine cannot reach are stopped or destroyed")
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
		var restored server.RestoredState
		settings.ReportRestore = func(state server.RestoredState) { restored = state }
		if err := action(command.Context(), settings, members); err != nil {
			return err
		}
		identity := settings.Credentials.Identity()
		result := map[string]any{
			"cluster_id": identity.ClusterID,
			"server":     identity.Name,
			"data_dir":   settings.Directory,
		}
		if restored.BackupName != "" {
			result["backup"] = restored.BackupName
			result["newest_change_at"] = restored.ChangedAt.UTC()
			result["warnings"] = append([]string{}, restored.Warnings...)
		}
		if len(restored.UncertainCalls) > 0 {
			result["uncertain_calls"] = restored.UncertainCalls
		}
		for _, warning := range restored.Warnings {
			logger.Warn("the restored catalog is not the newest", "reason", warning)
		}
		return a.printResult(result, func() {
			if restored.BackupName != "" {
				a.printLine("Restored the catalog as of %s, from backup %s",
					restored.ChangedAt.UTC().Format(time.RFC3339), restored.BackupName)
			}
			for _, call := range restored.UncertainCalls {
				a.printLine("Not known to have been accepted: %s", call)
			}
			a.printLine("Server %s of cluster %s is ready to start", identity.Name, identity.ClusterID)
		})
	}
	return a.bindNodeSettings(command, pki.RoleServer, runAction)
}
