package supervisor

import (
	"errors"
	"path/filepath"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// SealFromOutside gives seal the conditions of Watchdog.Seal, for a process other than the supervisor, which is dead
// or stopped. It does nothing if isDue, which runs once no new worker can recover the mounts, returns false.
// It fails with EWOULDBLOCK during another seal.
func SealFromOutside(dataDirectory string, supervisorPID int, isDue func() bool, seal func() error) error {
	lock, err := lockFile(filepath.Join(dataDirectory, watchdogLockFileName))
	if err != nil {
		return err
	}
	if isDue() {
		killWorkerOf(dataDirectory, supervisorPID)
		err = seal()
	}
	return errors.Join(err, lock.Close())
}

// killWorkerOf ends a worker that is stopped together with its supervisor, and would resume unaware of the seal.
func killWorkerOf(dataDirectory string, supervisorPID int) {
	pid, _ := ReadWorkerPID(dataDirectory) // No process has the id 0.
	if worker, err := procfs.NewProc(pid); err == nil {
		if stat, err := worker.Stat(); err == nil && stat.PPID == supervisorPID && unix.Getppid() == supervisorPID {
			_ = unix.Kill(pid, unix.SIGKILL) // It may have exited.
		}
	}
}
