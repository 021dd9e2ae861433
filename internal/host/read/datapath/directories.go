package datapath

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
)

// newDirectoryFetcher needs p.Disk and p.Peers.
func (p *Path) newDirectoryFetcher() *residency.DirectoryFetcher {
	return residency.NewDirectoryFetcher(residency.DirectoryConfig{
		IsCached: p.Disk.Has,
		Pace:     p.Peers.PaceBackgroundFetch,
		Fetch: func(ctx context.Context, extent pack.Extent) error {
			_, err := p.Blocks.Fetch(ctx, extent)
			return err
		},
	})
}
