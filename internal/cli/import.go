package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newImportCommand(a *application) *cobra.Command {
	request := &tinev1.ImportRequest{}
	command := &cobra.Command{
		Use:   "import {DIR | --git REPO} NAME",
		Short: "Save a directory or a git commit as a workspace's next checkpoint",
		Long: `Saves a directory, exactly, as the next checkpoint of NAME, and creates NAME if needed.

With --git it saves a commit, ready for stock git in every fork. Only a descendant of the last imported
commit is accepted, and importing a commit again changes nothing.`,
		Example: `  tine import ./repository main
  tine import ./release-branch release --base main
  tine import --git /srv/git/monorepo.git --rev main main
  tine import --git /srv/git/monorepo.git --rev refs/pull/17/head --detached main`,
		Args:              expectArguments(2, 2),
		ValidArgsFunction: a.completeArguments(directoryArgument, workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if !request.Git && (request.Revision != "" || request.Detached) {
				return errcode.InvalidArgument.Errorf("--rev and --detached need --git")
			}
			request.Path, err = makeLogical(arguments[0])
			if err != nil {
				return err
			}
			request.Name = arguments[1]
			response, err := callWithProgress(command.Context(), a, "Importing", a.getClient().Import, request)
			if err != nil {
				return err
			}
			a.printUnappliedFilters(response)
			return a.printSavedCheckpoint(response)
		},
	}
	flags := command.Flags()
	flags.BoolVar(&request.Git, "git", false, "import a commit of a git repository")
	flags.StringVar(&request.Revision, "rev", "", "git `revision` to import (default: HEAD)")
	flags.BoolVar(&request.Force, "force", false,
		"read back all stored data that the import reuses, and accept a commit that does not descend from the last one")
	flags.BoolVar(&request.Detached, "detached", false,
		"leave NAME's head, and only let NAME@git:COMMIT be forked, for --ttl (default: 7d)")
	flags.StringVar(&request.Base, "base", "", "share unchanged data with this `REF`")
	addMessageFlag(command, &request.Message)
	addRequestIDFlag(command, &request.RequestId)
	request.WorkspaceOptions = addWorkspaceFlags(command)
	return command
}

func (a *application) printUnappliedFilters(response *tinev1.ImportResponse) {
	for _, name := range response.GetUnappliedFilters() {
		a.printNotice("tine: git filter %s was not applied: its files hold the stored blobs, "+
			"such as LFS pointers. Check them out again in a fork that has the filter.", output.Quote(name))
	}
}
