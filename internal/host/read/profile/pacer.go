package profile

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const (
	// A job counts as running cold for jobMissMemory after a miss.
	jobMissMemory = 20 * time.Millisecond
	// The interval between two checks of a busy machine grows by half between these bounds.
	minPollInterval = 8 * time.Millisecond
	maxPollInterval = 64 * time.Millisecond
	// A busy host gets warm too. The fetches of a step wait for at most maxWait. A batch waits for at most
	// busyWaitFactor times as long as the one before it took, so the share is the same on a slow machine.
	busyWaitFactor = 40
	maxWait        = time.Second
	// After a batch, the pacer pauses for contentionFactor times as long as that has waited inside its CPU set, and for
	// at most maxPause. Shorter pauses add up until they reach minPause.
	contentionFactor = 4
	minPause         = 2 * time.Millisecond
	maxPause         = 40 * time.Millisecond
)

// pacer gives the background loads one processor while that is idle, and a few percent of one otherwise.
//
// A low scheduling priority cannot do that. The requests of a load are served by the threads that serve jobs, and a
// starved thread inside the filesystem holds locks for which jobs wait. So the pacer waits between batches, while no
// lock is held. The machine's count of runnable threads shows other processes before a batch, and the batch's own wait
// for a processor shows the narrower limit of a CPU set.
type pacer struct {
	// isBusy reports whether a load for a job runs, or the machine has no idle processor.
	isBusy func() bool
	// turn has capacity 1, and its holder owns pause and lastBatchTime.
	turn                 chan struct{}
	pause, lastBatchTime time.Duration
	// lastMissAt is the time of the latest miss of any job, in Unix nanoseconds.
	lastMissAt atomic.Int64
}

// waitUntilIdle returns once no job has misses and a processor is idle, or after timeout, or if isUrgent.
func (p *pacer) waitUntilIdle(ctx context.Context, timeout time.Duration, isUrgent func() bool) {
	interval := minPollInterval
	for deadline := time.Now().Add(timeout); ctx.Err() == nil && time.Now().Before(deadline); {
		isBusy := time.Since(time.Unix(0, p.lastMissAt.Load())) < jobMissMemory || p.isBusy()
		if !isBusy || isUrgent() {
			return
		}
		tick.Sleep(ctx, min(interval, time.Until(deadline)))
		interval = min(interval+interval/2, maxPollInterval)
	}
}

// runBatch calls load, unless ctx ends first.
func (p *pacer) runBatch(ctx context.Context, isUrgent func() bool, load func()) {
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return
	}
	if p.pause >= minPause && !isUrgent() {
		tick.Sleep(ctx, min(p.pause, maxPause))
		p.pause = 0
	}
	p.waitUntilIdle(ctx, min(busyWaitFactor*p.lastBatchTime, maxWait), isUrgent)
	start := time.Now()
	defer func() { p.lastBatchTime = time.Since(start) }()
	if !processors.HasNarrowCPUSet() {
		load()
		return
	}
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	delayBefore := processors.ReadRunDelay()
	load()
	p.pause += contentionFactor * (processors.ReadRunDelay() - delayBefore)
}
