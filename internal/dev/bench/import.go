package bench

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// Import measures imports of the whole tree into new workspaces, with the daemon's memory,
// and then one with no changes.
type Import struct {
	RepeatCount int
}

func (s *Import) execute(ctx context.Context, r *run) error {
	source, err := r.loadSource(ctx, true)
	if err != nil {
		return err
	}
	r.DeclarePrimarySeries("import")
	var name, ref string
	stopCounting := r.startCounting(ctx, "")
	stopWatching := r.startWatchingMemory(ctx, r.hosts[0], "peak_resident_bytes")
	for round := 1; round <= s.RepeatCount && err == nil; round++ {
		r.announcePhase("import %d of %d", round, s.RepeatCount)
		name = r.generateName()
		ref, err = r.importTree(ctx, "import", &tinev1.ImportRequest{Name: name, Path: source.directory})
	}
	stopWatching()
	stopCounting()
	if err == nil {
		_, err = r.importTree(ctx, "unchanged_import", &tinev1.ImportRequest{Name: name, Path: source.directory})
	}
	if err != nil {
		return err
	}
	files := source.corpus.ListAll()
	_, byteCount := files.Measure()
	r.AddSum("content_bytes", float64(byteCount)*float64(s.RepeatCount))
	r.AddRatio("content_bytes", "import.uploaded_bytes")
	return r.readBack(ctx, r.hosts, savedCheckpoint{ref, r.hosts[0], files})
}
