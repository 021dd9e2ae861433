package host

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/layer/overlay"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
	"github.com/nuvola-labs/tine/internal/host/record"
)

const (
	watchdogRestartDelay = time.Second
	// supervisorExitTimeout bounds the wait for a crashed supervisor that has already released the data directory.
	supervisorExitTimeout = 10 * time.Second
)

// connectionKeeper is the supervisor.Keeper whose process is the watchdog.
type connectionKeeper struct {
	config *Config
}

// Adopt returns nil unless this data directory's overlays are still mounted. Those of a replaced directory must fail.
func (k connectionKeeper) Adopt(ctx context.Context, mountPoint string) *fusedev.Connection {
	saved, loadErr := record.LoadWatchdog(k.config.getRuntimePath(connectionFileName))
	instanceID, instanceErr := getInstanceID(k.config.DataDirectory)
	if loadErr != nil || instanceErr != nil || saved.InstanceID != instanceID || !k.config.newEnforcer().HasOverlays() {
		return nil
	}
	connection, err := fusedev.Adopt(mountPoint, saved.Holder)
	if err == nil {
		if err = waitForSupervisorExit(ctx, saved); err != nil {
			err = errors.Join(err, connection.CloseFiles())
		}
	}
	if err != nil {
		k.config.Logger.Warn("the mounts of the crashed daemon must be replaced", "cause", err)
		return nil
	}
	k.config.Logger.Info("resuming the mounts of the crashed daemon")
	return connection
}

// waitForSupervisorExit returns once the watchdog has another parent. The kernel kills the supervisor's worker in the
// same step, which comes after the release of the supervisor's locks. Two workers must never share the inode table.
func waitForSupervisorExit(ctx context.Context, saved record.Watchdog) error {
	ctx, cancel := context.WithTimeout(ctx, supervisorExitTimeout)
	defer cancel()
	for {
		process, _ := procfs.NewProc(saved.Holder.PID) // Stat fails too.
		stat, err := process.Stat()
		if err != nil || stat.PPID != saved.SupervisorPID {
			return err
		}
		if !tick.Sleep(ctx, time.Millisecond) {
			return fmt.Errorf("supervisor %d has not exited: %w", saved.SupervisorPID, ctx.Err())
		}
	}
}

// Start takes the mounts over from the watchdog of an earlier supervisor, and keeps a new one running until stop.
// The mounts of an adopted connection keep their grace deadline, as they do when a worker is replaced.
func (k connectionKeeper) Start(connection *fusedev.Connection, isAdopted bool) (stop func(), err error) {
	watchdog, watchdogErr := newWatchdogLauncher(k.config, connection)
	stop = watchdog.closeFiles
	names := []string{stoppingFileName}
	if !isAdopted {
		names = append(names, deadlineFileName, sealedFileName)
	}
	for _, name := range names {
		if err := os.Remove(k.config.getRuntimePath(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return stop, err
		}
	}
	if watchdogErr != nil {
		k.config.Logger.Error("no watchdog process; writes stop only while the daemon runs", "error", watchdogErr)
		return stop, nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	// No job may use the connection before its holder has started.
	wait := watchdog.startProcess(ctx)
	var background sync.WaitGroup
	background.Go(func() {
		for err := wait(); tick.Sleep(ctx, watchdogRestartDelay); err = watchdog.startProcess(ctx)() {
			k.config.Logger.Warn("replacing the watchdog process", "cause", err)
		}
	})
	return func() {
		cancel()
		background.Wait()
		watchdog.closeFiles()
		_ = os.Remove(k.config.getRuntimePath(connectionFileName)) // Adopt rejects a stale one.
		// The overlays are read-only and have lost their connection, so they may end with their last user.
		if err := overlay.UnpinRegistry(k.config.getRegistryDirectory()); err != nil {
			k.config.Logger.Warn("the overlays stay in the registry until the next start", "error", err)
		}
	}, nil
}

// watchdogLauncher starts the watchdog processes of one FUSE connection.
type watchdogLauncher struct {
	config    *Config
	arguments []string
	files     []*os.File
	saved     record.Watchdog
}

// newWatchdogLauncher ends the responsibility of the earlier watchdog. Call closeFiles, also after an error.
func newWatchdogLauncher(config *Config, connection *fusedev.Connection) (*watchdogLauncher, error) {
	token := rand.Text()
	dataDirectory, dataErr := filepath.Abs(config.DataDirectory)
	runtimeDirectory, runtimeErr := filepath.Abs(config.RuntimeDirectory)
	instanceID, instanceErr := getInstanceID(config.DataDirectory)
	files, holder, filesErr := connection.DuplicateFiles()
	tokenErr := os.WriteFile(config.getRuntimePath(watchdogFileName), []byte(token), 0o600)
	return &watchdogLauncher{
		config: config, files: files,
		arguments: []string{watchdogName, dataDirectory, runtimeDirectory, token, strconv.Itoa(os.Getpid())},
		saved:     record.Watchdog{Holder: holder, SupervisorPID: os.Getpid(), InstanceID: instanceID},
	}, errors.Join(dataErr, runtimeErr, instanceErr, filesErr, tokenErr)
}

func (l *watchdogLauncher) closeFiles() {
	for _, file := range l.files {
		_ = file.Close() // Neither has anything to flush.
	}
}

// startProcess starts one watchdog process. wait sends it heartbeats until it exits or ctx ends.
func (l *watchdogLauncher) startProcess(ctx context.Context) (wait func() error) {
	command := &exec.Cmd{
		Path: "/proc/self/exe", Args: l.arguments, Dir: "/", Stderr: os.Stderr, ExtraFiles: l.files,
		SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	input, err := command.StdinPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return func() error { return err }
	}
	l.saved.Holder.PID = command.Process.Pid
	if err := record.SaveWatchdog(l.config.getRuntimePath(connectionFileName), l.saved); err != nil {
		l.config.Logger.Error("running jobs would not outlast a crash of the daemon", "error", err)
	}
	return func() error {
		// The kill also ends a write to the full pipe of a watchdog that is stopped.
		defer context.AfterFunc(ctx, func() { _ = command.Process.Kill() })() // It may have exited.
		for err == nil && tick.Sleep(ctx, watchdogInterval) {
			_, err = input.Write([]byte{0})
		}
		return command.Wait()
	}
}
