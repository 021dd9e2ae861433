package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/bench/workload"
)

// agent is a long-lived mount that makes one turn at a time: it edits, then checkpoints.
type agent struct {
	mount *mount
	// isIdle makes a turn change nothing.
	isIdle bool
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

// runTurn records the time from scheduled to the acknowledgement, with any wait for the previous turn, less the edits' own time.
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
		r.Record("edit", editStart, err)
	}
	editDuration := time.Since(editStart)
	if err == nil {
		err = a.save(ctx, edited)
	}
	r.RecordLatency(series, scheduled, time.Since(scheduled)-editDuration, err)
}

// save checkpoints, checks that the sequence has advanced exactly if there were changes, and keeps what must be read back.
func (a *agent) save(ctx context.Context, edited []workload.File) error {
	result, err := a.mount.createCheckpoint(ctx)
	if err != nil {
		return err
	}
	sequence := result.GetCheckpoint().GetSequence()
	if sequence < a.sequence || (sequence == a.sequence) != a.isIdle {
		return newWrongAnswer("checkpoint %s follows sequence %d, and had changes: %t", formatRef(result.GetCheckpoint()), a.sequence, !a.isIdle)
	}
	if !a.isIdle {
		a.sequence, a.isSaved = sequence, true
		a.saved = append(a.saved, savedCheckpoint{formatRef(result.GetCheckpoint()), a.mount.host, workload.FileSet{edited}})
	}
	return nil
}

// listRetained returns the checkpoints to read back. The last one must hold the edits of all turns.
func (a *agent) listRetained(keepLast uint64) []savedCheckpoint {
	if a.isSaved {
		a.saved[len(a.saved)-1].files = a.editor.ListEdited()
	}
	switch {
	case keepLast == 0:
		return a.saved
	case a.isSaved:
		return a.saved[len(a.saved)-1:]
	default: // A turn with an unknown outcome may have displaced the last acknowledged checkpoint.
		return nil
	}
}
