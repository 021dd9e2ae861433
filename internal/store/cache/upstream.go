package cache

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
)

// Upstream supplies the blocks that a Cache lacks. A result is short where the pack ends, and nobody may modify it.
// A Cache asks only for whole blocks of one stripe, and relies on each call to end within a bounded time.
type Upstream interface {
	// Fetch returns the bytes of extent from the nearest copy.
	Fetch(ctx context.Context, extent pack.Extent) ([]byte, error)
	// Refetch returns the bytes of extent from the store, and drops their cached copies if it succeeds.
	Refetch(ctx context.Context, extent pack.Extent) ([]byte, error)
}
