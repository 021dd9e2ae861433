package staging

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// Upstream is a cache.Upstream that also reads staged packs. Servers that do not reply delay the read of a stored
// pack by getHedgeDelay, and never fail it.
type Upstream struct {
	Base cache.Upstream
	// MayBeStaged selects the packs for which GetStaged is called first.
	MayBeStaged func(pack.ID) bool
	// GetStaged has the contract of Client.GetStaged.
	GetStaged func(context.Context, pack.Extent) ([]byte, error)
}

type fetchFunc func(context.Context, pack.Extent) ([]byte, error)

type fetchResult struct {
	data []byte
	err  error
}

// Fetch implements cache.Upstream.
func (u Upstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return u.fetchFromEither(ctx, extent, u.Base.Fetch)
}

// Refetch implements cache.Upstream.
func (u Upstream) Refetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return u.fetchFromEither(ctx, extent, u.Base.Refetch)
}

func (u Upstream) fetchFromEither(ctx context.Context, extent pack.Extent, fetchStored fetchFunc) ([]byte, error) {
	if !u.MayBeStaged(extent.Pack) {
		return fetchStored(ctx, extent)
	}
	return u.raceLocations(ctx, extent, fetchStored)
}

// FetchWhole returns a pack that has been staged. extent covers all of it, and may span stripes.
func (u Upstream) FetchWhole(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return u.raceLocations(ctx, extent, func(ctx context.Context, whole pack.Extent) ([]byte, error) {
		var data []byte
		for part := range cache.SplitExtent(whole) {
			stripe, err := u.Base.Fetch(ctx, cache.GetStripe(part))
			if err != nil {
				return nil, err
			}
			data = append(data, stripe...)
		}
		return data, nil
	})
}

func (u Upstream) raceLocations(ctx context.Context, extent pack.Extent, fetchStored fetchFunc) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	fromServers := startFetch(ctx, extent, u.GetStaged)
	hedge := time.After(getHedgeDelay)
	var fromStore <-chan fetchResult
	for {
		select {
		case <-hedge:
			fromStore = startFetch(ctx, extent, fetchStored)
		case stored := <-fromStore:
			if stored.err == nil {
				return stored.data, nil
			}
		case staged := <-fromServers:
			if staged.err == nil {
				return staged.data, nil
			}
			// A pack moves from the servers to the store, so only misses in that order prove that it is gone.
			data, err := fetchStored(ctx, extent)
			if errors.Is(err, errcode.NotFound) && !errors.Is(staged.err, errcode.NotFound) {
				return nil, staged.err
			}
			return data, err
		}
	}
}

func startFetch(ctx context.Context, extent pack.Extent, fetch fetchFunc) <-chan fetchResult {
	results := make(chan fetchResult, 1)
	go func() {
		data, err := fetch(ctx, extent)
		results <- fetchResult{data: data, err: err}
	}()
	return results
}
