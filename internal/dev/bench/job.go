package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// maxEditCount is the most files that one turn of a job changes.
const maxEditCount = 10

// WorkingSetConfig sets what each job reads.
type WorkingSetConfig struct {
	FileCount int
	// ZipfExponent is the skew of package popularity.
	ZipfExponent float64
}

func (r *run) newSelector(s *source, config WorkingSetConfig) *workload.Selector {
	return s.corpus.NewSelector(r.Seed, config.FileCount, config.ZipfExponent)
}

// job is one execution of the main job. Its series are "fork", "ready" and "checkpoint", after each of its prefixes.
type job struct {
	prefixes []string
	editSeed uint64
	// recordsThreadTimes adds the series "read_running" and "read_runnable", after the first prefix.
	recordsThreadTimes bool
	// fork returns a private directory with the tree, and what the job expects in it.
	fork func(ctx context.Context) (directory string, expected workload.Job, err error)
	// checkpoint saves that directory. A job without it only reads.
	checkpoint func(ctx context.Context, edited []workload.File) error
}

func (r *run) recordStep(j job, name string, start time.Time, err error) {
	latency := time.Since(start)
	for _, prefix := range j.prefixes {
		r.RecordLatency(prefix+name, start, latency, err)
	}
}

// runJob records the steps of j and returns the first error. A failed step fails the later ones too.
// Fork and ready are timed from scheduled, and the checkpoint from the end of the edits.
func (r *run) runJob(ctx context.Context, j job, scheduled time.Time) error {
	directory, expected, err := j.fork(ctx)
	r.recordStep(j, "fork", scheduled, err)
	var times workload.ThreadTimes
	if err == nil {
		times, err = expected.Trace.MeasureReplay(ctx, directory)
	}
	r.recordStep(j, "ready", scheduled, err)
	if err == nil && j.recordsThreadTimes {
		r.RecordLatency(j.prefixes[0]+"read_running", scheduled, times.Running, nil)
		r.RecordLatency(j.prefixes[0]+"read_runnable", scheduled, times.Runnable, nil)
	}
	if j.checkpoint == nil {
		return err
	}
	var edited []workload.File
	if err == nil {
		edited, err = workload.NewEditor(expected.WorkingSet).Edit(ctx, directory, j.editSeed, maxEditCount)
	}
	start := time.Now()
	if err == nil {
		err = j.checkpoint(ctx, edited)
	}
	r.recordStep(j, "checkpoint", start, err)
	return err
}

// readInFork is a job that only forks and reads, now. It returns the mount unless the job failed.
func (r *run) readInFork(
	ctx context.Context, prefix string, h *host, ref string, owner *tinev1.Owner, files workload.FileSet,
) (m *mount, err error) {
	expected := workload.NewReadingJob(files)
	start := time.Now()
	ctx, cancel := r.withTimeout(ctx, start)
	defer cancel()
	fork := func(ctx context.Context) (string, workload.Job, error) {
		m, err = r.fork(ctx, h, ref, owner)
		return m.path, expected, err
	}
	err = r.runJob(ctx, job{prefixes: []string{prefix}, fork: fork}, start)
	return m, err
}
