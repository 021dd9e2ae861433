package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
)

func newCheckpointCommand(a *application) *cobra.Command {
	request := &tinev1.CreateCheckpointRequest{}
	var printsOnlyRef bool
	command := &cobra.Command{
		Use:   "checkpoint [MOUNT]",
		Short: "Save a mount durably",
		Long: "Saves every write that finished before the call. " +
			"With no changes it confirms the lease and returns the head.\n" +
			"With a label it always appends a checkpoint, so that each label has one.",
		Example:           "  tine checkpoint\n  tine checkpoint job -m \"Tests pass\"",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(mountArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			createCheckpoint := func() (*tinev1.CreateCheckpointResponse, error) {
				return callWithProgress(command.Context(), a, "Saving", a.getClient().CreateCheckpoint, request)
			}
			response, err := callOnMount(a, getArgument(arguments, 0), &request.Mount, createCheckpoint)
			if err != nil {
				return err
			}
			if printsOnlyRef {
				return a.printResult(response, func() { a.printLine("%s", formatRef(response.GetCheckpoint())) })
			}
			return a.printSavedCheckpoint(response)
		},
	}
	command.Flags().BoolVarP(&printsOnlyRef, "quiet", "q", false, "print only the checkpoint's NAME@SEQUENCE")
	addLabelFlag(command, &request.Labels)
	command.Flags().Lookup("label").Usage = "`KEY=VALUE` to store with the checkpoint; repeatable"
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	return command
}
