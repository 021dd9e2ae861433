package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
)

func newMoveCommand(a *application) *cobra.Command {
	request := &tinev1.MoveWorkspaceRequest{}
	command := &cobra.Command{
		Use:   "move MOUNT",
		Short: "Save a mount, and mount its workspace on another host",
		Long: "Saves and unmounts a workspace, and mounts it on another host with the same options. " +
			"It needs a gateway,\nand fails while a process uses the mount.",
		Example:           "  tine move job\n  tine move job --host host7",
		Args:              expectArguments(1, 1),
		ValidArgsFunction: a.completeArguments(mountArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Mount = arguments[0]
			response, err := callWithProgress(command.Context(), a, "Saving", a.getClient().MoveWorkspace, request)
			if err != nil {
				return err
			}
			return a.printMount(response)
		},
	}
	addHostFlag(command, &request.Host)
	addDiscardExcludedFlag(command, &request.DiscardExcluded)
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	return command
}

func addHostFlag(command *cobra.Command, host *string) {
	command.Flags().StringVar(host, "host", "", "`name` of the host for the mount (default: a gateway's choice)")
}
