package prefetch

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// Each of a snapshot's first sampledMountCount mounts on a host has the owners load sampleBytes of it.
	sampledMountCount = 8
	sampleBytes       = 4 << 20
	partsPerSample    = sampleBytes / cache.StripeSize
	// A snapshot is at least minBytesPerTreeByte times its large directories, so most large ones need no walk.
	minBytesPerTreeByte = 32
)

// warmSample makes the owners load random stripes of a snapshot that is small enough to be widened. A storm needs
// nearly all of such a snapshot, and its first few dozen jobs thus load it with no coordination, while a lone job
// wastes one sample. It needs p.mutex.
func (p *Prefetcher) warmSample(root tree.Entry, jobs *snapshotState) {
	if jobs.mountCount > sampledMountCount || root.Layout.Complete || p.isTooLargeToWiden(&root) {
		return
	}
	if jobs.mountCount > 1 {
		p.warmDueSamples(jobs)
		return
	}
	// The walk takes about as much CPU time as a job, so the later mounts use its result.
	p.submit(func(ctx context.Context) {
		extents, _ := p.listSubtree(ctx, root.Ref, p.widenLimitBytes, true) // It is empty if the snapshot is too large.
		var parts []pack.Extent
		for _, extent := range extents {
			parts = slices.AppendSeq(parts, cache.SplitExtent(extent))
		}
		rand.Shuffle(len(parts), func(a, b int) { parts[a], parts[b] = parts[b], parts[a] })
		p.mutex.Lock()
		defer p.mutex.Unlock()
		jobs.sampleParts = slices.Clone(parts[:min(len(parts), sampledMountCount*partsPerSample)])
		p.warmDueSamples(jobs)
	})
}

// warmDueSamples sends the samples of the mounts so far that have not been sent. It needs p.mutex.
func (p *Prefetcher) warmDueSamples(jobs *snapshotState) {
	for ; jobs.sentPartCount < min(jobs.mountCount*partsPerSample, len(jobs.sampleParts)); jobs.sentPartCount++ {
		p.warmOnce(jobs.sampleParts[jobs.sentPartCount])
	}
}
