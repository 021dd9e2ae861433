package bench

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

// Trunk measures what a warm host fetches for a fork of each next trunk commit.
// The job reads the same working set each time, and the files that the commit changed.
type Trunk struct {
	CommitCount int
	Via         string
	WorkingSet  WorkingSetConfig
}

func (s *Trunk) execute(ctx context.Context, r *run) error {
	writer, err := r.newTrunkWriter(ctx, s.Via, s.CommitCount)
	if err != nil {
		return err
	}
	source := writer.source
	h := source.coldHosts[0]
	selector := r.newSelector(source, s.WorkingSet)
	r.announcePhase("warming %s with the whole tree", h.name)
	m, err := r.fork(ctx, h, source.ref, nil)
	if err == nil {
		err = source.corpus.ListAll().ReadInParallel(ctx, m.path)
	}
	r.announcePhase("forking %d commits", s.CommitCount)
	r.DeclarePrimarySeries("commit", "ready")
	r.AddRatio("fetched_bytes", "commit.uploaded_bytes")
	r.AddRatio("fetched_bytes", "changed_content_bytes")
	for count := 0; count < s.CommitCount && err == nil; count++ {
		before := scrapeSettled(ctx, []*host{h})[0] // The commit itself sends the host its share.
		var changed []workload.File
		changed, err = writer.commit(ctx, r)
		if err != nil {
			break
		}
		_, byteCount := workload.FileSet{changed}.Measure()
		r.AddSum("changed_content_bytes", float64(byteCount))
		files := append(selector.DrawWorkingSet(0), changed)
		previous := m
		m, err = r.readInFork(ctx, "", h, source.ref, nil, files)
		if err == nil {
			r.AddSum("fetched_bytes", scrapeSettled(ctx, []*host{h})[0].getFetchedBytes()-before.getFetchedBytes())
			err = r.unmount(ctx, previous)
		}
	}
	return err
}

// Aged compares the storm on a trunk after many commits, or nested forks,
// with the storm on a fresh import of the same files.
type Aged struct {
	CommitCount int
	Via         string
	// Storm has no baselines here.
	Storm Storm
	// ClearCachesCommand, if set, runs before each storm.
	// The commits read through peers, and so warm the other hosts too.
	ClearCachesCommand string
}

func (s *Aged) execute(ctx context.Context, r *run) error {
	writer, err := r.newTrunkWriter(ctx, s.Via, s.CommitCount)
	for count, announced := 0, (time.Time{}); count < s.CommitCount && err == nil; count++ {
		if time.Since(announced) > 10*time.Second {
			r.announcePhase("commit %d of %d", count+1, s.CommitCount)
			announced = time.Now()
		}
		_, err = writer.commit(ctx, r)
	}
	if err != nil {
		return err
	}
	if err := s.measureStorm(ctx, r, writer.source, "aged."); err != nil {
		return err
	}
	writer.source.ref, err = writer.importIntoNewWorkspace(ctx, r)
	if err != nil {
		return err
	}
	r.AddRatio("aged.ready.p50", "fresh.ready.p50")
	r.AddRatio("aged.ready.p99", "fresh.ready.p99")
	return s.measureStorm(ctx, r, writer.source, "fresh.")
}

func (s *Aged) measureStorm(ctx context.Context, r *run, source *source, prefix string) error {
	if s.ClearCachesCommand == "" {
		r.AddNote(
			"not cold: the hosts have cached, as peers, what the commits read; empty their caches with --clear-caches",
		)
	} else if _, err := runCommand(ctx, "", nil, "sh", "-c", s.ClearCachesCommand); err != nil {
		return err
	}
	plan, err := s.Storm.newPlan(r, source, prefix)
	if err != nil {
		return err
	}
	return plan.measureStorm(ctx, plan.planJobs(0))
}
