package caller

import (
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// ExitWatch repeats Process.HasExited for one process, with a poll of a pidfd in place of each read of /proc.
// The zero value is ready for concurrent use.
type ExitWatch struct {
	mutex sync.Mutex
	// pidfd is nil unless the process was running when that was opened.
	pidfd    *os.File
	isClosed bool
}

// HasExited returns process.HasExited(). Every call must have the same process.
func (w *ExitWatch) HasExited(process Process) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.pidfd != nil {
		count, err := unix.Poll([]unix.PollFd{{Fd: int32(w.pidfd.Fd()), Events: unix.POLLIN}}, 0)
		if err == nil && count == 0 {
			return false
		}
		return process.HasExited()
	}
	if !w.isClosed {
		w.pidfd = openPidfd(process)
	}
	return w.pidfd == nil && process.HasExited()
}

// openPidfd returns nil unless it is certain that process is running.
func openPidfd(process Process) *os.File {
	descriptor, err := unix.PidfdOpen(process.ID, 0)
	if err != nil {
		return nil
	}
	pidfd := os.NewFile(uintptr(descriptor), "pidfd")
	// Only a process that still has its id after the open is the one that the descriptor names.
	_, stat, err := readStat(process.ID)
	if err == nil && stat.Starttime == process.StartTicks && process.IsRunning() {
		return pidfd
	}
	_ = pidfd.Close() // Nothing is written to it.
	return nil
}

// Close releases the descriptor. HasExited then reads /proc.
func (w *ExitWatch) Close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_ = w.pidfd.Close() // It may be nil.
	w.pidfd = nil
	w.isClosed = true
}
