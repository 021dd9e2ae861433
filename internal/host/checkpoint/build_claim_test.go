package checkpoint

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

type emptyBuilder struct{}

func (emptyBuilder) Build(context.Context, *Publication) (*snapshot.BuildResult, *tree.Entry, error) {
	return &snapshot.BuildResult{}, nil, nil
}

func TestFirstImportWaitsWhileTheClaimOfTheStoreAdvances(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const requestCount = 6
		latency := 2 * call.DefaultIdleTimeout
		var servedCount atomic.Uint64
		builder := NewClaimingBuilder(emptyBuilder{}, func(
			ctx context.Context, request *controlv1.ClaimStoreRequest,
		) (*controlv1.ClaimStoreResponse, error) {
			if !request.GetOnlyProgress() {
				for range requestCount {
					if !tick.Sleep(ctx, latency) {
						return nil, ctx.Err()
					}
					servedCount.Add(1)
				}
			}
			return &controlv1.ClaimStoreResponse{ServedCount: servedCount.Load()}, nil
		})
		build := func() error {
			_, _, err := builder.Build(t.Context(), &Publication{Call: call.New(caller.Identity{})})
			return err
		}
		require.ErrorIs(t, build(), errcode.Unavailable)
		latency = call.DefaultIdleTimeout / 2
		require.NoError(t, build())
		require.NoError(t, build())
		require.EqualValues(t, requestCount, servedCount.Load())
	})
}
