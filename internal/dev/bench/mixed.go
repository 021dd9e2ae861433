package bench

import (
	"cmp"
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
)

// Mixed puts a site's loads on one timeline: long-lived real mounts that checkpoint, a fork storm, and an outage.
type Mixed struct {
	// MountCount and Rate, in checkpoints per second, are totals over all shards.
	MountCount int
	Rate       float64
	Duration   time.Duration
	KeepLast   uint64
	// Storm begins at StormOffset. The long-lived mounts read working sets of the same size as its jobs.
	Storm       Storm
	StormOffset time.Duration
	// StormRef, if set, is another snapshot of the same tree, of which the long-lived mounts have cached nothing.
	StormRef string
	Outage   Outage
}

func (s *Mixed) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	r.keepLast = s.KeepLast
	r.DeclarePrimarySeries("checkpoint")
	agents, err := r.startAgents(ctx, source, s.MountCount, s.Storm.WorkingSet)
	if err != nil {
		return err
	}
	stormSource := *source
	stormSource.ref = cmp.Or(s.StormRef, source.ref)
	storm, err := s.Storm.newPlan(r, &stormSource, "storm.")
	if err != nil {
		return err
	}
	jobs := storm.planJobs(s.StormOffset)
	turns := r.planTurns(agents, s.Rate, s.Duration, func(offset time.Duration) string {
		return s.Outage.getPrefix(offset) + "checkpoint"
	})
	// The counters start once every shard has created its mounts.
	counting, stopCounting := r.countFromOrigin(ctx, "")
	err = r.runStreams(ctx, counting, turns, jobs, s.Outage.planWatches(ctx, r, agents))
	if err == nil && r.Shard.Count > 1 {
		err = measure.SleepUntil(ctx, r.Origin.Add(s.Duration+shardSettleTime))
	}
	stopCounting()
	if err != nil {
		return err
	}
	return r.readBack(ctx, r.hosts, append(r.listRetained(agents), storm.log.checkpoints...)...)
}
