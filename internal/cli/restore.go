package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

func newRestoreCommand(a *application) *cobra.Command {
	request := &tinev1.RestoreRequest{}
	command := &cobra.Command{
		Use:   "restore [MOUNT] REF",
		Short: "Set a mount to a snapshot in place, as a new checkpoint",
		Long: `Saves a mount's unsaved changes, then sets it to any workspace's REF, as a new checkpoint.
Working directories and bind mounts stay valid.`,
		Example:           "  tine restore @3\n  tine restore job attempt-2",
		Args:              expectArguments(1, 2),
		ValidArgsFunction: a.completeArguments(mountArgument, workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			last := len(arguments) - 1
			request.Ref = arguments[last]
			restore := func() (*tinev1.RestoreResponse, error) {
				// If the mount is gone, the daemon may still have the result of the request id.
				err := a.expandRefs(command.Context(), request.Mount, &request.Ref)
				if err != nil && (request.RequestId == "" || !errors.Is(err, errcode.NotFound)) {
					return nil, err
				}
				return callWithProgress(command.Context(), a, "Restoring", a.getClient().Restore, request)
			}
			response, err := callOnMount(a, getArgument(arguments[:last], 0), &request.Mount, restore)
			if err != nil {
				return err
			}
			return a.printResult(response, func() {
				a.printLine("Restored %s as %s", request.Ref, formatRef(response.GetCheckpoint()))
			})
		},
	}
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	return command
}
