package supervisor

import (
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/procstat"
)

const (
	// checkInterval is the period of the supervisor's checks. Time is counted in checks, so an interval in which the
	// supervisor itself did not run (a pause, a suspend, overload) is not held against the worker.
	checkInterval = 50 * time.Millisecond
	// inspectAfter is how long a worker may be unresponsive before its threads are inspected.
	inspectAfter = heartbeatInterval + checkInterval
	// busyTimeoutFactor multiplies Config.HangTimeout for an unresponsive worker whose threads run or wait for a disk.
	busyTimeoutFactor = 15
)

// activity summarizes the states of a process's threads. A greater value takes precedence.
type activity int

const (
	sleeping activity = iota
	busy
	stopped
	dying
)

// errWorkerDying is a death that wait(2) does not report yet, because a thread is blocked or still frees memory.
var errWorkerDying = errors.New("worker is dead but has not exited")

func inspectThread(directory string) activity {
	switch thread, err := procstat.ReadThread(directory); {
	case err != nil: // The thread has exited.
		return sleeping
	case thread.IsKilled, thread.State == 'Z':
		return dying
	case thread.State == 'T':
		return stopped
	case thread.State == 'S':
		return sleeping
	default:
		return busy
	}
}

// isDying looks at the main thread only, which is cheap enough for every check.
func isDying(pid int) bool { return inspectThread(fmt.Sprintf("/proc/%d", pid)) == dying }

func inspectProcess(pid int) activity {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", pid)) // The pattern is well formed.
	result := sleeping
	for _, path := range paths {
		result = max(result, inspectThread(path))
	}
	return result
}

// idleTime measures the time since a worker's last heartbeat. A late heartbeat alone proves nothing on a loaded host,
// where the worker is runnable and waits for a CPU. A worker that sleeps through its heartbeat timer is deadlocked.
type idleTime struct {
	total, sleeping, stopped time.Duration
}

// recordCheck accounts for one checkInterval and returns why the worker must be replaced, or nil.
func (s *idleTime) recordCheck(hangTimeout time.Duration, inspect func() activity) error {
	s.total += checkInterval
	if s.total < inspectAfter {
		return nil
	}
	switch inspect() {
	case dying:
		return errWorkerDying
	case stopped:
		s.stopped += checkInterval
	case sleeping:
		s.sleeping += checkInterval
	case busy:
	}
	switch {
	case s.stopped > checkInterval: // One sample may precede the SIGCONT of a host that was paused as a whole.
		return errors.New("worker is stopped by a signal")
	case s.sleeping >= hangTimeout, s.total >= busyTimeoutFactor*hangTimeout:
		return fmt.Errorf("worker sent no heartbeat for %v, %v of it with every thread asleep", s.total, s.sleeping)
	}
	return nil
}
