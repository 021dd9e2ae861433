package bench

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// maxExpectedLateness is the delay of an arrival beyond which the generator, not the cluster, may set the percentiles.
const maxExpectedLateness = 100 * time.Millisecond

// operation handles one arrival. Its context ends at the run's timeout after scheduled.
type operation func(ctx context.Context, arrival measure.Arrival, scheduled time.Time)

// stream is a schedule and what happens at each of its arrivals.
type stream struct {
	arrivals []measure.Arrival
	handle   operation
}

// runStreams starts the timeline, runs the streams and the faults on it, and waits for all of them.
func (r *run) runStreams(ctx context.Context, streams ...stream) error {
	origin, err := r.findStartTime(ctx)
	if err != nil {
		return err
	}
	return r.runStreamsFrom(ctx, origin, streams...)
}

func (r *run) runStreamsFrom(ctx context.Context, origin time.Time, streams ...stream) error {
	r.SetOrigin(origin)
	r.timelineOrigin.Store(&origin)
	var group errgroup.Group
	group.Go(func() error { return r.injectFaults(ctx, origin) })
	for _, s := range streams {
		group.Go(func() error {
			return measure.RunArrivals(ctx, origin, s.arrivals, func(arrival measure.Arrival, scheduled time.Time) {
				r.recordLateness(time.Since(scheduled))
				ctx, cancel := r.withTimeout(ctx, scheduled)
				defer cancel()
				s.handle(ctx, arrival, scheduled)
			})
		})
	}
	return group.Wait()
}

func (r *run) recordLateness(lateness time.Duration) {
	r.AddMaximum("max_arrival_lateness_ms", lateness.Seconds()*1000)
	if lateness > maxExpectedLateness {
		r.AddNote(
			"the load generator fell behind its schedule, and the latencies include that: " +
				"give it more CPU, or use --shard",
		)
	}
}

// runArrivals is runStreams with one stream.
func (r *run) runArrivals(ctx context.Context, arrivals []measure.Arrival, handle operation) error {
	return r.runStreams(ctx, stream{arrivals, handle})
}
