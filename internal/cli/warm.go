package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func newWarmCommand(a *application) *cobra.Command {
	request := &tinev1.WarmTrunkRequest{}
	var shouldForget bool
	command := &cobra.Command{
		Use:   "warm [NAME]",
		Short: "Wait until this host has loaded what a trunk's jobs read",
		Long: "Every host loads the hot set of each trunk by itself, at its start and after each commit. " +
			"This waits for that, so that a scheduler can hold jobs back. Without NAME it waits for all trunks.",
		Example:           "  tine warm\n  tine warm main --owner 1000:1000\n  tine warm main --forget",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Name = getArgument(arguments, 0)
			if shouldForget {
				return forgetTrunk(command.Context(), a, request)
			}
			response, err := callWithProgress(command.Context(), a, "Loading", a.getClient().WarmTrunk, request)
			if err != nil {
				return err
			}
			return a.printResult(response, func() {
				for _, trunk := range response.GetTrunks() {
					a.printLine("%s", formatTrunk(trunk))
				}
				if len(response.GetTrunks()) == 0 {
					a.printLine("There is no hot set to load yet")
				}
			})
		},
	}
	flags := command.Flags()
	flags.Func("owner", "also load for mounts with this `UID:GID` (default: those of the recent jobs)",
		func(text string) (err error) {
			request.Owner, err = parseOwner(text)
			return err
		})
	flags.BoolVar(&shouldForget, "forget", false, "delete the hot set of NAME on every host and server instead")
	addRequestIDFlag(command, &request.RequestId)
	return command
}

func forgetTrunk(ctx context.Context, a *application, request *tinev1.WarmTrunkRequest) error {
	if request.GetName() == "" || request.GetOwner() != nil {
		return errcode.InvalidArgument.Errorf("--forget needs NAME, and takes no --owner")
	}
	response, err := a.getClient().ForgetTrunk(ctx, &tinev1.ForgetTrunkRequest{
		RequestId: request.GetRequestId(), Name: request.GetName(),
	})
	if err != nil {
		return err
	}
	return a.printResult(response, func() { a.printLine("Deleted the hot set of %s", request.GetName()) })
}

func formatTrunk(trunk *tinev1.TrunkStatus) string {
	state := "loading"
	if trunk.GetWarm() {
		state = "warm"
	}
	text := fmt.Sprintf("%s is %s: %d of %d accesses",
		trunk.GetWorkspace(), state, trunk.GetLoadedCount(), trunk.GetAccessCount())
	for _, owner := range trunk.GetOwners() {
		text += fmt.Sprintf(", for %d:%d", owner.GetUid(), owner.GetGid())
	}
	return text
}
