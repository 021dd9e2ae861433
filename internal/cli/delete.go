package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func newDeleteCommand(a *application) *cobra.Command {
	request := &tinev1.DeleteRequest{}
	command := &cobra.Command{
		Use:   "delete {NAME | --selector LABELS | --older-than DURATION}",
		Short: "Delete unmounted workspaces and their history",
		Long: `Deletes an unmounted workspace and its history. Its forks are not affected.
A selection skips mounted and protected workspaces; preview it with the same flags of tine list.`,
		Example:           "  tine delete job\n  tine delete --selector pipeline=nightly --older-than 7d",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Name = getArgument(arguments, 0)
			if command.Flags().Changed("selector") && request.Selector == "" {
				return errcode.InvalidArgument.Errorf("--selector is empty, which would match every workspace")
			}
			hasSelection := request.Selector != "" || request.OlderThan != nil
			if hasSelection == (request.Name != "") {
				return errcode.InvalidArgument.Errorf(
					"expected either NAME, or --selector and --older-than (one or both)",
				)
			}
			response, err := callWithProgress(command.Context(), a, "Deleting", a.getClient().Delete, request)
			if err != nil {
				return err
			}
			return a.printResult(response, func() {
				if request.Name != "" {
					a.printLine("Deleted %s", request.Name)
				} else {
					a.printLine(
						"Deleted %d workspaces, skipped %d mounted or protected ones",
						response.GetDeletedCount(), response.GetSkippedCount(),
					)
				}
			})
		},
	}
	addSelectionFlags(command, &request.Selector, &request.OlderThan)
	addRequestIDFlag(command, &request.RequestId)
	return command
}
