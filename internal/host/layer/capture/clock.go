package capture

import (
	"time"

	"golang.org/x/sys/unix"
)

// Clock describes the ctimes of a volume. Before Linux 6.13 they come from a clock that ticks every few
// milliseconds, so a write in the tick of the previous one leaves the signature unchanged.
type Clock struct {
	// Resolution is 0 if every change after a stat gets a new ctime. Otherwise a ctime is a time between the kernel's
	// coarse and precise clocks, truncated to a multiple of Resolution. Since Linux 6.13 it can be ahead of the coarse
	// clock, because a fine-grained timestamp on any filesystem is a floor for every later one.
	Resolution time.Duration
}

// getTick returns the lowest ctime that a change can get now, or 0 if ctimes are fine-grained.
func (c Clock) getTick() int64 {
	if c.Resolution == 0 {
		return 0
	}
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_REALTIME_COARSE, &now) // Every supported kernel has this clock.
	return now.Nano() - now.Nano()%int64(c.Resolution)
}

// canRepeat reports whether a later change can get changeTime again. It was read after getTick returned tick.
func (c Clock) canRepeat(changeTime, tick int64) bool {
	return c.Resolution != 0 && changeTime >= tick && changeTime <= time.Now().UnixNano()
}

// waitForTick returns once the result of getTick has changed.
func (c Clock) waitForTick() {
	for tick := c.getTick(); c.Resolution != 0 && c.getTick() == tick; {
		time.Sleep(500 * time.Microsecond)
	}
}
