package peer

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/dev/bench/measure"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// A job reads 1,000 files, which are about 1 MiB when stored.
	jobBytes = 1 << 20
	// Stored package sizes are log-normal, with a mean of 40 KB. A package's trees are a 16th of that.
	packageMedianBytes, packageSigma = 29e3, 0.8
	treeFraction                     = 16
	// The large directories take largeTreeBytes for each package: 9 MB at 2M files.
	largeTreeBytes = 173
	// maxMountBytes is that of package prefetch. A residency.DirectoryFetcher gets large directories that exceed it.
	maxMountBytes = 2 << 20
	// A project takes 16 MB.
	projectPackageCount = 400
	// walkTime is the CPU time of a coordinator's walk over the large directories of 2M files.
	walkTime = 50 * time.Millisecond
)

// storedPackage is the extent of a package's entry in a large directory, that of its trees, and that of its files.
type storedPackage [3]pack.Extent

// simulatedTree is laid out as an import is: in path order, with large directories, trees and files in separate packs.
type simulatedTree struct {
	root       tree.Entry
	largeTrees []pack.Extent
	packages   []storedPackage
	popularity *measure.Zipf
	// packs has the extent of each whole pack.
	packs []pack.Extent
}

func generateTree(random *rand.Rand, packageCount int) *simulatedTree {
	generated := &simulatedTree{popularity: measure.NewZipf(*stormSeed, packageCount, 1)}
	var last [3]pack.Extent
	appendExtent := func(stream int, length uint32) pack.Extent {
		extent := &last[stream]
		*extent = pack.Extent{Pack: extent.Pack, Offset: extent.End(), Length: length}
		extent.Pack.Epoch = *stormSeed
		extent.Pack.Attempt = uint64(stream)
		if extent.End() > packSize {
			extent.Pack.Nonce++
			extent.Offset = 0
		}
		generated.packs = append(generated.packs, *extent)
		return *extent
	}
	for range packageCount {
		size := uint32(min(packageMedianBytes*math.Exp(packageSigma*random.NormFloat64()), jobBytes))
		added := storedPackage{
			appendExtent(0, largeTreeBytes), appendExtent(1, size/treeFraction), appendExtent(2, size),
		}
		generated.largeTrees = append(generated.largeTrees, added[0])
		generated.packages = append(generated.packages, added)
	}
	generated.root = tree.Entry{Type: tree.Directory, Ref: tree.Ref{Size: 1, Locator: pack.Locator{Extent: last[0]}}}
	generated.largeTrees = pack.Coalesce(generated.largeTrees, 0)
	generated.root.Layout = &tree.Layout{Trees: generated.largeTrees}
	generated.packs = pack.Coalesce(generated.packs, 0)
	return generated
}

// listPacks takes as long as a coordinator's estimate on h.
func (s *simulatedTree) listPacks(ctx context.Context, h *host) ([]pack.Extent, error) {
	h.source.Prefetch(s.largeTrees...)
	for _, extent := range s.largeTrees {
		if _, err := h.source.Read(ctx, extent); err != nil {
			return nil, err
		}
	}
	tick.Sleep(ctx, walkTime*time.Duration(len(s.packages))/52000)
	return s.packs, nil
}

// workingSet is what a job reads.
type workingSet struct {
	packages []storedPackage
	// project is what the host prefetches when the job enters its first package.
	project []pack.Extent
}

func (s *simulatedTree) drawWorkingSet(random *rand.Rand) (drawn workingSet) {
	if *stormProjects > 0 {
		return s.drawProject(random)
	}
	for size := uint32(0); size < jobBytes; {
		if p := s.packages[s.popularity.DrawIndex(random.Uint64())]; !slices.Contains(drawn.packages, p) {
			drawn.packages = append(drawn.packages, p)
			size += p[2].Length
		}
	}
	return drawn
}

// drawProject resembles a recorded build: it reads a tenth of adjacent packages, and the host prefetches half of them.
func (s *simulatedTree) drawProject(random *rand.Rand) (drawn workingSet) {
	firstIndex := random.IntN(*stormProjects) * (len(s.packages) - projectPackageCount) / *stormProjects
	project := s.packages[firstIndex:][:projectPackageCount]
	for _, index := range random.Perm(len(project))[:len(project)/10] {
		drawn.packages = append(drawn.packages, project[index])
	}
	for _, p := range project[:len(project)/2] {
		drawn.project = append(drawn.project, p[1:]...)
	}
	drawn.project = pack.Coalesce(drawn.project, 0)
	return drawn
}

// mount does what a host does for each fork. Its first has the owners load the large directories.
func (s *simulatedTree) mount(h *host) {
	if !h.hasMounted.Swap(true) {
		h.Warm(s.largeTrees...)
		if pack.SumLengths(s.largeTrees) <= maxMountBytes {
			h.source.Prefetch(s.largeTrees...)
		}
	}
	h.directories.RecordMount(s.root)
	h.ReportFork(residency.GetWorkspace(s.root), residency.EncodeReport(s.root, true))
}

// runJob reads the root, then one package after another, and returns how long that took.
func (s *simulatedTree) runJob(ctx context.Context, h *host, job workingSet) (time.Duration, error) {
	start := time.Now()
	s.mount(h)
	root := s.root.Ref.Locator.Extent
	for position, p := range append([]storedPackage{{root, root, root}}, job.packages...) {
		if position == 2 {
			h.source.Prefetch(job.project...)
		}
		for index, extent := range p {
			if index == 1 {
				h.source.Prefetch(p[1:]...)
			}
			data, err := h.source.Read(ctx, extent)
			if err != nil {
				return 0, err
			}
			assert.True(h.fleet.t, slices.Equal(getPackBytes(extent), data), "wrong bytes for %v", extent)
		}
	}
	return time.Since(start), nil
}

// getNeededBytes returns the stored size of the root and of packages.
func getNeededBytes(packages map[storedPackage]bool) int64 {
	neededBytes := int64(cache.BlockSize)
	for p := range packages {
		neededBytes += pack.SumLengths(p[:])
	}
	return neededBytes
}
