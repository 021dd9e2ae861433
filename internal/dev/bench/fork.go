package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Fork measures fork and mount on an otherwise idle cluster.
type Fork struct {
	Count int
	// Rate is in arrivals per second.
	Rate float64
}

func (s *Fork) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	oneFile := r.newSelector(source, WorkingSetConfig{FileCount: 1}).DrawWorkingSet(0)
	duration := time.Duration(float64(s.Count) / s.Rate * float64(time.Second))
	arrivals := measure.PlanArrivals(r.Seed, s.Count, duration, r.Shard)
	r.DeclarePrimarySeries("fork", "first_read", "unmount")
	r.announcePhase("forking %d times", len(arrivals))
	return r.runArrivals(ctx, arrivals, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		m, err := r.fork(ctx, source.coldHosts[arrival.Random%uint64(len(source.coldHosts))], source.ref, nil)
		r.Record("fork", scheduled, err)
		if err != nil {
			return
		}
		r.Record("first_read", scheduled, oneFile.ReadSerially(ctx, m.path))
		start := time.Now()
		r.Record("unmount", start, r.unmount(ctx, m))
	})
}
