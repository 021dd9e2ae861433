package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// mountSkewExponent is the Zipf exponent of checkpoints over mounts: some agents are much busier than others.
const mountSkewExponent = 0.5

// agent is a long-lived mount that makes one turn at a time: it edits, then checkpoints.
type agent struct {
	mount *mount
	// isIdle makes a turn change nothing.
	isIdle bool
	// commitPercent is the share of turns whose edits end with a git commit.
	commitPercent int
	// lock has capacity 1, and guards the fields below it.
	lock     chan struct{}
	editor   *workload.Editor
	sequence uint64
	saved    []savedCheckpoint
	// isSaved is true if the last turn ended in the last element of saved.
	isSaved bool
}

// startAgent forks ref and reads the working set, as a job does before its first edit.
func (r *run) startAgent(ctx context.Context, h *host, ref string, workingSet workload.FileSet) (*agent, error) {
	m, err := r.readInFork(ctx, "setup.", h, ref, nil, workingSet)
	return &agent{mount: m, lock: make(chan struct{}, 1), editor: workload.NewEditor(workingSet)}, err
}

// startAgents starts this shard's part of count agents. Every shard has at least one, because it gets arrivals.
func (r *run) startAgents(
	ctx context.Context, source *source, count int, workingSet WorkingSetConfig,
) ([]*agent, error) {
	agents := make([]*agent, max(r.Shard.Divide(count), 1))
	selector := r.newSelector(source, workingSet)
	r.announcePhase("creating %d mounts", len(agents))
	r.AddSum("mount_count", float64(len(agents)))
	return agents, runBounded(ctx, len(agents), func(ctx context.Context, index int) (err error) {
		files := selector.DrawWorkingSet(index*max(r.Shard.Count, 1) + r.Shard.Index)
		agents[index], err = r.startAgent(ctx, source.coldHosts[index%len(source.coldHosts)], source.ref, files)
		return err
	})
}

// planTurns returns rate turns a second over all shards. chooseSeries names the series of the turn at an offset.
func (r *run) planTurns(
	agents []*agent, rate float64, duration time.Duration, chooseSeries func(offset time.Duration) string,
) stream {
	arrivals := measure.PlanArrivals(r.Seed, int(rate*duration.Seconds()), duration, r.Shard)
	r.announcePhase("running %d checkpoints in %v", len(arrivals), duration)
	popularity := measure.NewZipf(r.Seed, len(agents), mountSkewExponent)
	return stream{arrivals, func(ctx context.Context, arrival measure.Arrival, scheduled time.Time) {
		a := chooseIdleAgent(agents, popularity.DrawIndex(arrival.Random))
		a.runTurn(ctx, r, chooseSeries(arrival.Offset), arrival.Random, scheduled)
	}}
}

// chooseIdleAgent returns the first agent from index on that is not in a turn, or else agents[index].
// A real agent does not start a turn during its own checkpoint.
func chooseIdleAgent(agents []*agent, index int) *agent {
	for offset := range agents {
		if a := agents[(index+offset)%len(agents)]; len(a.lock) == 0 {
			return a
		}
	}
	return agents[index]
}

// runTurn records the time from scheduled to the acknowledgement, with any wait for the previous turn,
// less the edits' own time.
func (a *agent) runTurn(ctx context.Context, r *run, series string, seed uint64, scheduled time.Time) {
	select {
	case a.lock <- struct{}{}:
		defer func() { <-a.lock }()
	case <-ctx.Done():
		r.Record(series, scheduled, ctx.Err())
		return
	}
	var edited []workload.File
	var err error
	editStart := time.Now()
	if !a.isIdle {
		a.isSaved = false
		edited, err = a.editor.Edit(ctx, a.mount.path, seed, maxEditCount)
		if err == nil && int(seed%100) < a.commitPercent {
			err = runGit(ctx, a.mount.path, []string{"add", "--all"}, []string{"commit", "--allow-empty", "-m", "Edit"})
		}
		r.Record("edit", editStart, err)
	}
	editDuration := time.Since(editStart)
	if err == nil {
		err = a.save(ctx, r, edited)
	}
	r.RecordLatency(series, scheduled, time.Since(scheduled)-editDuration, err)
}

// save checkpoints, checks that the sequence has advanced exactly if there were changes,
// and keeps what must be read back.
func (a *agent) save(ctx context.Context, r *run, edited []workload.File) error {
	result, err := a.mount.createCheckpoint(ctx)
	if err != nil {
		return err
	}
	sequence := result.GetCheckpoint().GetSequence()
	if sequence < a.sequence || (sequence == a.sequence) != a.isIdle {
		return newWrongResultError(
			"checkpoint %s follows sequence %d, and had changes: %t",
			formatRef(result.GetCheckpoint()), a.sequence, !a.isIdle,
		)
	}
	if a.isIdle {
		return nil
	}
	a.sequence = sequence
	a.isSaved = true
	ref := formatRef(result.GetCheckpoint())
	a.saved = append(a.saved, savedCheckpoint{ref, a.mount.host, workload.FileSet{edited}})
	return r.appendToLedger(result.GetCheckpoint(), edited)
}

// listRetained returns the checkpoints to read back. An agent's last one must hold the edits of all its turns.
func (r *run) listRetained(agents []*agent) (retained []savedCheckpoint) {
	for _, a := range agents {
		if a.isSaved {
			a.saved[len(a.saved)-1].files = a.editor.ListEdited()
		}
		if r.keepLast == 0 {
			retained = append(retained, a.saved...)
		} else if a.isSaved {
			// Without isSaved, a turn with an unknown outcome may have displaced the last acknowledged checkpoint.
			retained = append(retained, a.saved[len(a.saved)-1])
		}
	}
	return retained
}
