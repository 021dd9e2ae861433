package manager

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

func newDelayedProbe(latency, timeout time.Duration) func(context.Context) error {
	return func(ctx context.Context) error {
		tick.Sleep(ctx, min(latency, timeout))
		if latency > timeout {
			return errcode.Unavailable
		}
		return ctx.Err()
	}
}

func TestLeaderResignsOnlyIfItAloneHasLostTheStore(t *testing.T) {
	const fast, unresponsive, never = 100 * time.Millisecond, time.Hour, time.Minute
	for name, c := range map[string]struct {
		leaderLatency, followerLatency time.Duration
		isBackupLate, hasProgress      bool
		expectedDelay                  time.Duration
	}{
		"late backup": {
			leaderLatency: unresponsive, followerLatency: fast, isBackupLate: true,
			expectedDelay: 3100 * time.Millisecond,
		},
		"timely backup": {leaderLatency: unresponsive, followerLatency: fast, expectedDelay: 20100 * time.Millisecond},
		"busy leader": {
			leaderLatency: unresponsive, followerLatency: fast, isBackupLate: true, hasProgress: true,
			expectedDelay: never,
		},
		"slow store": {
			leaderLatency: 7 * time.Second, followerLatency: 2 * time.Second, isBackupLate: true, expectedDelay: never,
		},
		"outage": {
			leaderLatency: unresponsive, followerLatency: unresponsive, isBackupLate: true, expectedDelay: never,
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), never)
				defer cancel()
				var progressCount atomic.Uint64
				monitor := &accessMonitor{
					isSuspect:     func() bool { return true },
					isBackupLate:  func() bool { return c.isBackupLate },
					probeLeader:   newDelayedProbe(c.leaderLatency, leaderAccessTimeout),
					probeFollower: newDelayedProbe(c.followerLatency, followerAccessTimeout),
					getProgressCount: func() uint64 {
						if c.hasProgress {
							return progressCount.Add(1)
						}
						return 0
					},
					resign: func(string) { cancel() },
				}
				startTime := time.Now()
				monitor.run(ctx)
				require.Equal(t, c.expectedDelay, time.Since(startTime))
			})
		})
	}
}
