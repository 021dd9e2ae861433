package manager

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// The leader tests its access to the store every accessCheckInterval while a pack is staged for longer than that.
	accessCheckInterval = 5 * time.Second
	// A follower must pass that test in half of the leader's time, so a store that is slow for all moves no leader.
	leaderAccessTimeout   = 10 * time.Second
	followerAccessTimeout = leaderAccessTimeout / 2

	// A restore may lose only ten seconds. So while the backup is late, the interval is urgentCheckInterval, and the
	// leader's timeout is urgentAccessTimeout, or followerTimeFactor times what the follower took if that is more.
	urgentCheckInterval = time.Second
	urgentAccessTimeout = 1500 * time.Millisecond
	followerTimeFactor  = 4

	accessPollInterval = 100 * time.Millisecond
)

var errProbeLate = errcode.Unavailable.Errorf("a probe of the store has not ended in time")

// accessMonitor makes a leader resign that alone cannot use the store. Each function is safe for concurrent use.
type accessMonitor struct {
	isSuspect, isBackupLate func() bool
	// Both probes have a timeout of their own.
	probeLeader, probeFollower func(context.Context) error
	// getProgressCount grows while the leader's other requests succeed.
	getProgressCount func() uint64
	resign           func(reason string)
}

// run returns once ctx has ended, which must be at the end of the leader's term.
func (a *accessMonitor) run(ctx context.Context) {
	for checkedAt := (time.Time{}); ctx.Err() == nil; tick.Sleep(ctx, accessPollInterval) {
		elapsed := time.Since(checkedAt)
		if (elapsed >= urgentCheckInterval && a.isBackupLate()) || (elapsed >= accessCheckInterval && a.isSuspect()) {
			a.resignIfCutOff(ctx)
			checkedAt = time.Now()
		}
	}
}

// resignIfCutOff resigns if the leader cannot use the store both before and after a follower can.
func (a *accessMonitor) resignIfCutOff(ctx context.Context) {
	// A late probe continues, so that it deletes its object.
	var probes sync.WaitGroup
	defer probes.Wait()
	progressCount := a.getProgressCount()
	if a.waitForProbe(ctx, &probes, urgentAccessTimeout) == nil {
		return
	}
	startedAt := time.Now()
	if a.probeFollower(ctx) != nil {
		return
	}
	timeout := max(urgentAccessTimeout, followerTimeFactor*time.Since(startedAt))
	startedAt = time.Now()
	err := a.waitForProbe(ctx, &probes, timeout)
	// In an overload the leader's link is busier than a follower's, and its successor's would be too.
	isOnlyBusy := time.Since(startedAt) >= urgentAccessTimeout && a.getProgressCount() != progressCount
	if err != nil && !isOnlyBusy && ctx.Err() == nil {
		a.resign("another server can use the store, and this one cannot: " + err.Error())
	}
}

// waitForProbe starts a probe of the leader in probes, and returns its result.
// It returns errProbeLate instead once urgentTimeout has passed while the backup is late.
func (a *accessMonitor) waitForProbe(ctx context.Context, probes *sync.WaitGroup, urgentTimeout time.Duration) error {
	result := make(chan error, 1)
	probes.Go(func() { result <- a.probeLeader(ctx) })
	for delay := urgentTimeout; ; delay = accessPollInterval {
		select {
		case err := <-result:
			return err
		case <-time.After(delay):
			if a.isBackupLate() {
				return errProbeLate
			}
		}
	}
}
