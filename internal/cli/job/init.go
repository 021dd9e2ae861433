package job

import (
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/cli/job/network"
	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// runInit is the parent of the command and of its orphans, and returns the command's exit status. The kernel would
// withhold most signals from a command that had pid 1 itself, and make it reap the orphans.
func (p *helperPlan) runInit(path string, arguments []string, listeners []int) int {
	// The terminal's signals reach the command directly, and the runner's come through the socket.
	_, _ = CatchSignals()
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD)
	publisher := network.StartPublisher(listeners)
	commandPID, err := p.startChild(path, arguments)
	ignoreStopSignals()
	if err != nil {
		return reportStartError(os.Stderr, &fs.PathError{Op: "exec", Path: path, Err: err})
	}
	var hasRunnerExited atomic.Bool
	status := p.waitForCommand(commandPID, childEvents, &hasRunnerExited)
	report := helperReport{ExitStatus: status}
	if _, _, hasChildren := reapChildren(0); hasChildren && p.Isolation != nil {
		report.DaemonEntries = p.Isolation.Files.ListDaemonEntries()
	}
	if err := errors.Join(terminateChildren(p.KillTimeout, &hasRunnerExited), publisher.Close()); err != nil {
		report.Failure = err.Error()
	}
	_ = fd.SendMessage(p.Socket, report) // It fails only if the runner has exited.
	return status
}

// startChild starts the command with the rights that it would have without the helper, and tells the runner its pid.
func (p *helperPlan) startChild(path string, arguments []string) (pid int, err error) {
	if err := unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0); err != nil {
		return 0, os.NewSyscallError("prctl", err)
	}
	if p.HasNamespace && os.Geteuid() != 0 {
		// Without inheritable capabilities there are no ambient ones, so the exec drops them all.
		header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
		var sets [2]unix.CapUserData
		err = unix.Capget(&header, &sets[0])
		sets[0].Inheritable = 0
		sets[1].Inheritable = 0
		if err := errors.Join(err, unix.Capset(&header, &sets[0])); err != nil {
			return 0, err
		}
	}
	pid, err = syscall.ForkExec(path, arguments, &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{0, 1, 2},
		Sys: &syscall.SysProcAttr{
			Setpgid: p.HasOwnGroup, Foreground: p.TakesTerminal, Credential: p.Credential, Pdeathsig: syscall.SIGKILL,
		},
	})
	if err != nil {
		return 0, err
	}
	if p.Isolation == nil {
		// The helper must not keep the fork busy once the command has left it. After a failure it only does that.
		_ = os.Chdir("/")
		_ = fd.SendMessage(p.Socket, helperReport{CommandPID: pid}) // waitForCommand sees that the runner has exited.
		return pid, nil
	}
	// The kernel translates the pid in credentials into the receiver's PID namespace.
	credentials := &unix.Ucred{Pid: int32(pid), Uid: uint32(os.Getuid()), Gid: uint32(os.Getgid())}
	return pid, unix.Sendmsg(p.Socket, []byte("{}"), unix.UnixCredentials(credentials), nil, unix.MSG_NOSIGNAL)
}

// startInitCommand is the runner's side of startChild. It returns io.EOF if the init process exits instead.
func startInitCommand(socket int) (commandPID int, err error) {
	if err := unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		return 0, os.NewSyscallError("setsockopt", err)
	}
	_ = fd.SendMessage(socket, helperInput{}) // If the helper has exited, so that it fails, the receive says so.
	text, control := make([]byte, unix.PathMax), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	var textLength, controlLength int
	err = fd.Retry(func() (err error) {
		textLength, controlLength, _, _, err = unix.Recvmsg(socket, text, control, 0)
		return err
	})
	if err != nil || textLength == 0 {
		return 0, io.EOF
	}
	var report helperReport
	messages, err := unix.ParseSocketControlMessage(control[:controlLength])
	if err := errors.Join(err, json.Unmarshal(text[:textLength], &report), report.getError()); err != nil {
		return 0, err
	}
	if report.CommandPID != 0 {
		return report.CommandPID, nil
	}
	credentials, err := unix.ParseUnixCredentials(&messages[0]) // With SO_PASSCRED, every message has them.
	if err != nil {
		return 0, err
	}
	return int(credentials.Pid), nil
}

// waitForCommand reaps orphans, forwards the runner's signals and reports the command's stops, until the command ends.
// When the runner exits, even after the return, it sets hasRunnerExited. It then kills the command.
func (p *helperPlan) waitForCommand(
	commandPID int, childEvents <-chan os.Signal, hasRunnerExited *atomic.Bool,
) (exitStatus int) {
	signals := make(chan syscall.Signal, len(forwardedSignals))
	commandEnded := make(chan struct{})
	defer close(commandEnded)
	go func() {
		for {
			var input helperInput
			if _, err := p.waitForParent(&input); err != nil && p.Isolation != nil {
				os.Exit(signalStatusBase + int(syscall.SIGKILL)) // The kernel kills the rest of the job.
			} else if err != nil {
				hasRunnerExited.Store(true)
				signals <- syscall.SIGKILL
				return
			}
			select {
			case signals <- input.Signal:
			case <-commandEnded:
			}
		}
	}()
	for {
		switch status, hasChanged, _ := reapChildren(commandPID); {
		case hasChanged && !status.Stopped():
			return getExitStatus(status)
		case hasChanged && p.HasOwnGroup:
			_ = fd.SendMessage(p.Socket, helperReport{StopSignal: status.StopSignal()}) // The receive fails too.
		}
		select {
		case <-childEvents:
		case received := <-signals:
			forwardSignal(commandPID, p.HasOwnGroup, received)
		}
	}
}

// superviseInit forwards signals to the helper initPID until that ends. Once detached is closed it kills the helper,
// since the job would write outside the fork. last is empty if the helper was killed or could not start the command.
func superviseInit(
	initPID int, started *startedCommand, callerGroup int, signals <-chan os.Signal, detached <-chan struct{},
) (exitStatus int, last helperReport) {
	control := jobControl{callerGroup: callerGroup, commandGroup: started.commandPID}
	if started.isolation != nil {
		defer control.reclaimTerminal()
	}
	defer control.returnTerminal()
	reports := make(chan helperReport)
	go receiveReports(started.socket, reports)
	for {
		select {
		case report := <-reports:
			switch {
			case report.StopSignal != 0:
				control.handleStop(report.StopSignal)
			case report.Failure != "": // The exit of init would wait for a process that cannot be killed.
				return report.ExitStatus, report
			default:
				return waitForExit(initPID), report
			}
		case <-control.retry:
			control.resumeCommand()
		case <-detached:
			detached = nil
			_ = syscall.Kill(initPID, syscall.SIGKILL) // Only this goroutine reaps it.
		case received := <-signals:
			_ = fd.SendMessage(started.socket, helperInput{Signal: received.(syscall.Signal)}) // It may have ended.
			// It may have got SIGSTOP with the caller's group.
			_ = syscall.Kill(initPID, syscall.SIGCONT)
		}
	}
}

// receiveReports ends with the first report that is not a stop. That is an empty one if the socket has closed.
func receiveReports(socket int, reports chan<- helperReport) {
	for {
		var report helperReport
		if _, err := fd.ReceiveMessage(socket, &report); errors.Is(err, unix.ECONNRESET) {
			continue // The init process has exited without reading a signal. Its last report follows.
		}
		reports <- report
		if report.StopSignal == 0 {
			return
		}
	}
}

// waitForExit returns the exit status of the child pid.
func waitForExit(pid int) int {
	var status syscall.WaitStatus
	_, _ = fd.RetryWithResult(func() (int, error) { return syscall.Wait4(pid, &status, 0, nil) }) // It is a child.
	return getExitStatus(status)
}
