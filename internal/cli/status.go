package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newStatusCommand(a *application) *cobra.Command {
	return &cobra.Command{
		Use:   "status [MOUNT]",
		Short: "Show a mount's lease state and unsaved changes",
		Long: "Shows a mount's lease state and unsaved changes. " +
			"It works during an outage of the control service.",
		Example:           "  tine status\n  tine status job --json",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(mountArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request := &tinev1.GetStatusRequest{}
			getStatus := func() (*tinev1.GetStatusResponse, error) {
				return a.getClient().GetFullStatus(command.Context(), request)
			}
			response, err := callOnMount(a, getArgument(arguments, 0), &request.Mount, getStatus)
			if err != nil {
				return err
			}
			return a.printResult(response, func() { a.printStatus(response) })
		},
	}
}

func (a *application) printStatus(status *tinev1.GetStatusResponse) {
	mount := status.GetMount()
	table := output.NewTable(a.stdout)
	table.AddRow("Checkpoint", formatRef(mount.GetCheckpoint()))
	if mount.GetCheckpoint().GetStaged() {
		table.AddRow("Staged", "saved on the servers, not yet known to be in the store")
	}
	if mount.GetHost() != "" {
		table.AddRow("Host", mount.GetHost())
	}
	table.AddRow("Path", mount.GetPath())
	table.AddRow("State", mount.GetState())
	if status.GetReason() != "" {
		table.AddRow("Reason", status.GetReason())
	}
	table.AddRow("Grace remaining", formatSeconds(status.GetGraceRemainingSeconds()))
	table.AddRow("Layer size", output.FormatBytes(status.GetLayerBytes()))
	table.AddRow("Copy-ups",
		fmt.Sprintf("%d files, %s", status.GetCopyUpCount(), output.FormatBytes(status.GetCopyUpBytes())))
	for _, reads := range status.GetReads() {
		table.AddRow("Read from "+strings.ReplaceAll(reads.GetSource(), "_", " "), fmt.Sprintf(
			"%s in %d reads, waited %.3fs",
			output.FormatBytes(reads.GetBytes()), reads.GetCount(), reads.GetWaitSeconds(),
		))
	}
	table.AddRow("Unsaved changes", len(status.GetChanges()))
	table.Flush()
	a.printChanges(status.GetChanges(), status.GetChangesTruncated())
	if status.GetHasExcludedFiles() {
		a.printLine("Excluded changes, which no checkpoint saves:")
		a.printChanges(status.GetExcludedChanges(), status.GetExcludedChangesTruncated())
	}
}

func formatSeconds(seconds float64) string { return (time.Duration(seconds) * time.Second).String() }
