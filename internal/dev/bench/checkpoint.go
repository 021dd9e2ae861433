package bench

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
)

// collectionWindowCount is the number of equal parts of a run with Collect; the collector runs in every second one.
const collectionWindowCount = 6

// Checkpoint measures small checkpoints under a steady open-loop load on real mounts.
// Probes at a fixed interval, on shard 0, measure the floor and the special cases under that same load.
type Checkpoint struct {
	// MountCount and Rate, in checkpoints per second, are totals over all shards.
	MountCount int
	Rate       float64
	Duration   time.Duration
	WorkingSet WorkingSetConfig
	ProbeRate  float64
	// LayerFileCount, if not 0, adds a probe of a mount whose layer holds that many saved files.
	LayerFileCount int
	// HistoryLength, if not 0, adds a probe of a mount that has made that many checkpoints.
	HistoryLength int
	// Collect runs the garbage collector without pause during half of the run. KeepLast gives it garbage.
	Collect  bool
	KeepLast uint64
	// SkipsLiveBytes leaves out the trace after a run with Collect, which makes a GET for every directory.
	SkipsLiveBytes bool
	// CommitPercent is the share of turns that also make a git commit. The tree must be an import from git.
	CommitPercent int
	Burst         Burst
}

func (s *Checkpoint) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	r.keepLast = s.KeepLast
	r.DeclarePrimarySeries("checkpoint")
	agents, err := r.startAgents(ctx, source, s.MountCount, s.WorkingSet)
	if err != nil {
		return err
	}
	for _, a := range agents {
		a.commitPercent = s.CommitPercent
	}
	var probes []operation
	var probedAgents []*agent
	if r.Shard.Index == 0 && s.ProbeRate > 0 {
		probes, probedAgents, err = s.prepareProbes(ctx, r, source)
		if err != nil {
			return err
		}
	}
	if err := s.runLoad(ctx, r, agents, probes); err != nil {
		return err
	}
	if s.Collect && !s.SkipsLiveBytes && r.Shard.Index == 0 {
		if err := r.measureStoreUsage(ctx); err != nil {
			return err
		}
	}
	return r.readBack(ctx, r.hosts, r.listRetained(slices.Concat(agents, probedAgents))...)
}

func (s *Checkpoint) runLoad(ctx context.Context, r *run, agents []*agent, probes []operation) error {
	window := s.Duration / collectionWindowCount
	burst := &burstProgress{Burst: s.Burst}
	streams := []stream{r.planTurns(agents, s.Rate, s.Duration, func(offset time.Duration) string {
		if s.Collect && offset/window%2 == 1 {
			return "collecting.checkpoint"
		}
		return burst.getPrefix(offset) + "checkpoint"
	}), burst.planTurns(r, agents)}
	for index, p := range probes {
		phase := float64(index) / float64(len(probes))
		streams = append(streams, stream{
			measure.PlanIntervals(r.Seed+uint64(index), s.ProbeRate, phase, s.Duration), p,
		})
	}
	if s.Collect {
		r.DeclarePrimarySeries("collecting.checkpoint")
		r.AddRatio("collecting.checkpoint.p99", "checkpoint.p99")
	}
	if s.Collect && r.Shard.Index == 0 {
		starts := measure.PlanIntervals(0, 0.5/window.Seconds(), 0.5, s.Duration)
		streams = append(streams, stream{starts, func(_ context.Context, _ measure.Arrival, scheduled time.Time) {
			for time.Since(scheduled) < window && r.collectGarbage(ctx, "collection") == nil {
				r.AddSum("collection_count", 1)
			}
		}})
	}
	defer r.startCounting(ctx, "")()
	return r.runStreams(ctx, streams...)
}

func (s *Checkpoint) prepareProbes(
	ctx context.Context, r *run, source *source,
) (probes []operation, agents []*agent, err error) {
	if r.Backend != nil {
		bare, err := r.newBareProbe(ctx, source.ref)
		if err != nil {
			return nil, nil, err
		}
		probes = append(probes, bare)
		r.AddRatio("checkpoint.p50", "bare.put_and_commit.p50")
		r.AddRatio("checkpoint.p99", "bare.put_and_commit.p99")
	}
	for index, special := range []struct {
		series    string
		isEnabled bool
		prepare   func(a *agent) error
	}{
		{"unchanged.checkpoint", true, func(a *agent) error {
			a.isIdle = true
			return nil
		}},
		{"large_layer.checkpoint", s.LayerFileCount > 0, func(a *agent) error { return s.fillLayer(ctx, r, a) }},
		{"long_history.checkpoint", s.HistoryLength > 0, func(a *agent) error { return s.extendHistory(ctx, r, a) }},
	} {
		if !special.isEnabled {
			continue
		}
		r.announcePhase("preparing the mount for %s", special.series)
		a, err := r.startAgent(
			ctx, source.coldHosts[0], source.ref,
			r.newSelector(source, s.WorkingSet).DrawWorkingSet(s.MountCount+index),
		)
		if err == nil {
			err = special.prepare(a)
		}
		if err != nil {
			return nil, nil, err
		}
		r.DeclarePrimarySeries(special.series)
		r.AddRatio(special.series+".p99", "checkpoint.p99")
		agents = append(agents, a)
		probes = append(probes, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
			a.runTurn(ctx, r, special.series, arrival.Random, scheduled)
		})
	}
	return probes, agents, nil
}

func (s *Checkpoint) fillLayer(ctx context.Context, r *run, a *agent) error {
	err := treegen.New(r.Seed+1, s.LayerFileCount).WriteDirectory(ctx, a.mount.path+"/"+r.generateName(), nil)
	if err != nil {
		return err
	}
	return r.RecordCall("large_layer.first_checkpoint", func() error { return a.save(ctx, r, nil) })
}

func (s *Checkpoint) extendHistory(ctx context.Context, r *run, a *agent) error {
	for turn := range s.HistoryLength {
		edited, err := a.editor.Edit(ctx, a.mount.path, r.Seed+uint64(turn), maxEditCount)
		if err == nil {
			err = a.save(ctx, r, edited)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
