package job

import (
	"cmp"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/linux/fd"
)

const (
	scanInterval = 20 * time.Millisecond
	// unkillableTimeout is how long processes may survive SIGKILL before they are reported.
	unkillableTimeout = 10 * time.Second
)

// forwardSignal needs the caller to be the parent of commandPID, and not to have reaped it.
func forwardSignal(commandPID int, hasOwnGroup bool, received syscall.Signal) {
	// A command such as timeout(1) leaves the foreground group by itself.
	group, _ := syscall.Getpgid(commandPID)
	isGroupLeader := hasOwnGroup || group == commandPID
	target := commandPID
	if isGroupLeader {
		target = -commandPID
	}
	// A kill fails only if the command has just ended. The terminal sends SIGINT and SIGQUIT itself.
	if isGroupLeader || (received != syscall.SIGINT && received != syscall.SIGQUIT) {
		_ = syscall.Kill(target, received)
	}
	if received != syscall.SIGUSR1 && received != syscall.SIGUSR2 {
		_ = syscall.Kill(target, syscall.SIGCONT) // A stopped command would never end.
	}
}

// killGroupOnExit makes the kernel send SIGKILL to a process group when this process exits or calls closePipe. If the
// helper is killed too, its parent-death signal reaches only the command, whose children could write to a later mount.
//
// Closing one end of a pipe signals the owner of the other, if that has O_ASYNC. Either end may be closed first.
func killGroupOnExit(groupID int) (closePipe func(), err error) {
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		return func() {}, os.NewSyscallError("pipe2", err)
	}
	for _, end := range ends {
		_, ownerErr := unix.FcntlInt(uintptr(end), unix.F_SETOWN, -groupID)
		_, signalErr := unix.FcntlInt(uintptr(end), unix.F_SETSIG, int(unix.SIGKILL))
		_, flagErr := unix.FcntlInt(uintptr(end), unix.F_SETFL, unix.O_ASYNC)
		err = cmp.Or(err, ownerErr, signalErr, flagErr)
	}
	return func() {
		fd.Close(ends[0])
		fd.Close(ends[1])
	}, os.NewSyscallError("fcntl", err)
}

// reapChildren collects every child that has ended. hasChanged is true if commandPID has ended or stopped.
func reapChildren(commandPID int) (commandStatus syscall.WaitStatus, hasChanged, hasChildren bool) {
	for {
		var status syscall.WaitStatus
		pid, err := fd.RetryWithResult(func() (int, error) {
			return syscall.Wait4(-1, &status, syscall.WNOHANG|syscall.WUNTRACED, nil)
		})
		if pid <= 0 {
			return commandStatus, hasChanged, err == nil
		} else if pid == commandPID {
			commandStatus = status
			hasChanged = true
		}
	}
}

func getExitStatus(status syscall.WaitStatus) int {
	if status.Signaled() {
		return signalStatusBase + int(status.Signal())
	}
	return status.ExitStatus()
}

// terminateChildren ends what the command left running, which would keep the mount busy.
// The children of a process that ends become children of this one, and are found by the next scan.
//
// Each child gets SIGTERM at once. The other descendants of the first scan get it after killTimeout, so their parents
// have that long to end them in order. Later ones get none, so a handler's commands can finish. Whatever remains after
// twice killTimeout gets SIGKILL, and so does everything after killTimeout if no descendant needs SIGTERM by then.
// Once isAborted, which may be nil, is true, no timeout applies.
func terminateChildren(killTimeout time.Duration, isAborted *atomic.Bool) error {
	killDelay := killTimeout
	start := time.Now()
	var descendants []procfs.ProcStat
	isNotified := map[int]bool{}
	for isFirstScan := true; ; isFirstScan = false {
		if _, _, hasChildren := reapChildren(0); !hasChildren {
			return nil
		}
		processes, err := procfs.AllProcs()
		if err != nil {
			return fmt.Errorf("list processes: %w", err)
		}
		elapsed := time.Since(start)
		if elapsed > killDelay+unkillableTimeout {
			return fmt.Errorf(
				"processes that the command started survived SIGKILL for %s: %w", unkillableTimeout, syscall.EBUSY,
			)
		}
		byParent := groupByParent(processes)
		children := byParent[os.Getpid()]
		if isFirstScan {
			descendants = listDescendants(byParent, procfs.ProcStat{PID: os.Getpid()})
		}
		if elapsed < killTimeout {
			notifyProcesses(children, isNotified)
		} else if notifyProcesses(descendants, isNotified) > 0 {
			killDelay = 2 * killTimeout
		}
		if elapsed >= killDelay || isAborted != nil && isAborted.Load() {
			for _, child := range children {
				_ = syscall.Kill(child.PID, syscall.SIGKILL) // The timeout above reports a failure.
			}
		}
		time.Sleep(scanInterval)
	}
}

// notifyProcesses sends SIGTERM to those of processes that are not in isNotified, and returns how many got it.
func notifyProcesses(processes []procfs.ProcStat, isNotified map[int]bool) (signalCount int) {
	for _, process := range processes {
		if !isNotified[process.PID] && terminateProcess(process) {
			signalCount++
		}
		isNotified[process.PID] = true
	}
	return signalCount
}

func groupByParent(processes procfs.Procs) map[int][]procfs.ProcStat {
	byParent := map[int][]procfs.ProcStat{}
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil {
			byParent[stat.PPID] = append(byParent[stat.PPID], stat)
		}
	}
	return byParent
}

// listDescendants returns each parent before its children, and removes them from byParent.
func listDescendants(byParent map[int][]procfs.ProcStat, parent procfs.ProcStat) (descendants []procfs.ProcStat) {
	children := byParent[parent.PID]
	delete(byParent, parent.PID)
	for _, child := range children {
		if child.Starttime >= parent.Starttime { // Otherwise the parent's pid was reused during the scan.
			descendants = append(append(descendants, child), listDescendants(byParent, child)...)
		}
	}
	return descendants
}

// terminateProcess sends SIGTERM, unless another process has reaped target and its pid has been reused.
func terminateProcess(target procfs.ProcStat) (isSent bool) {
	handle, _ := os.FindProcess(target.PID)  // It never fails on Linux, where it opens a pidfd.
	defer handle.Release()                   //nolint:errcheck // It only closes that.
	process, _ := procfs.NewProc(target.PID) // Stat fails too.
	current, err := process.Stat()
	if target.PPID == os.Getpid() || err == nil && current.Starttime == target.Starttime {
		return handle.Signal(syscall.SIGTERM) == nil
	}
	return false
}
