package packstore

import (
	"context"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Upstream is the cache.Upstream that reads the store.
type Upstream struct {
	Packs *Reader
	// MissingPacks, which may be nil, receives each pack that has no key in the store, unless it is full.
	MissingPacks chan<- pack.ID
}

// Fetch returns the bytes of extent, which are short where the pack ends.
func (u Upstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	data, err := u.Packs.Get(ctx, extent.Pack, int64(extent.Offset), int64(extent.Length))
	if errcode.Classify(err) == errcode.NotFound {
		select {
		case u.MissingPacks <- extent.Pack:
		default:
		}
	}
	return data, err
}

// Refetch is Fetch, since an Upstream caches nothing.
func (u Upstream) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return u.Fetch(ctx, extent)
}
