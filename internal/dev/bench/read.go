package bench

import (
	"context"
)

// Read measures one job with a large working set: on a cold host, in a second fork there, and in the local directory.
type Read struct {
	WorkingSet WorkingSetConfig
}

func (s *Read) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	files := r.newSelector(source, s.WorkingSet).DrawWorkingSet(0)
	owner := r.drawColdOwner()
	fileCount, byteCount := files.Measure()
	r.AddMaximum("file_count", float64(fileCount))
	r.AddMaximum("content_bytes", float64(byteCount))
	r.DeclarePrimarySeries("cold.ready", "warm.ready")
	for _, prefix := range []string{"cold.", "warm."} {
		r.announcePhase("reading %d files serially: %sready", fileCount, prefix)
		stopCounting := r.startCounting(ctx, prefix)
		_, err := r.readInFork(ctx, prefix, source.coldHosts[0], source.ref, owner, files)
		stopCounting()
		if err != nil {
			return nil //nolint:nilerr // The report has the error.
		}
	}
	if source.directory != "" {
		r.AddRatio("cold.ready.p50", "local.ready.p50")
		r.AddRatio("warm.ready.p50", "local.ready.p50")
		err := r.RecordCall("local.ready", func() error { return files.ReadSerially(ctx, source.directory) })
		if err != nil {
			return err
		}
	}
	return r.measureNeededBytes(ctx, "cold.", source.ref, files)
}
