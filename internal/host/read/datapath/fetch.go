package datapath

import (
	"cmp"
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/storeid"
)

// fetchExtents returns once the disk cache has extents, or one has failed.
func (p *Path) fetchExtents(ctx context.Context, extents ...pack.Extent) error {
	missing := slices.DeleteFunc(slices.Clone(extents), p.Disk.HasUpToEnd)
	p.Blocks.Prefetch(missing...)
	for _, extent := range missing {
		if _, err := p.Blocks.Fetch(ctx, extent); err != nil {
			return err
		}
	}
	return nil
}

// fetchShared is fetchExtents for extents that most hosts are about to fetch too. They come through the cells at once.
func (p *Path) fetchShared(ctx context.Context, extents ...pack.Extent) error {
	p.Peers.MarkShared(extents...)
	return p.fetchExtents(ctx, extents...)
}

// newStoreProbe returns a peer.Config.ProbeStore that reads the store's marker, since a miss would count as an error.
func (p *Path) newStoreProbe(clusterID string) func(context.Context) error {
	return func(ctx context.Context) error {
		return p.Packs.Probe(ctx, storeid.GetKey(clusterID, cmp.Or(p.Store.GetStoreID(), "unknown")))
	}
}
