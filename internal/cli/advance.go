package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
)

func newAdvanceCommand(a *application) *cobra.Command {
	request := &tinev1.AdvanceRequest{}
	command := &cobra.Command{
		Use:   "advance [MOUNT] REF",
		Short: "Move a mount to another commit, and keep its build outputs",
		Long: `Saves a mount's unsaved changes, then gives it the tracked files of REF, an import from git, as a new
checkpoint. Only the files that differ change, and untracked files stay, so the next build is incremental.
That checkpoint and the following ones carry the commit.

It fails, and changes nothing, if a tracked file has local changes or HEAD has moved.`,
		Example:           "  tine advance main\n  tine advance built main@git:3f2a91c --wait --force",
		Args:              expectArguments(1, 2),
		ValidArgsFunction: a.completeArguments(mountArgument, workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			last := len(arguments) - 1
			request.Ref = arguments[last]
			advance := func() (*tinev1.AdvanceResponse, error) {
				ctx := command.Context()
				directory, err := a.findGitDirectory(ctx, request.GetMount())
				if err == nil {
					request.GitSettings, err = a.readGitSettings(ctx, directory)
				}
				if err != nil {
					return nil, err
				}
				return callWithProgress(ctx, a, "Advancing", a.getClient().Advance, request)
			}
			response, err := callOnMount(a, getArgument(arguments[:last], 0), &request.Mount, advance)
			if err != nil {
				return err
			}
			saved := response.GetCheckpoint()
			return a.printResult(response, func() {
				a.printLine("Advanced to %.12s as %s", saved.GetGitCommit(), formatRef(saved))
			})
		},
	}
	flags := command.Flags()
	flags.BoolVar(&request.Force, "force", false,
		"replace local changes, which stay in the checkpoint before the advance")
	flags.BoolVar(&request.Wait, "wait", false, "wait up to --timeout for a REF that is still being imported")
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	return command
}
