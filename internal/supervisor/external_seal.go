package supervisor

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SealFromOutside gives seal the conditions of Watchdog.Seal, for a process other than the supervisor, which is dead
// or stopped. It does nothing if isDue, which runs once no new worker can recover the mounts, returns false.
// It fails with EWOULDBLOCK during another seal, and while the worker runs: that worker makes the switch itself, and
// no other could be started to serve reads.
func SealFromOutside(dataDirectory string, supervisorPID int, isDue func() bool, seal func() error) error {
	workerPID := findWorkerOf(dataDirectory, supervisorPID)
	if workerPID != 0 && isProcessRunning(workerPID) {
		return fmt.Errorf("worker %d is running: %w", workerPID, unix.EWOULDBLOCK)
	}
	lock, err := lockFile(filepath.Join(dataDirectory, watchdogLockFileName))
	if err != nil {
		return err
	}
	if isDue() {
		// A stopped worker would resume unaware of the seal. It may have been replaced before the lock was taken.
		if workerPID = findWorkerOf(dataDirectory, supervisorPID); workerPID != 0 {
			_ = unix.Kill(workerPID, unix.SIGKILL) // It may have exited.
		}
		err = seal()
	}
	return errors.Join(err, lock.Close())
}

// findWorkerOf returns the pid of the supervisor's worker, or 0 if either is gone.
func findWorkerOf(dataDirectory string, supervisorPID int) int {
	pid, _ := ReadWorkerPID(dataDirectory) // No process has the id 0.
	if worker, err := procfs.NewProc(pid); err == nil {
		if stat, err := worker.Stat(); err == nil && stat.PPID == supervisorPID && unix.Getppid() == supervisorPID {
			return pid
		}
	}
	return 0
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
