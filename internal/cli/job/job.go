// Package job runs the command of `tine run`.
//
// The runner starts this program again as a helper, which prepares the command's namespaces. A job that sees its fork
// at the fork's own path needs none. Any other gets a mount namespace, and by default is isolated too: trees that share
// a path must not share a daemon, so it gets its own network (package network), process table, System V IPC and
// per-user files (package userstate). None of the three is enough alone, and a failure of one fails the job.
//
// The helper stays as the command's parent, and adopts its orphans, so that all of them end if the runner is killed.
// That of an isolated job is the init process of its PID namespace.
package job

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"os/signal"
	"os/user"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/job/userstate"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

// Exit statuses, as a shell reports them.
const (
	notExecutableStatus = 126
	notFoundStatus      = 127
	signalStatusBase    = 128
)

var forwardedSignals = []os.Signal{
	syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGTERM, syscall.SIGUSR1, syscall.SIGUSR2,
}

// Job is a command and the conditions under which it runs.
type Job struct {
	Arguments []string
	// Directory is where the command sees the mount at MountPath, and its working directory. If the two differ, it gets
	// a private mount namespace. HostSocket is that of the daemon which made the mount.
	Directory, MountPath, HostSocket string
	// MountID is empty if the daemon does not report it.
	MountID string
	// Environment is added to this process's own.
	Environment []string
	// Owner, if not nil, is the user that runs the command, with no supplementary groups.
	Owner          *tinev1.Owner
	Stdout, Stderr *os.File
	// KillTimeout is the time that processes which outlive the command have after SIGTERM.
	KillTimeout time.Duration
	// Isolation is nil if a job with a mount namespace shares everything else with its caller.
	Isolation *Isolation
}

// Result is the outcome of a Job.
type Result struct {
	ExitStatus int
	userstate.Outcome
	waitForRelease func()
}

// WaitForRelease returns once the job's namespaces are gone. Until then they keep its mount busy.
func (r Result) WaitForRelease() {
	if r.waitForRelease != nil {
		r.waitForRelease()
	}
}

// DelayFirstCollection doubles the heap at which garbage collections start, unless GOGC is set. The packages'
// initialization takes most of the default, so a short process would spend a fifth of its time on one collection.
func DelayFirstCollection() {
	const percent = 200
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(percent)
	}
}

// CatchSignals keeps the signals that Run forwards from ending this process, until stop is called.
// Call it before creating anything that needs cleaning up.
func CatchSignals() (signals <-chan os.Signal, stop func()) {
	// A closed stderr must not end this process either. Unlike an ignored signal, the command does not inherit this.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE)
	channel := make(chan os.Signal, len(forwardedSignals))
	for _, forwarded := range forwardedSignals {
		// Under nohup the command must inherit the ignored SIGHUP.
		if forwarded != syscall.SIGHUP || !signal.Ignored(forwarded) {
			signal.Notify(channel, forwarded)
		}
	}
	return channel, func() { signal.Stop(channel) }
}

// Run returns the command's exit status once it and all of its descendants have ended. A signal that is already
// pending keeps it from starting. This process must have no other children, since Run ends and reaps them all.
// Call Result.WaitForRelease afterwards, after an error too.
func (j Job) Run(signals <-chan os.Signal) (result Result, err error) {
	callerGroup := syscall.Getpgrp()
	rejoinCallerGroup, err := leaveCallerGroup(callerGroup)
	if err != nil {
		return Result{}, err
	}
	defer rejoinCallerGroup()
	select {
	case pending := <-signals:
		return Result{ExitStatus: signalStatusBase + int(pending.(syscall.Signal))}, nil
	default:
	}
	// If the helper is killed, its orphans then become children of this process.
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return Result{}, fmt.Errorf("become a subreaper: %w", err)
	}
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	defer runtime.UnlockOSThread()
	command := j.newCommand(callerGroup)
	started, err := j.startCommand(command, false)
	defer func() { result.waitForRelease = started.close() }()
	if err != nil {
		return Result{}, err
	}
	defer func() { _ = command.Process.Release() }() // superviseInit waits for it, so Wait is not called.
	detached, finishWatch := started.watch.start()
	status, last := superviseInit(command.Process.Pid, started, callerGroup, signals, detached)
	err = errors.Join(finishWatch(), last.getError())
	if started.isolation == nil {
		if last.Failure == "" { // If the helper was killed, its children now belong to this process.
			err = errors.Join(err, terminateChildren(0, nil))
		}
		return Result{ExitStatus: status}, err
	}
	outcome, finishErr := started.isolation.finish(last.DaemonEntries)
	return Result{ExitStatus: status, Outcome: outcome}, errors.Join(err, finishErr)
}

// reportStartError returns the exit status of a command that cannot be started.
func reportStartError(stderr *os.File, err error) int {
	fmt.Fprintf(stderr, "tine: cannot start the command: %s\n", output.Escape(err.Error()))
	if errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist) {
		return notFoundStatus
	}
	return notExecutableStatus
}

func hasOwnGroup(command *exec.Cmd) bool {
	return command.SysProcAttr.Setpgid && command.SysProcAttr.Pgid == 0
}

func (j Job) newCommand(callerGroup int) *exec.Cmd {
	command := exec.Command(j.Arguments[0], j.Arguments[1:]...)
	command.Dir = j.Directory
	command.Stdin = os.Stdin
	command.Stdout = j.Stdout
	command.Stderr = j.Stderr
	command.Env = append(command.Environ(), j.Environment...)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// An interactive command must stay in the terminal's foreground group. Any other gets a group of its own.
	if isStdinInForeground(callerGroup) {
		command.SysProcAttr.Setpgid = callerGroup != syscall.Getpgrp()
		command.SysProcAttr.Pgid = callerGroup
	}
	if j.Owner != nil && (int(j.Owner.GetUid()) != os.Getuid() || int(j.Owner.GetGid()) != os.Getgid()) {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: j.Owner.GetUid(), Gid: j.Owner.GetGid()}
		account, err := user.LookupId(strconv.Itoa(int(j.Owner.GetUid())))
		if err != nil {
			account = &user.User{HomeDir: "/", Username: strconv.Itoa(int(j.Owner.GetUid()))}
		}
		command.Env = append(
			command.Env, "HOME="+account.HomeDir, "USER="+account.Username, "LOGNAME="+account.Username,
		)
	}
	return command
}
