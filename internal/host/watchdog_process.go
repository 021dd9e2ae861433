package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/layer"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/layer/writers/deadline"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/host/supervisor"
)

const (
	// watchdogName is the first argument of the watchdog process. The others are the data directory, the runtime
	// directory, the token and the supervisor's pid.
	watchdogName          = "grace-watchdog"
	watchdogArgumentCount = 5
	// watchdogInterval is the period of the supervisor's heartbeats, and of the watchdog's checks.
	watchdogInterval = 100 * time.Millisecond
	// maxMissedHeartbeatCount is how many heartbeats in a row a running supervisor may miss.
	maxMissedHeartbeatCount = 4
	// connectionTimeout is how long reads wait for the next supervisor after a crash, before they fail.
	connectionTimeout = 30 * time.Second
)

// watchdogProcess keeps the grace deadline while the whole daemon is dead or stopped, and holds the FUSE connection
// for the next supervisor. It is in a session of its own, and opens no layer while the daemon runs.
type watchdogProcess struct {
	config Config
	// token is the content of watchdogFileName until another supervisor starts.
	token         string
	supervisorPID int
	// enforced is the last deadline that it has kept, or nil.
	enforced *record.Deadline
}

// The watchdog is this program again, which must act as one whatever its main function is.
func init() {
	if len(os.Args) == watchdogArgumentCount && os.Args[0] == watchdogName {
		w := &watchdogProcess{config: Config{DataDirectory: os.Args[1], RuntimeDirectory: os.Args[2]}}
		w.token = os.Args[3]
		w.supervisorPID, _ = strconv.Atoi(os.Args[4]) // No process has the id 0.
		w.run()
		unix.Exit(0) // With the race detector, os.Exit sleeps for a second.
	}
}

// run returns once the supervisor is dead, and its mounts are gone, in the care of another supervisor, or read-only and
// without their connection. SIGTERM, as from a shutdown, makes those of a dead supervisor read-only at once.
func (w *watchdogProcess) run() {
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGPIPE)
	termination, stop := signal.NotifyContext(context.Background(), unix.SIGTERM)
	defer stop()
	go func() {
		if err := leaveServiceUnit(w.token); err != nil {
			slog.Warn("the watchdog process stays in the daemon's unit, and ends with a kill of that", "error", err)
		}
	}()
	_ = unix.SetNonblock(unix.Stdin, true) // It is a pipe.
	// A switch can wait for a job that waits for the connection, so the timeout has its own goroutine.
	var isReleased atomic.Bool
	releaseConnection := sync.OnceFunc(func() {
		fusedev.ReleaseHeldConnection(w.config.getRuntimePath(lowerDirectoryName), w.hasSuccessor)
	})
	defer releaseConnection()
	go func() {
		waitForHangup(unix.Stdin, -1)
		if !failpoint.Enabled("zero-connection-timeout") {
			tick.Sleep(termination, connectionTimeout)
		}
		failpoint.Pause("connection-timeout")
		releaseConnection()
		isReleased.Store(true)
	}()
	enforcer := w.config.newEnforcer()
	w.watchSupervisor(enforcer)
	for ; w.isResponsible(enforcer); time.Sleep(watchdogInterval) {
		failpoint.Pause("watchdog-after-crash")
		if w.enforceIfDue(enforcer, termination.Err() != nil) && isReleased.Load() {
			w.releaseOverlays(enforcer)
			break
		}
	}
}

// releaseOverlays lets the overlays end with their last user, once they are read-only and have no connection.
// Otherwise the registry would keep the data directory's disk busy.
func (w *watchdogProcess) releaseOverlays(enforcer *layer.Enforcer) {
	isDue := func() bool { return w.isResponsible(enforcer) }
	err := supervisor.RunWithoutWorker(w.config.DataDirectory, w.supervisorPID, isDue, func() error {
		return overlay.UnpinRegistry(enforcer.RegistryDirectory)
	})
	if err != nil {
		slog.Warn("the overlays stay in the registry until the next start", "error", err)
	}
}

// watchSupervisor keeps the deadline whenever the supervisor is silent, and returns once that is dead.
func (w *watchdogProcess) watchSupervisor(enforcer *layer.Enforcer) {
	buffer := make([]byte, os.Getpagesize())
	// Time is counted in checks, so that a pause of the whole machine is not held against the supervisor.
	for missedCount := 0; !waitForHangup(unix.Stdin, watchdogInterval); {
		missedCount++
		if length, _ := unix.Read(unix.Stdin, buffer); length > 0 { // It is -1 without a heartbeat.
			missedCount = 0
		}
		if missedCount > maxMissedHeartbeatCount {
			w.enforceIfDue(enforcer, false)
		}
	}
}

// waitForHangup reports whether pipe has lost its last writer within timeout, which is unlimited if it is negative.
func waitForHangup(pipe int, timeout time.Duration) bool {
	var remaining *unix.Timespec // The kernel updates it.
	if timeout >= 0 {
		remaining = new(unix.NsecToTimespec(timeout.Nanoseconds()))
	}
	for polled := []unix.PollFd{{Fd: int32(pipe)}}; ; {
		if _, err := unix.Ppoll(polled, remaining, nil); !errors.Is(err, unix.EINTR) {
			return polled[0].Revents != 0
		}
	}
}

func (w *watchdogProcess) isResponsible(enforcer *layer.Enforcer) bool {
	return w.hasToken() && enforcer.HasOverlays()
}

// hasSuccessor reports whether another supervisor runs, or has run, since the death of this process's own.
func (w *watchdogProcess) hasSuccessor() bool {
	// The dead supervisor's lock can outlast its pipe, but not its role as the parent.
	deadline := time.Now().Add(supervisorExitTimeout)
	for unix.Getppid() == w.supervisorPID && time.Now().Before(deadline) {
		time.Sleep(time.Millisecond)
	}
	return supervisor.IsRunning(w.config.DataDirectory) || !w.hasToken()
}

func (w *watchdogProcess) hasToken() bool {
	token, _ := os.ReadFile(w.config.getRuntimePath(watchdogFileName)) // No token is empty.
	return string(token) == w.token
}

// isWorkerOverdue reports whether the worker has let the time pass for which it had promised to make the mounts
// read-only.
func (w *watchdogProcess) isWorkerOverdue() bool {
	enforced := record.LoadDeadline(w.config.getRuntimePath(enforcedFileName))
	if enforced == (record.Deadline{}) { // The read may have overlapped a write.
		time.Sleep(time.Millisecond)
		enforced = record.LoadDeadline(w.config.getRuntimePath(enforcedFileName))
	}
	return lease.Instant(enforced.SinceBoot).GetRemaining() <= 0
}

// enforceIfDue reports whether the latest deadline has been kept. isForced makes it due at once.
func (w *watchdogProcess) enforceIfDue(enforcer *layer.Enforcer, isForced bool) bool {
	saved := record.LoadDeadline(w.config.getRuntimePath(deadlineFileName))
	if w.enforced != nil && *w.enforced == saved {
		return true
	}
	lead := mount.GetMaxOverdueLead(saved.Grace)
	// The BPF programs keep the deadline itself, and leave only stores through mappings to the switch.
	if deadline.IsInstalled(enforcer.DeadlineDirectory) {
		lead = 0
	}
	if !isForced && lease.Instant(saved.SinceBoot).GetRemaining() > lead || !w.isResponsible(enforcer) {
		return false
	}
	if !w.isWorkerOverdue() && supervisor.HasRunningWorker(w.config.DataDirectory, w.supervisorPID) {
		return false // No process could start another worker to serve reads.
	}
	isDue := func() bool { return w.isResponsible(enforcer) }
	err := supervisor.RunWithoutWorker(w.config.DataDirectory, w.supervisorPID, isDue, func() error {
		defer slog.Warn("the grace window has ended while the host daemon is dead or stopped; its mounts are read-only",
			"is_forced", isForced)
		defer enforcer.Close()
		return enforcer.SetAllReadOnly(context.Background())
	})
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false
	} else if err != nil {
		slog.Error("mounts may stay writable past the grace window", "error", err)
	}
	w.enforced = &saved
	return true
}
