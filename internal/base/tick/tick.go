// Package tick aligns the timers of periodic tasks, so that one wake-up of the process serves all that are due.
// Each separate wake-up of an idle Go process takes about six context switches.
// Sleep is the wait that a context can end.
package tick

import (
	"context"
	"time"
)

// After is time.After for the next multiple of period, which is positive. It never waits for longer than period.
// Periods share the most wake-ups if each divides the longer ones.
func After(period time.Duration) <-chan time.Time { return time.After(GetDelay(period)) }

// GetDelay returns the time until the next multiple of period on the wall clock. A step of that clock only moves the
// multiples, because timers use the monotonic clock.
func GetDelay(period time.Duration) time.Duration {
	return period - time.Duration(uint64(time.Now().UnixNano())%uint64(period))
}

// Sleep reports whether duration passed before ctx ended. It starts no timer for a duration that is not positive.
func Sleep(ctx context.Context, duration time.Duration) bool {
	if duration <= 0 {
		return ctx.Err() == nil
	}
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}
