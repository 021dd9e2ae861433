package verify

import (
	"context"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// missCache is a cache.Upstream that remembers the missing packs of one verification, since the search for a pack
// takes a request for each of its possible keys.
type missCache struct {
	base cache.Upstream
	// failures maps the pack.ID of a missing pack to its error.
	failures sync.Map
}

func (c *missCache) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	value, _ := c.failures.Load(extent.Pack)
	if err, isMissing := value.(error); isMissing {
		return nil, err
	}
	data, err := c.base.Fetch(ctx, extent)
	if errcode.Classify(err) == errcode.NotFound {
		c.failures.Store(extent.Pack, err)
	}
	return data, err
}

// Refetch is Fetch, since base bypasses every cache.
func (c *missCache) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return c.Fetch(ctx, extent)
}
