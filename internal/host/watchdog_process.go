package host

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"os/signal"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/layer/volume"
	"github.com/nuvola-labs/tine/internal/lease"
	"github.com/nuvola-labs/tine/internal/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/supervisor"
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
	// sealed is the last deadline that it has kept, or nil.
	sealed *record.Deadline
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

// run returns once the supervisor is dead, and its mounts are gone, in the care of another supervisor, or sealed and
// without their connection. SIGTERM, as from a shutdown, makes it seal those of a dead supervisor at once.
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
	// A seal can wait for a job that waits for the connection, so the timeout has its own goroutine.
	var isReleased atomic.Bool
	go func() {
		waitForHangup(unix.Stdin, -1)
		if !failpoint.Enabled("zero-connection-timeout") {
			call.Sleep(termination, connectionTimeout)
		}
		failpoint.Pause("connection-timeout")
		fusedev.CloseHeldFiles()
		isReleased.Store(true)
	}()
	sealer := &layer.Sealer{Directory: w.config.getLayerDirectory(), OverlayDevices: w.config.getOverlayDevices()}
	w.watchSupervisor(sealer)
	var warnings *layer.WarningRecorder
	for ; w.isResponsible(sealer); time.Sleep(watchdogInterval) {
		if warnings == nil {
			warnings = w.openWarningRecorder(sealer)
		} else {
			warnings.Record()
		}
		if w.sealIfDue(sealer, termination.Err() != nil) && isReleased.Load() {
			break
		}
	}
	if warnings != nil {
		warnings.Close()
	}
}

// watchSupervisor keeps the deadline whenever the supervisor is silent, and returns once that is dead.
func (w *watchdogProcess) watchSupervisor(sealer *layer.Sealer) {
	buffer := make([]byte, os.Getpagesize())
	// Time is counted in checks, so that a pause of the whole machine is not held against the supervisor.
	for missedCount := 0; !waitForHangup(unix.Stdin, watchdogInterval); {
		missedCount++
		if length, _ := unix.Read(unix.Stdin, buffer); length > 0 { // It is -1 without a heartbeat.
			missedCount = 0
		}
		if missedCount == maxMissedHeartbeatCount+1 {
			sealer.TrackOverlays() // An overlay may be unmounted before the seal is due.
		}
		if missedCount > maxMissedHeartbeatCount {
			w.sealIfDue(sealer, false)
		}
	}
}

// openWarningRecorder returns nil if a Manager may be running or starting.
func (w *watchdogProcess) openWarningRecorder(sealer *layer.Sealer) (warnings *layer.WarningRecorder) {
	defer failpoint.Pause("watchdog-after-crash")
	if volume.CanAbortOnDataError() {
		return &layer.WarningRecorder{} // An open volume would only keep its disk from being unmounted.
	}
	isDue := func() bool { return w.isResponsible(sealer) }
	err := supervisor.SealFromOutside(w.config.DataDirectory, w.supervisorPID, isDue, func() (err error) {
		warnings, err = layer.OpenWarningRecorder(context.Background(), sealer.Directory)
		return err
	})
	if warnings != nil && err != nil {
		slog.Error("a failed write to the layers' disk may leave no record", "error", err)
	}
	return warnings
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

func (w *watchdogProcess) isResponsible(sealer *layer.Sealer) bool {
	token, _ := os.ReadFile(w.config.getRuntimePath(watchdogFileName)) // No token is empty.
	return string(token) == w.token && sealer.TrackOverlays()
}

// sealIfDue reports whether the latest deadline has been kept. isForced makes it due at once.
func (w *watchdogProcess) sealIfDue(sealer *layer.Sealer, isForced bool) bool {
	saved := record.LoadDeadline(w.config.getRuntimePath(deadlineFileName))
	if w.sealed != nil && *w.sealed == saved {
		return true
	}
	lead := mount.GetMaxOverdueLead(saved.Grace)
	// The BPF programs keep the deadline itself, and leave only stores through mappings to the seal.
	if pinned, _ := os.ReadDir(w.config.getRuntimePath("bpf")); len(pinned) > 0 {
		lead = 0
	}
	if !isForced && lease.Instant(saved.SinceBoot).GetRemaining() > lead || !w.isResponsible(sealer) {
		return false
	}
	isDue := func() bool { return w.isResponsible(sealer) }
	err := supervisor.SealFromOutside(w.config.DataDirectory, w.supervisorPID, isDue, func() error {
		defer slog.Warn("the grace window has ended while the host daemon is dead or stopped; its mounts are read-only",
			"is_forced", isForced)
		defer sealer.Close()
		return sealer.Seal(context.Background())
	})
	if errors.Is(err, unix.EWOULDBLOCK) {
		return false
	} else if err != nil {
		slog.Error("mounts may stay writable past the grace window", "error", err)
	}
	w.sealed = &saved
	return true
}
