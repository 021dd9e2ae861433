package job

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

// foregroundPollInterval is how often a command that waits for the terminal checks whether it can have it.
const foregroundPollInterval = 100 * time.Millisecond

// isStdinInForeground reports whether stdin is a terminal whose foreground process group is group.
func isStdinInForeground(group int) bool {
	foregroundGroup, err := unix.IoctlGetUint32(syscall.Stdin, unix.TIOCGPGRP)
	return err == nil && int(foregroundGroup) == group
}

// isTypedCommand reports whether this process leads its group and feeds no pipeline, so that no other process there
// needs the terminal. An isolated command then takes the terminal with a group of its own: in its PID namespace the
// caller's group has no number, which makes an interactive dash fail at its exit.
func isTypedCommand() bool {
	return syscall.Getpgrp() == os.Getpid() && term.IsTerminal(syscall.Stdout)
}

// isInteractiveShell reports whether arguments start a shell with job control, if stdin is a terminal. Such a shell
// takes the terminal in any case, so its caller loses nothing if it starts with a group of its own.
func isInteractiveShell(arguments []string) bool {
	if !slices.Contains([]string{"sh", "dash", "ash"}, filepath.Base(arguments[0])) {
		return false
	}
	for _, argument := range arguments[1:] {
		if !strings.HasPrefix(argument, "-") || strings.HasPrefix(argument, "--") {
			return false // A script or the text of -c follows.
		} else if strings.ContainsAny(argument, "im") {
			return true
		}
	}
	return term.IsTerminal(syscall.Stderr)
}

// jobControl makes the command's own process group the terminal's foreground group once it needs that, as for a
// password prompt on /dev/tty. Its methods must run on a locked thread.
type jobControl struct {
	callerGroup, commandGroup int
	// retry is not nil while the command is stopped and waits for the terminal.
	retry <-chan time.Time
	// isSuspended is true if Ctrl-Z has stopped the command, which may then continue in the background too.
	isSuspended bool
}

// handleStop reacts to the signal that has stopped the command.
func (c *jobControl) handleStop(stopSignal syscall.Signal) {
	c.isSuspended = stopSignal == syscall.SIGTSTP
	switch {
	case stopSignal == syscall.SIGTTIN || stopSignal == syscall.SIGTTOU:
		c.resumeCommand()
	case stopSignal == syscall.SIGTSTP && setForegroundGroup(c.commandGroup, c.commandGroup):
		// Ctrl-Z has reached only the command, and the shell waits for the caller's group to stop.
		// To kill, -1 means every process, and no shell waits for the group of init.
		if c.callerGroup > 1 {
			_ = syscall.Kill(-c.callerGroup, syscall.SIGTSTP) // If nothing stops, the retry continues the command.
		}
		c.retry = time.After(foregroundPollInterval)
	}
}

// resumeCommand continues the command in the foreground, unless another job has the terminal.
// A suspended command also continues once the caller's group has.
func (c *jobControl) resumeCommand() {
	c.retry = nil
	if setForegroundGroup(c.callerGroup, c.commandGroup) || setForegroundGroup(c.commandGroup, c.commandGroup) ||
		(c.isSuspended && !c.isCallerGroupStopped()) {
		_ = syscall.Kill(-c.commandGroup, syscall.SIGCONT) // It fails only if the command has just ended.
	} else {
		c.retry = time.After(foregroundPollInterval)
	}
}

// isCallerGroupStopped can be true only in a delegate, whose parent is in that group.
func (c *jobControl) isCallerGroupStopped() bool {
	parent, err := procfs.NewProc(os.Getppid())
	if err != nil || syscall.Getpgrp() == c.callerGroup {
		return false
	}
	stat, err := parent.Stat()
	return err == nil && stat.State == "T"
}

// returnTerminal makes the caller's group the foreground group again, if the command's is.
func (c *jobControl) returnTerminal() { setForegroundGroup(c.commandGroup, c.callerGroup) }

// reclaimTerminal makes the caller's group the foreground group again, if that has no process left. An interactive
// shell in a PID namespace has no number for the caller's group, and so cannot do this at its exit.
func (c *jobControl) reclaimTerminal() {
	group, err := unix.IoctlGetUint32(syscall.Stdin, unix.TIOCGPGRP)
	if err == nil && group > 1 && errors.Is(syscall.Kill(-int(group), 0), syscall.ESRCH) {
		setForegroundGroup(int(group), c.callerGroup)
	}
}

// setForegroundGroup reports whether expectedGroup was the controlling terminal's foreground group, and newGroup is.
func setForegroundGroup(expectedGroup, newGroup int) bool {
	terminal, err := unix.Open("/dev/tty", unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer fd.Close(terminal)
	if group, err := unix.IoctlGetUint32(terminal, unix.TIOCGPGRP); err != nil || int(group) != expectedGroup {
		return false
	}
	// Unless SIGTTOU is blocked, the kernel stops a process that makes this call from the background.
	var blocked, previous unix.Sigset_t
	blocked.Val[0] = 1 << (unix.SIGTTOU - 1)
	if unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, &previous) != nil {
		return false
	}
	defer func() { _ = unix.PthreadSigmask(unix.SIG_SETMASK, &previous, nil) }() // The arguments are valid.
	return unix.IoctlSetPointerInt(terminal, unix.TIOCSPGRP, newGroup) == nil
}
