package cli

import (
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newVerifyCommand(a *application) *cobra.Command {
	request := &tinev1.VerifyRequest{}
	command := &cobra.Command{
		Use:   "verify {REF | --all}",
		Short: "Read every object from the store and check it",
		Long: "Reads every object of a snapshot from the store, past all caches, and checks it. " +
			"Corruption gives exit status 1.",
		Example:           "  tine verify main\n  tine verify --all",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Ref = getArgument(arguments, 0)
			if request.All == (request.Ref != "") {
				return errcode.InvalidArgument.Errorf("expected either REF or --all")
			}
			response, err := callWithProgress(command.Context(), a, "Verifying", a.getClient().Verify, request)
			if err != nil {
				return err
			}
			if response.GetErrorCount() > 0 {
				return resultError{result: output.ConvertMessage(response), error: errcode.Corrupt.Errorf(
					"%d errors in %d objects; restore the packs from the store's backup, or import the content "+
						"again:\n%s",
					response.GetErrorCount(), response.GetObjectCount(), strings.Join(response.GetErrors(), "\n"))}
			}
			return a.printResult(response, func() {
				a.printLine("Verified %d objects, no errors", response.GetObjectCount())
				if count := response.GetStagedPackCount(); count > 0 {
					a.printLine("%d packs were read from the servers, where they wait for the store", count)
				}
			})
		},
	}
	command.Flags().BoolVar(&request.All, "all", false, "verify every retained checkpoint")
	addRequestIDFlag(command, &request.RequestId)
	return command
}
