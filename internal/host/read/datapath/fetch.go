package datapath

import (
	"context"
	"slices"

	"github.com/nuvola-labs/tine/internal/format/pack"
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
