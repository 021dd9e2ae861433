package cache

import (
	"context"

	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// Upstream supplies the blocks that a Cache lacks. A result is short where the pack ends, and nobody may modify it.
// A Cache asks only for whole blocks of one stripe, and relies on each call to end within a bounded time.
type Upstream interface {
	// Fetch returns the bytes of extent from the nearest copy.
	Fetch(ctx context.Context, extent pack.Extent) ([]byte, error)
	// Refetch drops the cached copies of extent, and returns its bytes from the store.
	Refetch(ctx context.Context, extent pack.Extent) ([]byte, error)
}

// NewStoreUpstream returns the Upstream that reads the packs of one cluster from objects.
func NewStoreUpstream(objects store.Store, clusterID string) Upstream {
	return storeUpstream{objects: objects, clusterID: clusterID}
}

type storeUpstream struct {
	objects   store.Store
	clusterID string
}

func (s storeUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.objects.Get(ctx, extent.Pack.Key(s.clusterID), int64(extent.Offset), int64(extent.Length))
}

func (s storeUpstream) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.Fetch(ctx, extent)
}
