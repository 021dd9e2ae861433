package supervisor

import (
	"context"
	"errors"
	"path/filepath"
	"time"
)

// minUnattendedDuration is how long no worker may have confirmed the deadline before the Enforcer is asked.
// It covers an ordinary replacement.
const minUnattendedDuration = 4 * checkInterval

// Enforcer keeps a deadline unless a ready worker's heartbeats confirm that the worker keeps it. It runs in the
// supervisor's process, because a worker that panics, hangs or is killed runs none of its own code reliably.
type Enforcer interface {
	// Prepare runs in the background whenever a worker has become ready, and does what SetAllReadOnly has no time for.
	Prepare(ctx context.Context) error
	// ClaimDeadline reports whether SetAllReadOnly must run now, given the time since the last confirmation.
	// It returns true at most once for each deadline.
	ClaimDeadline(unattended time.Duration) bool
	// SetAllReadOnly runs after ClaimDeadline, and when the supervisor stops. Every earlier worker has been killed by
	// then, and a later one waits for SetAllReadOnly in WaitForPreviousWorkers.
	SetAllReadOnly(ctx context.Context) error
}

var errEnforcementDue = errors.New("the grace deadline is near, and no worker confirms that it keeps it")

// checkEnforcer accounts for one checkInterval with no confirmation, and reports whether startEnforcement must follow.
func (s *supervisor) checkEnforcer() bool {
	s.unattended += checkInterval
	return s.unattended >= minUnattendedDuration && s.Enforcer != nil && s.Enforcer.ClaimDeadline(s.unattended)
}

func (s *supervisor) startEnforcerPreparation(ctx context.Context) {
	if s.Enforcer == nil {
		return
	}
	s.background.Go(func() {
		if err := s.Enforcer.Prepare(ctx); err != nil && ctx.Err() == nil {
			s.Logger.Warn("cannot prepare the read-only switch of the mounts, so it may be late", "error", err)
		}
	})
}

// startEnforcement does not wait for the switch: a killed worker's thread may hold a lock that it needs, until the next
// worker replies to that thread's FUSE request.
func (s *supervisor) startEnforcement(ctx context.Context) {
	// A worker that was killed in WaitForPreviousWorkers has the lock until it exits.
	lockCtx, cancel := context.WithTimeout(context.WithoutCancel(ctx), minUnattendedDuration)
	defer cancel()
	lock, err := waitForLock(lockCtx, filepath.Join(s.DataDirectory, enforcementLockFileName))
	s.background.Go(func() {
		if err == nil {
			err = errors.Join(s.Enforcer.SetAllReadOnly(context.WithoutCancel(ctx)), lock.Close())
		}
		if err != nil {
			s.Logger.Error("mounts may stay writable past the grace window", "error", err)
		}
	})
}

// waitBeforeRestart reports whether ctx is still live after delay.
func (s *supervisor) waitBeforeRestart(ctx context.Context, delay time.Duration) bool {
	ticker := time.NewTicker(checkInterval)
	defer ticker.Stop()
	for elapsed := time.After(delay); ; {
		select {
		case <-ticker.C:
			if s.checkEnforcer() {
				s.startEnforcement(ctx)
			}
		case <-elapsed:
			return true
		case <-ctx.Done():
			return false
		}
	}
}
