package gc

import (
	"context"
	"math"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	rateBurst = 500
	// initialRate frees a minute's garbage of 250 checkpoints a second within one rateDoublingPeriod.
	initialRate        = 12_000
	rateDoublingPeriod = 5 * time.Second
	// deletionShare of the rate may be deleted keys, which cost the store more than reads.
	deletionShare = 0.25
	// A scheduled cycle runs at overloadRate while clients' commands queue, so it yields but still ends.
	overloadRate         = 1000
	overloadPollInterval = 50 * time.Millisecond
)

type scheduledKey struct{}

// markScheduled returns the context of a scheduled cycle, for which no caller waits.
func markScheduled(ctx context.Context) context.Context {
	return context.WithValue(ctx, scheduledKey{}, true)
}

func isScheduled(ctx context.Context) bool { return ctx.Value(scheduledKey{}) != nil }

// pacer limits the operations of collection: store reads, deleted keys and deleted rows.
//
// A scheduled cycle that is still running has a backlog, whether that consists of rows, traces or deferred packs.
// So its rate starts at initialRate and doubles with each rateDoublingPeriod, up to maxRate. Other work runs at
// maxRate, since a caller waits for it. A pacer is safe for concurrent use.
type pacer struct {
	maxRate                                   float64
	operations, deletions, overloadOperations *rate.Limiter
	// isOverloaded is Config.IsOverloaded.
	isOverloaded func() bool
	// rampStart is nil unless a scheduled cycle is running.
	rampStart atomic.Pointer[time.Time]
}

func newPacer(maxRate int) *pacer {
	return &pacer{
		maxRate:    float64(maxRate),
		operations: rate.NewLimiter(rate.Limit(maxRate), rateBurst),
		deletions:  rate.NewLimiter(rate.Limit(maxRate)*deletionShare, deletionBatchSize),

		overloadOperations: rate.NewLimiter(overloadRate, rateBurst),
	}
}

func (p *pacer) startRamp() { p.rampStart.Store(new(time.Now())) }

func (p *pacer) endRamp() { p.rampStart.Store(nil) }

func (p *pacer) getRate() rate.Limit {
	start := p.rampStart.Load()
	if start == nil {
		return rate.Limit(p.maxRate)
	}
	return rate.Limit(min(math.Ldexp(initialRate, int(time.Since(*start)/rateDoublingPeriod)), p.maxRate))
}

// waitForOperations blocks until count more operations fit the rate.
func (p *pacer) waitForOperations(ctx context.Context, count int) error {
	if err := p.yieldToClients(ctx, count); err != nil {
		return err
	}
	return waitForTokens(ctx, p.operations, p.getRate(), count)
}

// yieldToClients blocks a scheduled cycle until the overload ends, or count more operations fit overloadRate.
// An overload also restarts the ramp, since the rate before it may have been its cause.
func (p *pacer) yieldToClients(ctx context.Context, count int) error {
	for isScheduled(ctx) && p.isOverloaded != nil && p.isOverloaded() {
		p.startRamp()
		if p.overloadOperations.AllowN(time.Now(), min(count, rateBurst)) {
			break
		}
		select {
		case <-time.After(overloadPollInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// waitForDeletions is waitForOperations for keys that are to be deleted.
func (p *pacer) waitForDeletions(ctx context.Context, keyCount int) error {
	if err := p.waitForOperations(ctx, keyCount); err != nil {
		return err
	}
	return waitForTokens(ctx, p.deletions, p.getRate()*deletionShare, keyCount)
}

// waitForTokens differs from Limiter.WaitN in that it accepts any count, and does not fail before the deadline of ctx.
func waitForTokens(ctx context.Context, limiter *rate.Limiter, limit rate.Limit, count int) error {
	limiter.SetLimit(limit)
	for ; count > 0; count -= limiter.Burst() {
		select {
		case <-time.After(limiter.ReserveN(time.Now(), min(count, limiter.Burst())).Delay()):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// The traces of a process together use about a third of its processors. The runtime polls the network only every 10 ms
// while all of those are busy, and each commit waits for the network three times.
const (
	// A unit of work is the visit of one child, and takes just under a microsecond. Reading a node takes nodeWork.
	nodeWork               = 64
	workPerProcessorSecond = 400_000
	// maxBurstWork is above the work of the largest node.
	maxBurstWork = 4096
)

var traceWork = rate.NewLimiter(workPerProcessorSecond, maxBurstWork)

// waitForTraceWork follows the read of a node with childCount children. It returns early if ctx ends.
func waitForTraceWork(ctx context.Context, childCount int) {
	traceWork.SetLimit(rate.Limit(workPerProcessorSecond * runtime.GOMAXPROCS(0)))
	_ = traceWork.WaitN(ctx, nodeWork+childCount) // The trace itself tests ctx.
}
