// Package cli is the command line: one file for each command, with its flags and its printing.
package cli

import (
	"context"
	"io"
	"os"
	"os/signal"
	"slices"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/version"
	"github.com/nuvola-labs/tine/internal/cli/job"
	"github.com/nuvola-labs/tine/internal/node/config"
)

// Run executes a command line, given without the program's name, and returns the exit status.
func Run(arguments []string, stdout, stderr io.Writer) int {
	if len(arguments) > 0 && arguments[0] == "rg" { // No flag or signal handler of this program applies.
		return RunRipgrep(arguments[1:], stderr)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.

	a := &application{stdout: stdout, stderr: stderr, timeout: config.Duration(client.DefaultTimeout)}
	root := newRootCommand(a, arguments...)
	root.SetArgs(append([]string{}, arguments...))
	root.SetOut(stdout)
	root.SetErr(stderr)
	root.InitDefaultCompletionCmd(arguments...)
	hasStarted := false
	observeStart(root, &hasStarted)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return a.exitStatus
	}
	if !hasStarted {
		// Parsing may have stopped before it reached --json.
		ownArguments := arguments[:slices.Index(append(slices.Clone(arguments), "--"), "--")]
		a.printsJSON = a.printsJSON || slices.Contains(ownArguments, "--json")
		err = errcode.InvalidArgument.Errorf(
			"%w\nUsage: %s\nSee `%s --help`", err, command.UseLine(), command.CommandPath(),
		)
	}
	status := a.reportError(err)
	if command.Name() == "run" && command.Parent() == root {
		return runFailureStatus
	}
	return status
}

// newRootCommand omits the other groups if arguments start with a job's command, since their flags take 1 ms to define.
func newRootCommand(a *application, arguments ...string) *cobra.Command {
	root := &cobra.Command{
		Use:   "tine",
		Short: "Private, writable forks of a large repository, with durable checkpoints",
		Long: `Tine gives jobs private, writable forks of a large repository, and durable checkpoints.

REF is NAME (its head), NAME@SEQUENCE, NAME@start, NAME@git:COMMIT or sha256:HEX.
MOUNT is a workspace name or a path inside its mount; it defaults to the current directory.
With TINE_ENDPOINT and TINE_TOKEN, commands go to a gateway, and MOUNT is a name or a mount id.

Exit status: 1 error, 2 usage, 3 unavailable (nothing changed, safe to retry), 4 another writer has the
workspace, 5 outcome unknown (repeat with --request-id), 6 unsaved changes or mount in use.`,
		Example: `  tine dev up
  tine import ./repository main
  tine fork main ./job --name job
  echo hello > job/greeting
  tine checkpoint job -m "Add a greeting"
  tine unmount job`,
		Version:       version.Get(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	flags := root.PersistentFlags()
	flags.BoolVar(&a.printsJSON, "json", false, "print one JSON object on stdout")
	flags.StringVar(
		&a.socket, "socket", "",
		"`path` of the host daemon's socket (default: TINE_SOCKET, "+client.SystemSocket+", or that of tine dev up)",
	)
	flags.Var(&a.timeout, "timeout", "fail after this long without progress")

	addGroup(root, "Jobs", newForkCommand(a), newMountCommand(a), newCheckpointCommand(a), newStatusCommand(a),
		newUnmountCommand(a), newDiscardCommand(a), newRescueCommand(a), newRestoreCommand(a), newAdvanceCommand(a),
		newWriteCommand(a), newMoveCommand(a), newRipgrepCommand(), newMCPCommand(a), newRunCommand(a))
	isSelected := func(command *cobra.Command) bool { return len(arguments) > 0 && command.Name() == arguments[0] }
	if !slices.ContainsFunc(root.Commands(), isSelected) {
		addNonJobCommands(root, a)
	} else {
		job.DelayFirstCollection()
	}
	rejectEmptyFlags(root)
	useDecimalFlags(root)
	return root
}

func addNonJobCommands(root *cobra.Command, a *application) {
	addGroup(root, "Workspaces", newImportCommand(a), newFollowCommand(a), newExportCommand(a), newLogCommand(a),
		newDiffCommand(a), newLsCommand(a), newCatCommand(a), newListCommand(a), newWatchCommand(a),
		newSetCommand(a), newDeleteCommand(a))
	addGroup(root, "Operations", newDevCommand(a), newClusterCommand(a), newServerCommand(a), newHostCommand(a),
		newGatewayCommand(a), newTokenCommand(a), newWarmCommand(a), newIndexCommand(a), newVerifyCommand(a),
		newGCCommand(a), newBenchCommand(a))
	root.AddCommand(newVersionCommand(a))
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title + ":"})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// observeStart sets hasStarted when a command's own code begins, since cobra does not classify its usage errors.
func observeStart(command *cobra.Command, hasStarted *bool) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			*hasStarted = true
			return run(command, arguments)
		}
	} else if command.HasParent() && command.HasSubCommands() {
		// By default an unknown subcommand prints the help and succeeds.
		command.Args = cobra.NoArgs
		command.RunE = func(command *cobra.Command, _ []string) error { return command.Help() }
	}
	for _, child := range command.Commands() {
		observeStart(child, hasStarted)
	}
}
