package gitrepo

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	maxErrorOutputSize = 2048
	// pipeCloseTimeout bounds the wait for a killed process's pipes.
	pipeCloseTimeout = time.Second
)

// runner starts git with an environment of its own, so neither the daemon's variables nor its configuration apply.
type runner struct {
	credential  *syscall.Credential
	environment []string
	options     []string
	// reportActivity, if set, is called for each write to the error output, where git reports its progress.
	reportActivity func()
}

// process is a git command whose error output is kept for its error message.
type process struct {
	*exec.Cmd
	subcommand  string
	errorOutput []byte
}

func (r *runner) newProcess(ctx context.Context, arguments ...string) *process {
	result := &process{
		subcommand: arguments[0],
		Cmd:        exec.CommandContext(ctx, "git", append(r.options[:len(r.options):len(r.options)], arguments...)...),
	}
	result.Env = append([]string{
		"PATH=" + os.Getenv("PATH"), "LC_ALL=C", "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL=/dev/null",
		// A partial clone would otherwise fetch missing objects, with programs that its configuration names.
		"GIT_NO_LAZY_FETCH=1", "GIT_ALLOW_PROTOCOL=none", "GIT_NO_REPLACE_OBJECTS=1",
	}, r.environment...)
	result.Dir = "/"
	result.SysProcAttr = &syscall.SysProcAttr{Credential: r.credential}
	result.Stderr = errorOutputWriter{result, r.reportActivity}
	result.WaitDelay = pipeCloseTimeout
	return result
}

// run returns the command's output without its final newline.
func (r *runner) run(ctx context.Context, input string, arguments ...string) (string, error) {
	command := r.newProcess(ctx, arguments...)
	if input != "" {
		command.Stdin = strings.NewReader(input)
	}
	var output strings.Builder
	command.Stdout = &output
	err := command.start()
	if err == nil {
		err = command.Wait()
	}
	if err != nil && ctx.Err() != nil {
		return "", ctx.Err()
	}
	return strings.TrimSuffix(output.String(), "\n"), command.wrapError(err)
}

// start runs git without the daemon's protection from the OOM killer, since a repository decides git's memory use.
func (p *process) start() error {
	if err := p.Start(); err != nil {
		return err
	}
	// This fails if git has already exited, or if the daemon is unprivileged and so has no protection to pass on.
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", p.Process.Pid), []byte("0"), 0)
	return nil
}

func (p *process) startWithPipes() (input io.WriteCloser, output io.ReadCloser, err error) {
	input, err = p.StdinPipe()
	if err != nil {
		return nil, nil, err
	}
	output, err = p.StdoutPipe()
	if err != nil {
		return nil, nil, errors.Join(err, input.Close())
	}
	return input, output, p.wrapError(p.start())
}

// wrapError adds git's own message to err. The process must not be running.
func (p *process) wrapError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, exec.ErrNotFound):
		return errcode.Unsupported.Errorf("git is not on the host daemon's PATH; install git 2.39 or later: %w", err)
	case bytes.Contains(p.errorOutput, []byte("Permission denied")):
		return errcode.PermissionDenied.Errorf("git %s: %w: %q", p.subcommand, err, bytes.TrimSpace(p.errorOutput))
	case p.ProcessState == nil, wasSignaled(err):
		return errcode.Unavailable.Errorf("git %s: %w: %q", p.subcommand, err, bytes.TrimSpace(p.errorOutput))
	default:
		return errcode.FailedPrecondition.Errorf("git %s: %w: %q", p.subcommand, err, bytes.TrimSpace(p.errorOutput))
	}
}

// errorOutputWriter keeps the end of the output, after the last progress line.
type errorOutputWriter struct {
	process        *process
	reportActivity func()
}

func (w errorOutputWriter) Write(data []byte) (int, error) {
	kept := append(w.process.errorOutput, data...) //nolint:gocritic // The result is trimmed and assigned back.
	w.process.errorOutput = kept[max(len(kept)-maxErrorOutputSize, bytes.LastIndexByte(kept, '\r')+1):]
	if w.reportActivity != nil {
		w.reportActivity()
	}
	return len(data), nil
}

// isNotFoundStatus reports whether git exited with the status that means "no such thing" rather than a failure.
func isNotFoundStatus(err error) bool {
	var exit *exec.ExitError
	return errors.As(err, &exit) && exit.ExitCode() == 1
}

func wasSignaled(err error) bool {
	var exit *exec.ExitError
	return errors.As(err, &exit) && !exit.Exited()
}
