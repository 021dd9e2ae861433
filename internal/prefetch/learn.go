package prefetch

import (
	"context"
	"os"

	"github.com/nuvola-labs/tine/internal/lowerfs"
	"github.com/nuvola-labs/tine/internal/tree"
)

// learnedPackageCount is how many packages of one snapshot are remembered. The kernel hides repeated reads, so
// popularity cannot be counted, but popular packages are read first.
const learnedPackageCount = 128

// isLearningEnabled is the switch of an experiment. See journal/prefetch.md.
var isLearningEnabled = os.Getenv("EXPERIMENT_LEARN") != ""

// learnPackage records the first read in a small subtree. It needs p.mutex.
func (p *Prefetcher) learnPackage(directory *lowerfs.Directory, jobs *snapshotState) {
	if len(jobs.firstPaths) < learnedPackageCount {
		if jobs.firstPaths = append(jobs.firstPaths, directory.GetPath()); len(jobs.firstPaths) >= len(p.learnedPaths) {
			p.learnedPaths = jobs.firstPaths
		}
	}
}

// prefetchLearned fetches from a new snapshot the packages that jobs read first in an earlier one. It needs p.mutex.
func (p *Prefetcher) prefetchLearned(root tree.Entry) {
	if !isLearningEnabled {
		return
	}
	for _, path := range p.learnedPaths {
		p.submit(func(ctx context.Context) {
			if entry, err := p.reader.ResolvePath(ctx, root, path); err == nil && entry != nil && entry.Layout != nil && entry.Layout.Complete {
				p.reader.Prefetch(entry.Layout.Trees...)
				p.reader.Prefetch(entry.Layout.Data...)
			}
		})
	}
}
