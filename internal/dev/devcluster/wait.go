package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	firstPollInterval = 2 * time.Millisecond
	maxPollInterval   = 50 * time.Millisecond
)

// waitUntil polls condition until it holds or fails, or ctx ends.
func waitUntil(ctx context.Context, condition func() (bool, error)) error {
	for interval := firstPollInterval; ; interval = min(2*interval, maxPollInterval) {
		if isDone, err := condition(); isDone || err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(interval):
		}
	}
}

// lockDirectory creates path if needed and waits for an exclusive lock on it, which lasts until the result is closed.
func lockDirectory(ctx context.Context, path string) (io.Closer, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	err = waitUntil(ctx, func() (bool, error) {
		err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			return false, nil
		}
		return true, err
	})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("lock %s: %w", path, err), directory.Close())
	}
	return directory, nil
}
