package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

const upgradePollInterval = 20 * time.Millisecond

func newHostStatusCommand(a *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status",
		Short: "Describe this host and its lease",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			status, err := a.getClient().GetHostStatus(command.Context(), nil)
			if err != nil {
				return err
			}
			return a.printResult(status, func() {
				table := output.NewTable(a.stdout)
				for _, field := range output.ConvertMessage(status) {
					if field.Name != "trunks" {
						table.AddRow(field.Name, field.Value)
					}
				}
				for _, trunk := range status.GetTrunks() {
					table.AddRow("trunk", formatTrunk(trunk))
				}
				table.Flush()
			})
		},
	}
}

func newHostDrainCommand(a *application) *cobra.Command {
	request := &tinev1.SetDrainingRequest{Draining: true}
	command := newSetDrainingCommand(a, request, "Draining; %d mounts remain")
	command.Use = "drain"
	command.Short = "Make this host reject new mounts"
	command.Example = "  tine host drain --unmount"
	command.Flags().BoolVar(
		&request.Unmount, "unmount", false, "also checkpoint and unmount every mount that is not in use",
	)
	return command
}

func newHostResumeCommand(a *application) *cobra.Command {
	command := newSetDrainingCommand(a, &tinev1.SetDrainingRequest{}, "Accepting mounts; %d are present")
	command.Use = "resume"
	command.Short = "Make a drained host accept mounts again"
	return command
}

func newSetDrainingCommand(a *application, request *tinev1.SetDrainingRequest, resultFormat string) *cobra.Command {
	command := &cobra.Command{
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callWithProgress(command.Context(), a, "Saving", a.getClient().SetDraining, request)
			if err != nil {
				return err
			}
			return a.printResult(response, func() { a.printLine(resultFormat, response.GetMountCount()) })
		},
	}
	addRequestIDFlag(command, &request.RequestId)
	return command
}

func newHostUpgradeCommand(a *application) *cobra.Command {
	request := &tinev1.UpgradeRequest{}
	var configPath string
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Replace the daemon's worker under live mounts",
		Long: "Replaces the daemon's worker with a new binary. Jobs see a pause. " +
			"If the new worker fails to start, the old one returns.",
		Example: "  apt install ./tine.deb && tine host upgrade",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if configPath != "" && a.socket == "" {
				node, err := config.LoadNode(pki.RoleHost, configPath)
				if err != nil {
					return err
				}
				a.socket = node.Host.SocketPath
			}
			previous, err := a.getClient().GetHostStatus(command.Context(), nil)
			if err != nil {
				return err
			}
			if _, err := a.getClient().Upgrade(command.Context(), request); err != nil {
				return err
			}
			status, err := a.waitForNewWorker(command.Context(), previous.GetWorkerPid())
			if err != nil {
				return err
			}
			if status.GetUpgradeError() != "" {
				return errcode.FailedPrecondition.Errorf(
					"the upgrade was rolled back to %s: %s", status.GetVersion(), status.GetUpgradeError(),
				)
			}
			return a.printResult(status, func() {
				a.printLine("Upgraded from %s to %s", previous.GetVersion(), status.GetVersion())
			})
		},
	}
	command.Flags().Var(
		(*config.Path)(&request.BinaryPath), "binary",
		"the new executable (default: the file now at the daemon's own path)",
	)
	command.Flags().StringVar(&configPath, "config", "", "the daemon's configuration `file`, which names its socket")
	return command
}

func (a *application) waitForNewWorker(ctx context.Context, previousPID int64) (*tinev1.GetHostStatusResponse, error) {
	ctx, cancel := a.withTimeout(ctx)
	defer cancel()
	for {
		status, err := a.getClient().GetHostStatus(ctx, nil)
		if err == nil && status.GetWorkerPid() != previousPID {
			return status, nil
		}
		select {
		case <-time.After(upgradePollInterval):
		case <-ctx.Done():
			return nil, errcode.OutcomeUnknown.Errorf(
				"no new worker has responded; see `tine host status` and the daemon's log: %w", context.Cause(ctx),
			)
		}
	}
}
