package cli

import (
	"cmp"
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const waitNoticeDelay = 2 * time.Second

func newForkCommand(a *application) *cobra.Command {
	request := &tinev1.ForkRequest{}
	command := &cobra.Command{
		Use:   "fork REF [PATH]",
		Short: "Create a workspace from a snapshot and mount it",
		Long: "Creates a workspace from REF and mounts it at PATH, a new or empty directory.\n" +
			"The name and the path are generated if absent.",
		Example: `  tine fork main ./job --name job
  tine fork main@git:3f2a91c --wait --timeout 5m --json
  tine fork built --advance main@git:3f2a91c
  tine fork job@4 --owner 1000:1000 --autosave 60s --exclude node_modules/`,
		Args:              expectArguments(1, 2),
		ValidArgsFunction: a.completeArguments(workspaceArgument, directoryArgument),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.NoMount && len(arguments) > 1 {
				return errcode.InvalidArgument.Errorf("PATH %q conflicts with --no-mount", arguments[1])
			}
			request.Ref = arguments[0]
			request.Path, err = makeAbsolute(getArgument(arguments, 1))
			if err != nil {
				return err
			}
			response, err := a.callFork(command.Context(), request)
			if err != nil {
				return err
			}
			return a.printMount(response)
		},
	}
	addForkFlags(command, request)
	addHostFlag(command, &request.Host)
	command.Flags().BoolVar(&request.NoMount, "no-mount", false, "only create the workspace")
	return command
}

// callFork says on stderr why a fork with --wait takes long, so that a CI log shows the cause.
func (a *application) callFork(ctx context.Context, request *tinev1.ForkRequest) (*tinev1.ForkResponse, error) {
	if request.GetAdvanceTo() != "" {
		settings, err := a.readGitSettings(ctx, "/")
		if err != nil {
			return nil, err
		}
		request.GitSettings = settings
	}
	if request.GetWait() {
		ref := cmp.Or(request.GetAdvanceTo(), request.GetRef())
		printNotice := func() { a.printNotice("tine: waiting for %s to be imported", ref) }
		defer time.AfterFunc(waitNoticeDelay, printNotice).Stop()
	}
	return a.getClient().Fork(ctx, request)
}

func addForkFlags(command *cobra.Command, request *tinev1.ForkRequest) {
	command.Flags().StringVar(&request.Name, "name", "", "`name` of the new workspace (default: generated)")
	command.Flags().BoolVar(&request.Wait, "wait", false, "wait up to --timeout for a REF that is still being imported")
	command.Flags().StringVar(&request.AdvanceTo, "advance", "",
		"start with the tracked files of this `import` from git, and the other files of REF's newest ancestor of it")
	addRequestIDFlag(command, &request.RequestId)
	request.WorkspaceOptions = addWorkspaceFlags(command)
	request.MountOptions = addMountFlags(command)
}
