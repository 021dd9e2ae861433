package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
)

func newMountCommand(a *application) *cobra.Command {
	request := &tinev1.MountWorkspaceRequest{}
	command := &cobra.Command{
		Use:   "mount NAME [PATH]",
		Short: "Mount an existing workspace at its head",
		Long: `Mounts a workspace at its head, on any host. A workspace has one writable mount at a time, which keeps
the --owner, --autosave, --max-bytes, --no-staging and --copy-up of the last one unless you give others.`,
		Example: `  tine mount job ./job
  tine mount job ./job --force
  tine mount main@12 ./old --read-only`,
		Args:              expectArguments(1, 2),
		ValidArgsFunction: a.completeArguments(workspaceArgument, directoryArgument),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Ref = arguments[0]
			request.Path, err = makeAbsolute(getArgument(arguments, 1))
			if err != nil {
				return err
			}
			response, err := a.getClient().MountWorkspace(command.Context(), request)
			if err != nil {
				return err
			}
			return a.printMount(response)
		},
	}
	command.Flags().BoolVar(
		&request.Force, "force", false, "fence the present holder, which keeps its unsaved changes for rescue",
	)
	command.Flags().BoolVar(&request.ReadOnly, "read-only", false, "mount any REF, without a lease")
	command.Flags().BoolVar(&request.ResetOptions, "reset-options", false, "keep no option of the last mount")
	command.MarkFlagsMutuallyExclusive("force", "read-only")
	addHostFlag(command, &request.Host)
	addRequestIDFlag(command, &request.RequestId)
	request.MountOptions = addMountFlags(command)
	return command
}
