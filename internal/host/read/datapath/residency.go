package datapath

import (
	"context"
	"log/slog"
	"sync"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// listerNodeBytes is small because a listing reads each node once.
const listerNodeBytes = 1 << 20

// newListerReader returns a Reader whose listing evicts none of the nodes that jobs use.
func newListerReader(source pack.Source) *snapshot.Reader {
	return snapshot.NewReader(source, snapshot.ReaderConfig{NodeCacheBytes: listerNodeBytes})
}

// newCoordinator uses p.Blocks and p.Peers only once it runs.
func (p *Path) newCoordinator(logger *slog.Logger) *residency.Coordinator {
	getEstimator := sync.OnceValue(func() *snapshot.PackLister {
		return snapshot.NewPackEstimator(newListerReader(p.Blocks))
	})
	listers := []residency.ListFunc{
		func(ctx context.Context, root tree.Entry) ([]pack.Extent, error) {
			return getEstimator().ListPacks(ctx, root)
		},
		snapshot.NewPackLister(newListerReader(&p.listerSource)).ListPacks,
	}
	keep := func(extents []pack.Extent, stream pack.Stream) { p.Peers.KeepResident(extents, stream) }
	rank := func(rootPack pack.ID, extents []pack.Extent) { p.Peers.RankByHead(rootPack, extents) }
	return residency.NewCoordinator(residency.Config{Listers: listers, Keep: keep, Rank: rank, Logger: logger})
}

// ObserveMount starts the prefetch for a new mount of root, and counts the mount toward root's residency.
func (p *Path) ObserveMount(root tree.Entry, isFork bool) {
	p.prefetcher.ObserveMount(root)
	p.directories.RecordMount(root)
	p.listerSource.RecordMount()
	p.Peers.ReportFork(residency.GetWorkspace(root), residency.EncodeReport(root, isFork))
}

// Run runs the prefetcher and the coordinator until ctx ends.
func (p *Path) Run(ctx context.Context) {
	var services sync.WaitGroup
	services.Go(func() { p.prefetcher.Run(ctx) })
	services.Go(func() { p.coordinator.Run(ctx) })
	services.Go(func() { p.Profiles.Run(ctx) })
	services.Go(func() { p.profileCoordinator.Run(ctx) })
	services.Go(func() { p.directories.Run(ctx) })
	services.Wait()
}
