package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/bench/workload"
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

// job is one execution of the main job. Its series are "fork", "ready" and "checkpoint", after a prefix.
type job struct {
	prefix     string
	workingSet workload.FileSet
	editSeed   uint64
	// fork returns a private directory with the tree, and checkpoint saves that. A job without checkpoint only reads.
	fork       func(ctx context.Context) (directory string, err error)
	checkpoint func(ctx context.Context, edited []workload.File) error
}

// runJob records the steps of j and returns the first error. A failed step fails the later ones too.
// Fork and ready are timed from scheduled, and the checkpoint from the end of the edits.
func (r *run) runJob(ctx context.Context, j job, scheduled time.Time) error {
	directory, err := j.fork(ctx)
	r.Record(j.prefix+"fork", scheduled, err)
	if err == nil {
		err = j.workingSet.ReadSerially(ctx, directory)
	}
	r.Record(j.prefix+"ready", scheduled, err)
	if j.checkpoint == nil {
		return err
	}
	var edited []workload.File
	if err == nil {
		edited, err = workload.NewEditor(j.workingSet).Edit(ctx, directory, j.editSeed, maxEditCount)
	}
	start := time.Now()
	if err == nil {
		err = j.checkpoint(ctx, edited)
	}
	r.Record(j.prefix+"checkpoint", start, err)
	return err
}

// readInFork is a job that only forks and reads, now. It returns the mount unless the job failed.
func (r *run) readInFork(ctx context.Context, prefix string, h *host, ref string, owner *tinev1.Owner, files workload.FileSet) (m *mount, err error) {
	start := time.Now()
	ctx, cancel := r.withTimeout(ctx, start)
	defer cancel()
	err = r.runJob(ctx, job{prefix: prefix, workingSet: files, fork: func(ctx context.Context) (string, error) {
		if m, err = r.fork(ctx, h, ref, owner); err != nil {
			return "", err
		}
		return m.path, nil
	}}, start)
	return m, err
}
