package supervisor

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// RunWithoutWorker gives run the conditions of Enforcer.SetAllReadOnly, for a process other than the supervisor, which
// is dead or stopped. It does nothing if isDue, which runs once no new worker can recover the mounts, returns false. It
// fails with EWOULDBLOCK while another process has the enforcement lock.
func RunWithoutWorker(dataDirectory string, supervisorPID int, isDue func() bool, run func() error) error {
	lock, err := lockFile(filepath.Join(dataDirectory, enforcementLockFileName))
	if err != nil {
		return err
	}
	if isDue() {
		// A stopped worker would resume unaware of the switch. It may have been replaced before the lock was taken.
		for _, pid := range findWorkersOf(dataDirectory, supervisorPID) {
			_ = unix.Kill(pid, unix.SIGKILL) // It may have exited.
		}
		err = run()
	}
	return errors.Join(err, lock.Close())
}

// HasRunningWorker reports whether the supervisor, which is this process's parent, has a worker that is not stopped.
func HasRunningWorker(dataDirectory string, supervisorPID int) bool {
	return slices.ContainsFunc(findWorkersOf(dataDirectory, supervisorPID), isProcessRunning)
}

// findWorkersOf returns the workers that have not been killed, of the supervisor that is this process's parent.
// The pid file is stale after a full disk, and the lists of children need CONFIG_PROC_CHILDREN, so it reads both.
func findWorkersOf(dataDirectory string, supervisorPID int) []int {
	if unix.Getppid() != supervisorPID {
		return nil
	}
	recordedPID, _ := ReadWorkerPID(dataDirectory) // No process has the id 0.
	pids := []int{recordedPID}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", supervisorPID)) // The pattern is valid.
	for _, list := range lists {
		children, _ := os.ReadFile(list) // The thread may have exited.
		for _, child := range strings.Fields(string(children)) {
			pid, _ := strconv.Atoi(child) // The kernel prints numbers.
			pids = append(pids, pid)
		}
	}
	return slices.DeleteFunc(pids, func(pid int) bool { return isDying(pid) || !isWorkerOf(pid, supervisorPID) })
}

// isWorkerOf is false for the supervisor's other children, which include every orphan if it is an init process.
func isWorkerOf(pid, supervisorPID int) bool {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return false
	}
	stat, _ := process.Stat()           // A process that has exited has no parent.
	environment, _ := process.Environ() // Nor has it an environment.
	return stat.PPID == supervisorPID && slices.ContainsFunc(environment, func(variable string) bool {
		return strings.HasPrefix(variable, startupVariable+"=")
	})
}

// isProcessRunning is false if the process is stopped or has exited. It reads every thread, because one that is in an
// uninterruptible system call does not stop.
func isProcessRunning(pid int) bool {
	threads, err := procfs.AllThreads(pid)
	return err == nil && !slices.ContainsFunc(threads, func(thread procfs.Proc) bool {
		stat, _ := thread.Stat() // A thread that has exited has no state.
		return strings.EqualFold(stat.State, "T") || thread.PID == pid && stat.State == "Z"
	})
}
