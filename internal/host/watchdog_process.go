package host

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/host/record"
	"github.com/nuvola-labs/tine/internal/layer"
	"github.com/nuvola-labs/tine/internal/lease"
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
	watchdogRestartDelay    = time.Second
)

// watchdogProcess keeps the grace deadline while the whole daemon is dead or stopped. It is in a session of its own,
// and holds no file of the daemon but its log until it seals the mounts.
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

// run returns once the supervisor is dead, and its mounts are sealed, gone, or in the care of another supervisor.
func (w *watchdogProcess) run() {
	signal.Ignore(unix.SIGHUP, unix.SIGINT, unix.SIGTERM, unix.SIGPIPE)
	_ = unix.SetNonblock(unix.Stdin, true) // It is a pipe.
	sealer := &layer.Sealer{Directory: w.config.getLayerDirectory()}
	buffer := make([]byte, os.Getpagesize())
	// Time is counted in checks, so that a pause of the whole machine is not held against the supervisor.
	for missedCount := 0; ; time.Sleep(watchdogInterval) {
		length, _ := unix.Read(unix.Stdin, buffer) // It is -1 without a heartbeat.
		missedCount++
		if length > 0 {
			missedCount = 0
		}
		isDead := length == 0
		if !isDead && missedCount <= maxMissedHeartbeatCount {
			continue
		}
		isSealed := w.sealIfDue(sealer)
		if isDead && (isSealed || !w.isResponsible(sealer)) {
			return
		}
	}
}

func (w *watchdogProcess) isResponsible(sealer *layer.Sealer) bool {
	token, _ := os.ReadFile(w.config.getRuntimePath(watchdogFileName)) // No token is empty.
	return string(token) == w.token && sealer.HasMounts()
}

// sealIfDue reports whether the latest deadline has been kept.
func (w *watchdogProcess) sealIfDue(sealer *layer.Sealer) bool {
	saved := record.LoadDeadline(w.config.getRuntimePath(deadlineFileName))
	if w.sealed != nil && *w.sealed == saved {
		return true
	}
	lead := mount.GetMaxOverdueLead(saved.Grace)
	// The BPF programs keep the deadline itself, and leave only stores through mappings to the seal.
	if pinned, _ := os.ReadDir(w.config.getRuntimePath("bpf")); len(pinned) > 0 {
		lead = 0
	}
	if lease.Instant(saved.SinceBoot).GetRemaining() > lead || !w.isResponsible(sealer) {
		return false
	}
	isDue := func() bool { return w.isResponsible(sealer) }
	err := supervisor.SealFromOutside(w.config.DataDirectory, w.supervisorPID, isDue, func() error {
		defer slog.Warn("the grace window has ended while the host daemon is dead or stopped; its mounts are read-only")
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

// replaceWatchdog takes the mounts over from the watchdog of an earlier supervisor, and returns the function that keeps
// a new one running until its context ends. It needs the lock of the data directory.
func replaceWatchdog(config *Config) (run func(context.Context), err error) {
	token := rand.Text()
	dataDirectory, dataErr := filepath.Abs(config.DataDirectory)
	runtimeDirectory, runtimeErr := filepath.Abs(config.RuntimeDirectory)
	err = errors.Join(dataErr, runtimeErr, os.WriteFile(config.getRuntimePath(watchdogFileName), []byte(token), 0o600))
	arguments := []string{watchdogName, dataDirectory, runtimeDirectory, token, strconv.Itoa(os.Getpid())}
	return func(ctx context.Context) {
		for {
			err := runWatchdog(ctx, arguments)
			if !call.Sleep(ctx, watchdogRestartDelay) {
				return
			}
			config.Logger.Warn("replacing the watchdog process", "cause", err)
		}
	}, err
}

// runWatchdog starts one watchdog process, and sends it heartbeats until it exits or ctx ends.
func runWatchdog(ctx context.Context, arguments []string) error {
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: arguments, Dir: "/", Stderr: os.Stderr,
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	// The kill also ends a write to the full pipe of a watchdog that is stopped.
	defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })() // It may have exited.
	for err == nil && call.Sleep(ctx, watchdogInterval) {
		_, err = input.Write([]byte{0})
	}
	return command.Wait()
}
