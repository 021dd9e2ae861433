package bench

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// recoveryDelay is the time after an overload within which latency must return to normal.
const recoveryDelay = 2 * time.Second

// Burst is a number of further checkpoints that overload the store during a steady load.
type Burst struct {
	// Count is the total over all shards. Zero means no burst.
	Count            int
	Offset, Duration time.Duration
}

// burstProgress tracks this shard's part of a Burst. It is safe for concurrent use.
type burstProgress struct {
	Burst
	remainingCount atomic.Int64
	lastEndedAt    atomic.Pointer[time.Time]
}

func (b *burstProgress) planTurns(r *run, agents []*agent) stream {
	if b.Count == 0 {
		return stream{}
	}
	r.DeclarePrimarySeries("burst.checkpoint", "recovered.checkpoint")
	r.AddRatio("recovered.checkpoint.p99", "checkpoint.p99")
	arrivals := measure.PlanArrivals(r.Seed+1, b.Count, b.Duration, r.Shard)
	for index := range arrivals {
		arrivals[index].Offset += b.Offset
	}
	b.remainingCount.Store(int64(len(arrivals)))
	return stream{arrivals, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		a := chooseIdleAgent(agents, arrival.Index%len(agents))
		a.runTurn(ctx, r, "burst.checkpoint", arrival.Random, scheduled)
		b.lastEndedAt.Store(new(time.Now()))
		b.remainingCount.Add(-1)
	}}
}

// getPrefix returns the prefix of the series of a steady turn that arrives now, at offset.
func (b *burstProgress) getPrefix(offset time.Duration) string {
	if b.Count == 0 || offset < b.Offset {
		return ""
	}
	if b.remainingCount.Load() > 0 {
		return "overload."
	}
	endedAt := b.lastEndedAt.Load()
	switch {
	case endedAt == nil, time.Since(*endedAt) < recoveryDelay:
		return "overload."
	case time.Since(*endedAt) < 2*recoveryDelay:
		return "recovered."
	default:
		return "later."
	}
}
