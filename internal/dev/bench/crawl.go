package bench

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"
)

// Crawl measures ripgrep over the whole tree: on a cold host, in a second fork there, and in the local directory.
type Crawl struct {
	Pattern string
}

func (s *Crawl) execute(ctx context.Context, r *run) error {
	source, err := r.prepareSource(ctx, true)
	if err != nil {
		return err
	}
	r.announcePhase("searching the local directory")
	// The first search fills the page cache.
	expected, err := s.countMatches(ctx, source.directory)
	if err == nil {
		err = r.RecordCall("local.crawl", func() error { return s.checkMatches(ctx, source.directory, expected) })
	}
	if err != nil {
		return err
	}
	h := source.coldHosts[0]
	owner := r.drawColdOwner()
	files := source.corpus.ListAll()
	_, byteCount := files.Measure()
	r.DeclarePrimarySeries("cold.crawl", "warm.crawl")
	var m *mount
	for _, prefix := range []string{"cold.", "warm."} {
		r.announcePhase("searching a fork: %scrawl", prefix)
		m, err = r.fork(ctx, h, source.ref, owner)
		if err != nil {
			return err
		}
		stopCounting := r.startCounting(ctx, prefix)
		stopWatching := r.startWatchingMemory(ctx, h, prefix+"peak_resident_bytes")
		start := time.Now()
		if r.recordCall(ctx, prefix+"crawl", func(ctx context.Context) error {
			return s.checkMatches(ctx, m.path, expected)
		}) == nil {
			r.AddMaximum(prefix+"content_bytes_per_second", float64(byteCount)/time.Since(start).Seconds())
		}
		stopWatching()
		stopCounting()
		r.AddRatio(prefix+"crawl.p50", "local.crawl.p50")
	}
	r.announcePhase("checking every byte")
	r.Record("check", time.Now(), files.ReadInParallel(ctx, m.path))
	return r.measureNeededBytes(ctx, "cold.", source.ref, files)
}

// countMatches returns a sorted line for every file, with its path and its number of matching lines.
func (s *Crawl) countMatches(ctx context.Context, directory string) ([][]byte, error) {
	output, err := runCommand(
		ctx, directory, nil, "rg", "--no-config", "--no-ignore", "--hidden", "--text", "--count", "--include-zero",
		"--regexp", s.Pattern, ".",
	)
	lines := bytes.Split(output, []byte("\n"))
	slices.SortFunc(lines, bytes.Compare)
	return lines, errors.Join(err, ctx.Err())
}

func (s *Crawl) checkMatches(ctx context.Context, directory string, expected [][]byte) error {
	actual, err := s.countMatches(ctx, directory)
	if err == nil && !slices.EqualFunc(actual, expected, bytes.Equal) {
		return newWrongResultError(
			"rg counted other matches in %s (%d files) than in the local directory (%d files)",
			directory, len(actual)-1, len(expected)-1,
		)
	}
	return err
}
