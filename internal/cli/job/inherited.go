package job

import (
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"runtime"
	"syscall"
)

// delegateVariable is set for the process that RunDelegate starts.
const delegateVariable = "TINE_RUN_DELEGATE"

// HasInheritedChildren reports whether this process has children. A shell leaves it those of a process substitution,
// as in `tine run ... > >(gzip)`, and with exec all of its own. Run could not tell their orphans from the command's.
func HasInheritedChildren() bool {
	_, _, hasChildren := reapChildren(0)
	return hasChildren
}

// RunDelegate runs this program again with the same arguments, in a process that has no children. It forwards signals
// to that, and returns its exit status.
func RunDelegate(signals <-chan os.Signal) (int, error) {
	runtime.LockOSThread() // The parent-death signal follows the thread that forked.
	defer runtime.UnlockOSThread()
	childEvents := make(chan os.Signal, 1)
	signal.Notify(childEvents, syscall.SIGCHLD)
	defer signal.Stop(childEvents)
	delegate := &exec.Cmd{
		Path: "/proc/self/exe", Args: os.Args, Env: append(os.Environ(), delegateVariable+"=1"),
		Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	}
	if err := delegate.Start(); err != nil {
		return 0, fmt.Errorf("start a process without the shell's children: %w", err)
	}
	defer func() { _ = delegate.Process.Release() }() // reapChildren waits for it, so Wait is not called.
	for {
		if status, hasChanged, _ := reapChildren(delegate.Process.Pid); hasChanged && !status.Stopped() {
			return getExitStatus(status), nil
		}
		select {
		case <-childEvents:
		case received := <-signals:
			_ = syscall.Kill(delegate.Process.Pid, received.(syscall.Signal)) // It fails only after an exit.
		}
	}
}

// leaveCallerGroup moves a delegate out of callerGroup, since a signal to that group would reach the command twice.
// It does nothing in any other process, or if callerGroup is 0, which means a group outside the PID namespace.
func leaveCallerGroup(callerGroup int) (rejoin func(), err error) {
	isDelegate := os.Getenv(delegateVariable) != ""
	if err := os.Unsetenv(delegateVariable); err != nil || !isDelegate || callerGroup == 0 {
		return func() {}, err
	}
	// Rejoining fails only if the parent has exited, which kills this process.
	return func() { _ = syscall.Setpgid(0, callerGroup) }, os.NewSyscallError("setpgid", syscall.Setpgid(0, 0))
}
