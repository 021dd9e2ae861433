package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func newRestoreCommand(a *application) *cobra.Command {
	request := &tinev1.RestoreRequest{}
	command := &cobra.Command{
		Use:   "restore [MOUNT] REF [-- PATH...]",
		Short: "Set a mount to a snapshot in place, as a new checkpoint",
		Long: `Saves a mount's unsaved changes, then sets it to any workspace's REF, as a new checkpoint.
Working directories and bind mounts stay valid.

By default the restored files get new mtimes in their stored order, and so does each file that is newer in REF,
so that make rebuilds the outputs of the abandoned state and those that were stale in REF. Where that is not
possible, the restore fails, and asks for --mtimes.

With paths, only those files and directories are restored, and no other file gets a new mtime. A PATH is relative
to the mount's root, in any working directory, and "." is everything but the root's .git.`,
		Example:           "  tine restore @3\n  tine restore job attempt-2\n  tine restore @3 -- src/main.c docs",
		Args:              checkRestoreArguments,
		ValidArgsFunction: a.completeArguments(mountArgument, workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			arguments, paths := splitAtDash(command, arguments)
			request.FilePaths, request.FilePathsBytes = encodePaths(paths)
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
				source := request.Ref
				if len(paths) > 0 {
					source = "the paths from " + source
				}
				a.printLine("Restored %s as %s", source, formatRef(response.GetCheckpoint()))
			})
		},
	}
	command.Flags().StringVar(&request.Mtimes, "mtimes", "", "the `MODE` of mtimes: ordered (the default), "+
		"now (only restored files are new, as after git checkout) or stored (those of REF, as in a fork)")
	command.Flags().BoolVar(&request.DiscardExcluded, "discard-excluded", false,
		"also give the excluded paths their versions in REF, or delete them")
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	return command
}

// splitAtDash returns the arguments before and after a "--". One that precedes all arguments only ends the flags.
func splitAtDash(command *cobra.Command, arguments []string) (before, after []string) {
	if count := command.ArgsLenAtDash(); count > 0 {
		return arguments[:count], arguments[count:]
	}
	return arguments, nil
}

func checkRestoreArguments(command *cobra.Command, arguments []string) error {
	before, paths := splitAtDash(command, arguments)
	switch {
	case len(before) > 2:
		return fmt.Errorf("accepts a mount and a ref, received %d arguments; paths follow a --", len(before))
	case command.ArgsLenAtDash() > 0 && len(paths) == 0:
		return errors.New("no path follows the --") // An empty variable must not restore everything.
	default:
		return expectArguments(1, max(len(arguments), 2))(command, arguments)
	}
}
