package bench

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Outage is a period, longer than the grace window, in which something outside the run stops the control service.
type Outage struct {
	// A zero Duration means no outage.
	Offset, Duration time.Duration
	// BacklogCount mounts, over all shards, make a turn as soon as they are writable again.
	BacklogCount int
}

// getPrefix returns the prefix of the series of an operation at offset.
func (o *Outage) getPrefix(offset time.Duration) string {
	switch {
	case o.Duration == 0 || offset < o.Offset:
		return ""
	case offset < o.Offset+o.Duration:
		return "outage."
	default:
		return "recovery."
	}
}

// planWatches follows each agent's mount through the outage. "read_only" is timed from the start of the outage, and
// "writable_again" and "backlog" from its end.
func (o *Outage) planWatches(ctx context.Context, r *run, agents []*agent) stream {
	if o.Duration == 0 {
		return stream{}
	}
	r.DeclarePrimarySeries("outage.checkpoint", "recovery.checkpoint")
	arrivals := make([]measure.Arrival, len(agents))
	for index := range arrivals {
		arrivals[index] = measure.Arrival{Index: index, Offset: o.Offset}
	}
	// An arrival's own context would end during an outage that is longer than the timeout.
	return stream{arrivals, func(_ context.Context, arrival measure.Arrival, start time.Time) {
		a := agents[arrival.Index]
		end := start.Add(o.Duration)
		outageCtx, cancelOutage := context.WithDeadline(ctx, end)
		defer cancelOutage()
		r.Record("read_only", start, waitForWritability(outageCtx, a.mount.path, false))
		<-outageCtx.Done()
		recoveryCtx, cancelRecovery := r.withTimeout(ctx, end)
		defer cancelRecovery()
		r.Record("writable_again", end, waitForWritability(recoveryCtx, a.mount.path, true))
		if arrival.Index < r.Shard.Divide(o.BacklogCount) {
			a.runTurn(recoveryCtx, r, "backlog", r.Seed+uint64(arrival.Index), end)
		}
	}}
}

// waitForWritability polls the kernel, not the daemon, until the mount at path is writable or not, as isExpected says.
func waitForWritability(ctx context.Context, path string, isExpected bool) error {
	for (unix.Access(path, unix.W_OK) == nil) != isExpected {
		if err := measure.SleepUntil(ctx, time.Now().Add(pollInterval)); err != nil {
			return fmt.Errorf("wait for a mount to have writable=%t: %w", isExpected, err)
		}
	}
	return nil
}
