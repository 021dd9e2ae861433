package lease

import (
	"time"

	"golang.org/x/sys/unix"
)

// Instant is the time since boot, suspension included. Setting the wall clock does not move it,
// and all processes of one boot agree on it.
type Instant time.Duration

// Now returns the current Instant.
func Now() Instant {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // It fails only on an unknown clock.
	return Instant(now.Nano())
}

// GetRemaining returns the time until i, or 0 if it has passed.
func (i Instant) GetRemaining() time.Duration { return max(time.Duration(i-Now()), 0) }
