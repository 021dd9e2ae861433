package cli

import (
	"log/slog"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/base/version"
	"github.com/nuvola-labs/tine/internal/host"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

func newHostCommand(a *application) *cobra.Command {
	command := a.bindNodeSettings(&cobra.Command{
		Use:   "host",
		Short: "Run a host daemon, or operate one",
		Long: "Runs the daemon that mounts workspaces on this machine, in the foreground. It needs root.\n\n" +
			settingsHelp,
		Example: "  tine host --config /etc/tine/host.toml --cache-size 100GiB",
	}, pki.RoleHost, runSupervisor)
	worker := a.bindNodeSettings(&cobra.Command{Use: "worker", Hidden: true}, pki.RoleHost, runWorker)
	command.AddCommand(
		worker, newHostStatusCommand(a), newHostDrainCommand(a), newHostResumeCommand(a), newHostUpgradeCommand(a),
	)
	return command
}

func runSupervisor(command *cobra.Command, node *config.Node, logger *slog.Logger) error {
	// Otherwise the error would be that the certificate cannot be read.
	if err := host.CheckPrivileges(); err != nil {
		return err
	}
	if err := node.DetectPeerAddress(); err != nil {
		return err
	}
	// A worker would report these too, but only after the supervisor has mounted.
	if _, err := node.LoadCredentials(logger); err != nil {
		return err
	}
	settings, err := getHostConfig(node, logger.With("process", "supervisor"))
	if err != nil {
		return err
	}
	return host.RunSupervisor(command.Context(), settings)
}

func runWorker(command *cobra.Command, node *config.Node, logger *slog.Logger) error {
	settings, err := getHostConfig(node, logger)
	if err != nil {
		return err
	}
	return host.RunWorker(command.Context(), settings)
}

func getHostConfig(node *config.Node, logger *slog.Logger) (host.Config, error) {
	settings, err := node.GetHostConfig()
	if err != nil {
		return settings, err
	}
	executable, err := os.Executable()
	// A worker reads no file, so that an edit cannot keep a crashed one from being replaced under live mounts.
	settings.WorkerCommand = append(
		[]string{executable, "host", "worker", "--config="}, config.FormatArguments(node.Flags)...,
	)
	settings.Version = version.Get()
	settings.Logger = logger
	return settings, err
}
