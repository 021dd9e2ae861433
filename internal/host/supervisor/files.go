package supervisor

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// Files in the data directory.
const (
	supervisorLockFileName = "supervisor.lock"
	// workerLockFileName is locked by a worker until its last thread has exited.
	workerLockFileName = "worker.lock"
	// enforcementLockFileName is locked while Enforcer.SetAllReadOnly runs.
	enforcementLockFileName = "guard.lock"
	// WorkerPIDFileName holds the current worker's pid in decimal. It is stale after a crash of the supervisor.
	WorkerPIDFileName = "worker.pid"
)

// lockFile takes an exclusive lock that lasts until the file is closed, or fails with EWOULDBLOCK.
func lockFile(path string) (*os.File, error) {
	file, err := os.Open(path) // With O_CREAT it would wait for a frozen filesystem, even if the file exists.
	if errors.Is(err, os.ErrNotExist) {
		file, err = os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o600)
	}
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), file.Close())
	}
	return file, nil
}

func waitForLock(ctx context.Context, path string) (*os.File, error) {
	const pollInterval = 2 * time.Millisecond
	for {
		lock, err := lockFile(path)
		if !errors.Is(err, unix.EWOULDBLOCK) {
			return lock, err
		}
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
			return nil, fmt.Errorf("another process still holds %s; see lslocks for its pid: %w", path, ctx.Err())
		}
	}
}

// writeWorkerPID replaces the pid file atomically. It does not sync, because a pid means nothing after a power loss.
func writeWorkerPID(dataDirectory string, pid int) error {
	path := filepath.Join(dataDirectory, WorkerPIDFileName)
	if err := os.WriteFile(path+".new", fmt.Appendln(nil, pid), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadWorkerPID returns the pid of the latest worker that a supervisor started on dataDirectory.
func ReadWorkerPID(dataDirectory string) (int, error) {
	text, err := os.ReadFile(filepath.Join(dataDirectory, WorkerPIDFileName))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(text)))
}
