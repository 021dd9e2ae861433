package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
)

func newUnmountCommand(a *application) *cobra.Command {
	request := &tinev1.UnmountRequest{}
	command := &cobra.Command{
		Use:     "unmount [MOUNT]",
		Aliases: []string{"umount"},
		Short:   "Unmount a workspace and release its lease",
		Long: "Unmounts a workspace and releases its lease. It fails if there are unsaved changes,\n" +
			"or a process or container still uses the mount.",
		Example:           "  tine unmount job\n  tine unmount job --checkpoint --discard-excluded",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(mountArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			unmount := func() (*tinev1.UnmountResponse, error) {
				return callWithProgress(command.Context(), a, "Saving", a.getClient().Unmount, request)
			}
			response, err := callOnMountToRemove(a, getArgument(arguments, 0), &request.Mount, unmount)
			if errors.Is(err, client.Busy) && len(arguments) == 0 {
				return fmt.Errorf(
					"%w. A shell whose working directory is in the mount uses it: leave it, and name the mount", err,
				)
			} else if err != nil {
				return err
			}
			return a.printResult(response, func() { a.printLine("Unmounted %s", formatRef(response.GetCheckpoint())) })
		},
	}
	command.Flags().BoolVar(&request.Checkpoint, "checkpoint", false, "stop writes and save first")
	addDiscardExcludedFlag(command, &request.DiscardExcluded)
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	return command
}

func addDiscardExcludedFlag(command *cobra.Command, discardsExcluded *bool) {
	command.Flags().BoolVar(
		discardsExcluded, "discard-excluded", false,
		"delete the files that --exclude keeps out of checkpoints, and extended attributes",
	)
}
