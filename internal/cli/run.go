package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/job"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

// runFailureStatus tells Tine's own failure from the exit status of the command.
const runFailureStatus = 125

type runCommand struct {
	*application
	fork             *tinev1.ForkRequest
	unmount          *tinev1.UnmountRequest
	removesWorkspace bool
	hasNoNamespace   bool
	isolation        isolationFlags
	resultPath       string
	killTimeout      config.Duration
}

func newRunCommand(a *application) *cobra.Command {
	r := &runCommand{
		application: a, fork: &tinev1.ForkRequest{}, unmount: &tinev1.UnmountRequest{Checkpoint: true},
		killTimeout: config.Duration(5 * time.Second),
	}
	command := &cobra.Command{
		Use:   "run REF [flags] -- COMMAND [ARGUMENT...]",
		Short: "Fork, run a command inside, checkpoint and unmount",
		Long: `Forks REF, runs COMMAND in the mount, checkpoints and unmounts, whatever the command's exit status.

The command sees the fork at the path where REF was saved, or at --at, in a private mount namespace that hides the
other workspaces. So virtualenvs, CMake directories and build caches work, and cannot reach the parent.

Such a job is also isolated, so that no build daemon serves two trees at one path. It has its own loopback interface
and processes, and a private view of HOME and of the temporary directories. Its changes there are written back when it
ends, except those in the hidden entries of HOME, which are named and discarded.

It exits with the command's status, or with 125 if Tine itself fails; a mount that could not be saved then stays.
Signals are forwarded, and processes that outlive the command are terminated. With --owner the command runs as
that user. It finds its workspace in TINE_WORKSPACE, and the --control-socket in TINE_SOCKET.`,
		Example: `  tine run main --rm -- make test
  tine run main@git:3f2a91c --wait --name build-17 --result-file result.json -- ./ci.sh`,
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected REF, then --, then a command")
			}
			// The daemon sees the message only after the command has run, and would then not save its work.
			if !utf8.ValidString(r.unmount.GetMessage()) {
				return errors.New("--message is not UTF-8")
			}
			return limits.CheckMessage(r.unmount.GetMessage())
		},
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			if a.getClient().UsesGateway() {
				return errcode.Unsupported.Errorf("run starts its command on this machine, so it needs a host's " +
					"socket: unset TINE_ENDPOINT, or give --socket")
			}
			r.fork.Ref = arguments[0]
			options := r.fork.GetMountOptions()
			options.InheritJobPath = options.GetInheritJobPath() || (options.GetJobPath() == "" && !r.hasNoNamespace)
			options.HoldJobPath = true
			return r.execute(command.Context(), arguments[1:])
		},
	}
	addForkFlags(command, r.fork)
	addMessageFlag(command, &r.unmount.Message)
	addDiscardExcludedFlag(command, &r.unmount.DiscardExcluded)
	command.Flags().BoolVar(
		&r.removesWorkspace, "rm", false,
		"discard the changes and delete the workspace afterwards; nothing is uploaded",
	)
	command.Flags().StringVar(&r.resultPath, "result-file", "", "write the JSON result to this `path`")
	command.Flags().Var(&r.killTimeout, "kill-timeout",
		"time that a process which outlives the command has after SIGTERM; its children get theirs after that")
	command.Flags().BoolVar(&r.hasNoNamespace, "no-namespace", false, "run the command at the fork's own path")
	r.isolation.addFlags(command)
	command.MarkFlagsMutuallyExclusive("at", "default-at", "no-namespace")
	command.MarkFlagsMutuallyExclusive("rm", "autosave")
	return command
}

func (r *runCommand) execute(ctx context.Context, arguments []string) (err error) {
	signals, stop := job.CatchSignals()
	defer stop()
	if job.HasInheritedChildren() {
		r.exitStatus, err = job.RunDelegate(signals)
		return err
	}
	if r.resultPath != "" {
		// This finds a bad path before the command runs, and leaves no earlier result to be mistaken for this one.
		if err := os.WriteFile(r.resultPath, nil, 0o666); err != nil {
			return fmt.Errorf("--result-file: %w", err)
		}
		r.printsJSON = false
	}
	result, err := r.runInFork(ctx, arguments, signals)
	if r.resultPath != "" {
		err = errors.Join(err, writeResultFile(r.resultPath, result, err))
	}
	if err != nil {
		return resultError{error: err, result: result}
	}
	return r.printResult(result, func() {})
}

func (r *runCommand) runInFork(
	interruptible context.Context, arguments []string, signals <-chan os.Signal,
) (output.Object, error) {
	// A signal is for the command, and must not interrupt the cleanup. It cancels only a fork with --wait. Another
	// fork ends with its running attempt, so that no mount stays without a process.
	ctx := context.WithoutCancel(interruptible)
	forkContext := errcode.WithInterrupt(ctx, interruptible.Done())
	if r.fork.Wait {
		forkContext = interruptible
	}
	if r.removesWorkspace {
		r.fork.OwnerPid = uint32(os.Getpid())
	}
	forked, err := r.callFork(forkContext, r.fork)
	if err != nil {
		return nil, err
	}
	mount := forked.GetMount()
	command := r.newJob(arguments, mount)
	if err := r.checkStart(ctx, command, mount); err != nil {
		return nil, err
	}
	r.printWarnings(forked)
	r.warnOfSharedOutputs(mount)
	result, runErr := command.Run(signals)
	r.exitStatus = result.ExitStatus
	fields := output.Object{{Name: "exit_code", Value: r.exitStatus}}
	fields = append(fields, r.reportPrivateFiles(result, mount.GetMountId())...)
	saved := &tinev1.UnmountResponse{Checkpoint: mount.GetCheckpoint()}
	if r.removesWorkspace {
		saved.Usage, err = r.removeFork(ctx, mount) // Unlike an unmount, a discard takes a mount that is busy.
		result.WaitForRelease()
	} else {
		result.WaitForRelease()
		saved, err = r.saveFork(ctx, mount)
	}
	if errors.Is(err, client.NotFound) {
		err = errcode.NotFound.Errorf("the command exited with status %d, but another call has removed its mount at %s",
			r.exitStatus, mount.GetPath())
	}
	if err != nil {
		return append(output.ConvertMessage(mount), fields...), errors.Join(err, runErr)
	}
	return append(output.ConvertMessage(saved), fields...), runErr
}

// warnOfSharedOutputs reports an output directory of cargo that jobs with one path and different files would share.
// cargo compares mtimes, and keys its outputs by the path of their sources.
func (r *runCommand) warnOfSharedOutputs(mount *tinev1.Mount) {
	for _, variable := range []string{"CARGO_TARGET_DIR", "CARGO_BUILD_TARGET_DIR"} {
		directory := filepath.Clean(os.Getenv(variable))
		if filepath.IsAbs(directory) && mount.GetJobPath() != mount.GetPath() &&
			!strings.HasPrefix(directory+"/", mount.GetJobPath()+"/") {
			r.printNotice("tine: warning: %s is %q, outside the fork, so outputs that another job built there at the "+
				"same path can look fresh: unset it, or give each job its own", variable, directory)
		}
	}
}

func (r *runCommand) newJob(arguments []string, mount *tinev1.Mount) job.Job {
	created := job.Job{
		Arguments: arguments, Owner: r.fork.GetMountOptions().GetOwner(),
		Directory: cmp.Or(mount.GetJobPath(), mount.GetPath()), MountPath: mount.GetPath(), HostSocket: r.getSocket(),
		MountID: mount.GetMountId(), Isolation: r.isolation.getIsolation(),
		Environment: []string{
			"TINE_WORKSPACE=" + mount.GetCheckpoint().GetWorkspace(),
			"TINE_SOCKET=" + cmp.Or(r.fork.GetMountOptions().GetControlSocket(), r.getSocket()),
		},
		Stdout: os.Stdout, Stderr: os.Stderr, KillTimeout: time.Duration(r.killTimeout),
	}
	if r.printsJSON {
		created.Stdout = os.Stderr // Stdout holds one JSON object and nothing else.
	}
	return created
}

func (r *runCommand) saveFork(ctx context.Context, mount *tinev1.Mount) (*tinev1.UnmountResponse, error) {
	r.unmount.Mount = getSelector(mount)
	// An id that derived from the fork's could be too long, or have expired while the command ran.
	r.unmount.RequestId = client.NewRequestID()
	saved, err := callWithProgress(ctx, r.application, "Saving", r.getClient().Unmount, r.unmount)
	if errors.Is(err, client.Busy) || errors.Is(err, client.UnsavedChanges) {
		// The mount has to stay, but what can be saved should not depend on this host's disk.
		request := &tinev1.CreateCheckpointRequest{Mount: getSelector(mount), Message: r.unmount.Message}
		if checkpointed, checkpointErr := r.getClient().CreateCheckpoint(ctx, request); checkpointErr == nil {
			mount.Checkpoint = checkpointed.GetCheckpoint()
		}
	}
	if errors.Is(err, client.Corrupt) { // The same request id would only repeat the error.
		return nil, fmt.Errorf("the command exited with status %d, and its mount is kept at %s: %w",
			r.exitStatus, mount.GetPath(), err)
	} else if err != nil {
		return nil, fmt.Errorf("the command exited with status %d, and its changes are kept at %s; "+
			"finish with `tine unmount %s --checkpoint --request-id %s`: %w",
			r.exitStatus, mount.GetPath(), mount.GetCheckpoint().GetWorkspace(), r.unmount.RequestId, err)
	}
	if !r.printsJSON {
		r.printWarnings(saved)
		r.printNotice("tine: saved %s", formatRef(saved.GetCheckpoint()))
	}
	return saved, nil
}

func (r *runCommand) removeFork(ctx context.Context, mount *tinev1.Mount) (*tinev1.MountUsage, error) {
	request := &tinev1.DiscardRequest{Mount: getSelector(mount), DeleteWorkspace: true}
	discarded, err := r.getClient().Discard(ctx, request)
	if err != nil {
		return nil, fmt.Errorf(
			"the command exited with status %d; finish with `tine discard %s` and `tine delete %s`: %w",
			r.exitStatus, request.GetMount(), mount.GetCheckpoint().GetWorkspace(), err)
	}
	return discarded.GetUsage(), nil
}

// getSelector prefers the mount's id, because another job may have its name and path by the time the command ends.
func getSelector(mount *tinev1.Mount) string { return cmp.Or(mount.GetMountId(), mount.GetPath()) }

func writeResultFile(path string, result output.Object, failure error) error {
	if failure != nil {
		result = append(result, output.Field{Name: "error", Value: newErrorDescription(failure)})
	}
	var content bytes.Buffer
	if err := output.WriteJSON(&content, result); err != nil {
		return err
	}
	return os.WriteFile(path, content.Bytes(), 0o666)
}
