// Package supervisor keeps a host's FUSE connection and listening sockets open while the worker process that serves
// them is replaced. Run is the supervisor's side and Inherit the worker's.
package supervisor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
)

// Config configures Run. A zero duration selects the default.
type Config struct {
	// DataDirectory is created if needed, and locked against a second supervisor.
	DataDirectory string
	// MountPoint is where the lower filesystem is mounted.
	MountPoint string
	// WorkerCommand is the worker's argv. Its first element is an absolute path.
	WorkerCommand []string
	// Listen, if not nil, opens the TCP and Unix listeners that each worker inherits by name. It is called with the
	// data directory locked, so it may remove stale socket files. Run closes the listeners.
	Listen func() (map[string]net.Listener, error)
	// Enforcer and Keeper may be nil.
	Enforcer Enforcer
	Keeper   Keeper
	Logger   *slog.Logger

	// HangTimeout is how long a worker may sleep without a heartbeat; default 2 s. One that is runnable or waits for a
	// disk gets 15 times as long. One that is dead or stopped is replaced at once.
	HangTimeout time.Duration
	// UpgradeTimeout is how long an upgraded worker may take to become ready; default 30 s.
	UpgradeTimeout time.Duration
	// StopTimeout is the time from SIGTERM to SIGKILL; default 10 s.
	StopTimeout time.Duration
}

// supervisor holds one FUSE connection and the listeners open while workers replace each other. Only the current
// worker has not been killed. It is starting, ready or stopping; see watchProcess.
//
// binary, upgrade, parameters, wasEverReady and unattended belong to the goroutine of run, which waits for background
// before it releases the data directory. pidFileMutex serializes the writes of the pid file.
type supervisor struct {
	Config
	connection *fusedev.Connection
	// isAdopted is true if connection is that of a crashed supervisor, which needs mayAdopt.
	mayAdopt, isAdopted bool
	listeners           []*os.File
	kept                keptListeners
	parameters          startupParameters
	// abortConnection ends run, so that Run starts over with a new FUSE connection.
	abortConnection context.CancelFunc

	// binary is what the next worker runs, unless upgrade is set. An upgrade becomes binary when its worker is ready.
	binary, upgrade *executable
	wasEverReady    bool
	// unattended is the time since a worker last became ready or confirmed the Enforcer's deadline, counted in checks.
	unattended time.Duration

	background   sync.WaitGroup
	pidFileMutex sync.Mutex
}

// Run mounts the lower filesystem and keeps a worker running until ctx ends. It then stops the worker, unmounts and
// returns nil. It also returns, with an error, if a worker exits by itself before any was ready.
func Run(ctx context.Context, config Config) error {
	if len(config.WorkerCommand) == 0 || config.DataDirectory == "" || config.MountPoint == "" {
		return errcode.InvalidArgument.Errorf("supervisor needs WorkerCommand, DataDirectory and MountPoint")
	}
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.HangTimeout = cmp.Or(config.HangTimeout, 2*time.Second)
	config.UpgradeTimeout = cmp.Or(config.UpgradeTimeout, 30*time.Second)
	config.StopTimeout = cmp.Or(config.StopTimeout, 10*time.Second)
	for mayAdopt := true; ; mayAdopt = false {
		s := &supervisor{Config: config, mayAdopt: mayAdopt, parameters: startupParameters{
			Version: protocolVersion, DataDirectory: config.DataDirectory, MountPoint: config.MountPoint,
		}, kept: keptListeners{nameByFile: map[*os.File]string{}}}
		switch err := s.run(ctx); {
		case ctx.Err() == nil && errors.Is(err, errUnusableConnection):
			config.Logger.Warn("every mount is replaced, and keeps its changes", "cause", err)
		case err != nil || ctx.Err() != nil:
			return err
		default:
			config.Logger.Warn("a killed worker did not exit, and before Linux 6.9 that ends the FUSE connection; " +
				"every mount is replaced, and keeps its changes")
		}
	}
}

// run serves one FUSE connection, until ctx ends or abortConnection is called.
func (s *supervisor) run(ctx context.Context) (err error) {
	ctx, s.abortConnection = context.WithCancel(ctx)
	defer s.abortConnection()
	if err := raiseWorkerFileLimit(); err != nil {
		return err
	}
	lock, err := lockDataDirectory(ctx, s.DataDirectory, s.StopTimeout)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	s.binary, err = openExecutable(s.WorkerCommand[0])
	if err != nil {
		return err
	}
	defer func() {
		s.binary.close()
		s.upgrade.close()
	}()
	if err := s.openConnection(ctx); err != nil {
		return err
	}
	stopKeeper := func() {}
	defer func() {
		err = errors.Join(err, s.connection.Close())
		s.background.Wait()
		if s.Enforcer != nil {
			s.startEnforcement(ctx)
			s.background.Wait()
		}
		stopKeeper()
		err = errors.Join(err, os.RemoveAll(filepath.Join(s.DataDirectory, WorkerPIDFileName)))
	}()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if err := s.releaseCrashedWorker(ctx); err != nil {
		return err
	}
	closeListeners, err := s.openListeners(ctx)
	defer closeListeners()
	if err == nil && s.Keeper != nil {
		stopKeeper, err = s.Keeper.Start(s.connection, s.isAdopted)
	}
	if err != nil {
		return err
	}
	defer s.kept.closeAll()
	err = s.runWorkers(ctx)
	if err != nil && s.isAdopted { // This release may have another format of the inode table.
		return fmt.Errorf("%w: %w", errUnusableConnection, err)
	}
	return err
}

func lockDataDirectory(ctx context.Context, directory string, timeout time.Duration) (*os.File, error) {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(directory, supervisorLockFileName)
	lock, err := lockFile(path)
	if errors.Is(err, unix.EWOULDBLOCK) && !IsRunning(directory) { // The holder was another caller of IsRunning.
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return waitForLock(ctx, path)
	}
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errcode.Busy.Errorf(
			"another host daemon uses data directory %s: stop it or choose another directory", directory,
		)
	}
	return lock, err
}

// listenWithRetries calls Listen. After a crash it repeats that for up to StopTimeout while an address is in use: the
// kernel releases an exiting worker's files one at a time, so its sockets may outlast its lock.
func (s *supervisor) listenWithRetries(ctx context.Context) (map[string]net.Listener, error) {
	const retryInterval = 10 * time.Millisecond
	_, pidErr := ReadWorkerPID(s.DataDirectory)
	hasCrashed := pidErr == nil
	for deadline := time.Now().Add(s.StopTimeout); ; time.Sleep(retryInterval) {
		listeners, err := s.Listen()
		isInUse := errors.Is(err, errcode.AlreadyExists) || errors.Is(err, unix.EADDRINUSE)
		if !isInUse || !hasCrashed || ctx.Err() != nil || time.Now().After(deadline) {
			return listeners, err
		}
	}
}

// waitForCrashedWorker waits until no worker of an earlier supervisor is left.
func waitForCrashedWorker(ctx context.Context, dataDirectory string, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	lock, err := waitForLock(ctx, filepath.Join(dataDirectory, workerLockFileName))
	if err != nil {
		return err
	}
	return lock.Close()
}

// openListeners returns a function that closes what it opened, even with an error.
func (s *supervisor) openListeners(ctx context.Context) (closeAll func(), err error) {
	var listeners map[string]net.Listener
	closeAll = func() {
		for _, listener := range listeners {
			_ = listener.Close() // A listening socket has nothing to flush.
		}
		for _, file := range s.listeners {
			_ = file.Close()
		}
	}
	if s.Listen != nil {
		listeners, err = s.listenWithRetries(ctx)
		if err != nil {
			return closeAll, err
		}
	}
	s.parameters.ListenerNames = slices.Sorted(maps.Keys(listeners))
	for _, name := range s.parameters.ListenerNames {
		socket, ok := listeners[name].(interface{ File() (*os.File, error) })
		if !ok {
			return closeAll, fmt.Errorf("listener %q is a %T, expected a TCP or Unix listener", name, listeners[name])
		}
		file, err := socket.File()
		if err != nil {
			return closeAll, err
		}
		s.listeners = append(s.listeners, file)
	}
	return closeAll, nil
}
