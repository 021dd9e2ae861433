package supervisor

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/fusedev"
)

// Keeper holds the FUSE connection in another process, so that mounts outlast a crash of the supervisor.
// Its methods are called with the data directory locked.
type Keeper interface {
	// Adopt returns the connection of a crashed supervisor whose workers have all been killed, or nil.
	Adopt(ctx context.Context, mountPoint string) *fusedev.Connection
	// Start precedes the first worker of connection, and replaces the earlier process.
	// stop is called after the last Enforcer.SetAllReadOnly, also with an error.
	Start(connection *fusedev.Connection, isAdopted bool) (stop func(), err error)
}

// errUnusableConnection makes Run start over with a new connection.
var errUnusableConnection = errors.New("cannot resume the FUSE connection of the crashed daemon")

// openConnection adopts or mounts the connection.
func (s *supervisor) openConnection(ctx context.Context) (err error) {
	if s.Keeper != nil && s.mayAdopt {
		s.connection = s.Keeper.Adopt(ctx, s.MountPoint)
	}
	s.isAdopted = s.connection != nil
	if !s.isAdopted {
		// This releases a crashed worker that is blocked in the old mount with the ports open.
		s.connection, err = fusedev.Mount(s.MountPoint)
	}
	return err
}

// releaseCrashedWorker returns once the crashed worker has exited, and the requests that it took are queued again.
func (s *supervisor) releaseCrashedWorker(ctx context.Context) error {
	if !s.isAdopted {
		return waitForCrashedWorker(ctx, s.DataDirectory, s.StopTimeout)
	}
	err := waitForCrashedWorker(ctx, s.DataDirectory, checkInterval)
	if err != nil {
		err = s.serveCrashedWorker(ctx)
	}
	if err == nil {
		err = s.resendIfSupported()
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errUnusableConnection, err)
	}
	return nil
}

// serveCrashedWorker runs a temporary worker until the crashed one has exited. A thread of the latter may wait for a
// FUSE request, and so keep the listeners open that an ordinary worker needs.
func (s *supervisor) serveCrashedWorker(ctx context.Context) error {
	s.parameters.IsTemporary = true
	p, err := s.startProcess(s.binary)
	s.parameters.IsTemporary = false
	s.parameters.Generation = 0
	if err != nil {
		return err
	}
	defer func() {
		p.sendSignal(syscall.SIGKILL)
		s.recoverRequests(ctx, p)
	}()
	deadline := time.Now().Add(s.StopTimeout)
	// The resend is repeated, because a dying thread can still take a request from the queue.
	for delay := checkInterval; ; delay *= 2 {
		if err := s.resendIfSupported(); err != nil {
			return err
		}
		err := waitForCrashedWorker(ctx, s.DataDirectory, min(delay, time.Until(deadline)))
		if err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *supervisor) resendIfSupported() error {
	if !s.connection.CanResend {
		return nil
	}
	return s.connection.Resend()
}

// IsRunning reports whether a supervisor uses dataDirectory. The check cannot make one fail that starts meanwhile.
func IsRunning(dataDirectory string) bool {
	file, err := os.Open(filepath.Join(dataDirectory, supervisorLockFileName))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	defer func() { _ = file.Close() }() // It is only read.
	return unix.Flock(int(file.Fd()), unix.LOCK_SH|unix.LOCK_NB) != nil
}
