package bench

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/treegen"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// maxCommitFileCount is the most files that one commit of a moving trunk rewrites.
const maxCommitFileCount = 5

// MovingTrunk holds the parameters of StateMoving, and of the jobs that precede StateKnown.
type MovingTrunk struct {
	CommitInterval time.Duration
	// WarmUp is how long jobs arrive, at the storm's rate, before the storm. Their series begin with "warm_up.".
	WarmUp time.Duration
	// WarmUpRecordingDirectory holds the recordings of those jobs, so that no profile is trained on the measured ones.
	WarmUpRecordingDirectory string
}

// trunkHistory is the commits of a moving trunk. Every shard computes the same one from the seed.
// Commit N is the trunk's checkpoint N, and rewrites files that one of the storm's jobs reads.
type trunkHistory struct {
	commits [][]treegen.Change
	// changedFiles[N] holds each file that commits 1 to N have rewritten, by path.
	changedFiles []map[string]workload.File
}

func newTrunkHistory(plan *stormPlan, commitCount int) *trunkHistory {
	history := &trunkHistory{changedFiles: []map[string]workload.File{{}}}
	random := rand.New(rand.NewPCG(plan.run.Seed, uint64(commitCount)))
	for range commitCount {
		files := slices.Concat(plan.drawJob(random.IntN(plan.JobCount)).WorkingSet...)
		changed := maps.Clone(history.changedFiles[len(history.commits)])
		var commit []treegen.Change
		for range 1 + random.IntN(maxCommitFileCount) {
			change := treegen.GenerateFile(random.Uint64(), files[random.IntN(len(files))].Path)
			changed[change.Path] = workload.DescribeChange(change)
			commit = append(commit, change)
		}
		history.commits = append(history.commits, commit)
		history.changedFiles = append(history.changedFiles, changed)
	}
	return history
}

// updateJob returns what job expects in a fork of ref, which is NAME@SEQUENCE.
func (h *trunkHistory) updateJob(job workload.Job, ref string) (workload.Job, error) {
	_, text, _ := strings.Cut(ref, "@")
	sequence, err := strconv.ParseUint(text, 10, 31)
	if err != nil || int(sequence) >= len(h.changedFiles) {
		return job, newWrongResultError("the fork is of %q, and the trunk has %d commits", ref, len(h.commits))
	}
	return job.ReplaceFiles(h.changedFiles[sequence]), nil
}

// planStreams makes the jobs of plan fork a new trunk, which the first host of the first shard writes.
func (m MovingTrunk) planStreams(ctx context.Context, plan *stormPlan) ([]stream, error) {
	streams, _, err := m.planWarmUp(ctx, plan, m.WarmUp+plan.Duration)
	return append(streams, plan.planJobs(m.WarmUp)), err
}

// planWarmUp creates that trunk, and returns the streams of the warm-up's jobs and of the commits within commitSpan.
// writer is nil except in the first shard.
func (m MovingTrunk) planWarmUp(
	ctx context.Context, plan *stormPlan, commitSpan time.Duration,
) (streams []stream, writer *mount, err error) {
	r := plan.run
	if (plan.RecordingDirectory == "") != (m.WarmUpRecordingDirectory == "") {
		return nil, nil, errcode.InvalidArgument.Errorf(
			"--state %s needs both --recordings and --warm-up-recordings, or neither", plan.State,
		)
	}
	drawWarmUpJob, err := r.newJobSource(plan.source, plan.WorkingSet, m.WarmUpRecordingDirectory)
	if err != nil {
		return nil, nil, err
	}
	commitTimes := measure.PlanIntervals(r.Seed, 1/m.CommitInterval.Seconds(), 0, commitSpan)
	plan.trunk = newTrunkHistory(plan, len(commitTimes))
	baseRef := plan.source.ref
	plan.source.ref = fmt.Sprintf("bench-trunk-%d", r.Seed)

	warmUp := *plan
	warmUp.prefix = "warm_up."
	warmUpJobCount := int(float64(plan.JobCount) * m.WarmUp.Seconds() / plan.Duration.Seconds())
	// The indexes continue after the storm's, so that the working sets differ.
	warmUp.setSchedule(func(index int) workload.Job { return drawWarmUpJob(plan.JobCount + index) },
		measure.PlanArrivals(r.Seed+1, warmUpJobCount, m.WarmUp, r.Shard))
	streams = []stream{warmUp.planJobs(0)}
	if r.Shard.Index > 0 {
		return streams, nil, nil
	}
	writer, err = r.forkAs(ctx, r.hosts[0], baseRef, plan.source.ref, nil)
	return append(streams, plan.trunk.planCommits(r, writer, commitTimes)), writer, err
}

// planCommits returns the stream that saves the commits in order. After a failed one the trunk stays where it is.
func (h *trunkHistory) planCommits(r *run, writer *mount, commitTimes []measure.Arrival) stream {
	type progress struct {
		commitCount int
		err         error
	}
	turn := make(chan progress, 1)
	turn <- progress{}
	return stream{commitTimes, func(ctx context.Context, _ measure.Arrival, scheduled time.Time) {
		state := <-turn
		if state.err == nil {
			state.err = applyChanges(h.commits[state.commitCount], writer.path)
		}
		if state.err == nil {
			_, state.err = writer.createCheckpoint(ctx)
		}
		r.Record("commit", scheduled, state.err)
		state.commitCount++
		turn <- state
	}}
}
