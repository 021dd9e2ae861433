package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newGCCommand(a *application) *cobra.Command {
	request := &tinev1.CollectGarbageRequest{}
	command := &cobra.Command{
		Use:   "gc",
		Short: "Run one garbage collection now",
		Long: "Deletes the packs that no retained checkpoint or mount needs. " +
			"The service also does this on a schedule.",
		Example: "  tine gc --dry-run",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			response, err := callWithProgress(command.Context(), a, "Collecting", a.getClient().CollectGarbage, request)
			if err != nil {
				return err
			}
			if response.FirstFailure != nil {
				return resultError{result: output.ConvertMessage(response), error: errcode.FailedPrecondition.Errorf(
					"deleted %d packs, but the object store failed on %d deletions and on the trees of %d workspaces, "+
						"which later collections retry: %s",
					response.GetDeletedPackCount(), response.GetFailedDeletionCount(),
					response.GetFailedWorkspaceCount(), response.GetFirstFailure())}
			}
			return a.printResult(response, func() {
				verb := "Deleted"
				if request.DryRun {
					verb = "Would delete"
				}
				a.printLine(
					"%s %d packs (%s)",
					verb, response.GetDeletedPackCount(), output.FormatBytes(response.GetDeletedBytes()),
				)
				if count := response.GetDeferredPackCount(); count > 0 {
					a.printLine("%d more stay for the newest backup; tine cluster backup releases them", count)
				}
				if count := response.GetDamagedWorkspaceCount(); count > 0 {
					a.printLine("%d workspaces have a corrupt tree, and keep their packs; run tine verify --all", count)
				}
			})
		},
	}
	command.Flags().BoolVar(&request.DryRun, "dry-run", false, "only report what would be deleted")
	command.Flags().BoolVar(
		&request.FullScan, "full-scan", false,
		"list the whole store for orphans, instead of the next 10,000 keys, and erase all dead packs from bundles",
	)
	addRequestIDFlag(command, &request.RequestId)
	return command
}
