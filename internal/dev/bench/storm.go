package bench

import (
	"context"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// The starting states of a Storm.
const (
	// StateFresh starts the storm as soon as the import has returned.
	StateFresh = "fresh"
	// StateWiped empties every host's caches and the trunk's hot set, and starts the storm as the hosts return.
	StateWiped = "wiped"
	// StateKnown empties every host's caches after other jobs have run on earlier commits. The storm starts when the
	// hosts report that they are warm.
	StateKnown = "known"
	// StateJoining is StateFresh, except that every second host is down during the import and starts with the storm.
	StateJoining = "joining"
	// StateMoving runs jobs for a while before the storm. Commits land throughout, and each job forks the newest.
	StateMoving = "moving"
)

// Storm is the main job under open-loop arrivals: fork, read a working set, edit, checkpoint.
type Storm struct {
	// JobCount is the number of arrivals within Duration, over all shards.
	JobCount   int
	Duration   time.Duration
	WorkingSet WorkingSetConfig
	// RecordingDirectory, if set, holds the recordings that the jobs replay in place of generated working sets.
	RecordingDirectory string
	State              string
	Moving             MovingTrunk
	// StayMounted keeps each fork mounted until the end of the run.
	StayMounted bool
	// FaultyHostCount is the number of hosts, at the end of the list, that the run's faults kill or pause.
	// Their jobs go into series of their own.
	FaultyHostCount int
	// GitJobCount is the number of jobs for each git baseline, which needs the tree on this machine.
	GitJobCount int
	// SkipsNeededBytes saves the time of tracing all working sets in the store after the storm.
	SkipsNeededBytes bool
}

// ControlsHosts reports whether the storm needs Config.HostControl.
func (s *Storm) ControlsHosts() bool {
	return slices.Contains([]string{StateWiped, StateKnown, StateJoining}, s.State)
}

func (s *Storm) execute(ctx context.Context, r *run) error {
	if !s.ControlsHosts() && s.State != StateFresh && s.State != StateMoving {
		return errcode.InvalidArgument.Errorf(
			"--state is %q, and must be fresh, wiped, known, joining or moving", s.State)
	}
	source, err := r.loadSource(ctx, false)
	if err != nil {
		return err
	}
	r.chooseColdHosts(source)
	plan, err := s.newPlan(r, source, "")
	if err != nil {
		return err
	}
	streams, err := s.prepareState(ctx, plan)
	if err == nil {
		err = plan.measureStorm(ctx, streams...)
	}
	if err != nil || source.directory == "" {
		return err
	}
	return s.measureBaselines(ctx, r, source, plan.drawJob)
}

// prepareState imports the tree if it must, and returns the storm's streams. The slow part of planning, which is the
// expected content, is already done, so that the storm can follow the import at once.
func (s *Storm) prepareState(ctx context.Context, plan *stormPlan) ([]stream, error) {
	r := plan.run
	if s.State == StateJoining {
		var joining []*host
		for index, h := range plan.source.coldHosts {
			if (r.Shard.Index+index)%2 == 1 {
				joining = append(joining, h)
			}
		}
		if err := r.wipeHosts(ctx, joining); err != nil {
			return nil, err
		}
	}
	if err := r.importSource(ctx, plan.source); err != nil {
		return nil, err
	}
	switch s.State {
	case StateWiped:
		if err := plan.forgetTrunk(ctx); err != nil {
			return nil, err
		}
		return []stream{plan.planJobs(0)}, r.wipeHosts(ctx, r.hosts)
	case StateKnown:
		if err := plan.trainTrunk(ctx); err != nil {
			return nil, err
		}
		return []stream{plan.planJobs(0)}, r.wipeHosts(ctx, r.hosts)
	case StateMoving:
		return s.Moving.planStreams(ctx, plan)
	default:
		return []stream{plan.planJobs(0)}, nil
	}
}
