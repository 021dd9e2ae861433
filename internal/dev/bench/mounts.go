package bench

import (
	"context"
)

// Mounts measures the daemon's memory with many mounts on one host:
// when they are idle, and when some read the whole tree.
type Mounts struct {
	Count        int
	WorkingSet   WorkingSetConfig
	CrawlerCount int
}

func (s *Mounts) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	h := source.coldHosts[0]
	selector := r.newSelector(source, s.WorkingSet)
	mounts := make([]*mount, s.Count)
	before, err := h.scrapeMetrics(ctx)
	if err != nil {
		return err
	}
	r.announcePhase("creating %d mounts on %s", s.Count, h.name)
	r.DeclarePrimarySeries("fork", "ready")
	err = runBounded(ctx, s.Count, func(ctx context.Context, index int) (err error) {
		mounts[index], err = r.readInFork(ctx, "", h, source.ref, nil, selector.DrawWorkingSet(index))
		return err
	})
	if err != nil {
		return err
	}
	after, err := h.scrapeMetrics(ctx)
	if err != nil {
		return err
	}
	r.AddMaximum("idle_resident_bytes", after[residentBytesMetric])
	r.AddMaximum("resident_bytes_per_mount", (after[residentBytesMetric]-before[residentBytesMetric])/float64(s.Count))
	r.AddMaximum("heap_bytes_per_mount", (after[heapBytesMetric]-before[heapBytesMetric])/float64(s.Count))
	r.AddNote("memory is the worker process's, its shared caches included; the kernel's inodes and pages are not")
	if s.CrawlerCount == 0 {
		return nil
	}
	r.announcePhase("reading the whole tree in %d mounts", min(s.CrawlerCount, s.Count))
	files := source.corpus.ListAll()
	defer r.startWatchingMemory(ctx, h, "crawl_peak_resident_bytes")()
	return runBounded(ctx, min(s.CrawlerCount, s.Count), func(ctx context.Context, index int) error {
		return r.recordCall(ctx, "crawl", func(ctx context.Context) error {
			return files.ReadInParallel(ctx, mounts[index].path)
		})
	})
}
