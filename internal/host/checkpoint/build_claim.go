package checkpoint

import (
	"context"
	"sync/atomic"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// ClaimStoreFunc is control.Client.ClaimStore.
type ClaimStoreFunc func(context.Context, *controlv1.ClaimStoreRequest) (*controlv1.ClaimStoreResponse, error)

type claimingBuilder struct {
	inner      Builder
	claimStore ClaimStoreFunc
	hasAsked   atomic.Bool
}

// NewClaimingBuilder returns a Builder that has the leader claim the store after the first build without a head.
// A catalog's first publication would make that claim too, but cannot report its progress.
func NewClaimingBuilder(inner Builder, claimStore ClaimStoreFunc) Builder {
	return &claimingBuilder{inner: inner, claimStore: claimStore}
}

func (b *claimingBuilder) Build(ctx context.Context, p *Publication) (*snapshot.BuildResult, *tree.Entry, error) {
	result, head, err := b.inner.Build(ctx, p)
	if err == nil && p.Attempt.Head == nil && !b.hasAsked.Load() {
		err = b.waitForClaim(ctx, p.Call)
	}
	return result, head, err
}

// waitForClaim fails only if ctx ends or the claim stops advancing. The publication reports every other error.
func (b *claimingBuilder) waitForClaim(ctx context.Context, c *call.Call) error {
	pollCtx, stopPolling := context.WithCancel(ctx)
	defer stopPolling()
	var servedCount uint64
	isFirstPoll := true
	ctx, cancel := c.WithSharedProgress(ctx, func() uint64 {
		if !isFirstPoll { // The first precedes the claim, and nothing would bound it.
			response, _ := b.claimStore(pollCtx, &controlv1.ClaimStoreRequest{OnlyProgress: true})
			servedCount = max(servedCount, response.GetServedCount())
		}
		isFirstPoll = false
		return servedCount
	})
	defer cancel()
	if _, err := b.claimStore(ctx, &controlv1.ClaimStoreRequest{}); err != nil && ctx.Err() != nil {
		return errcode.Unavailable.Errorf("the leader has not confirmed its claim of the store: %s", err.Error())
	}
	b.hasAsked.Store(true)
	return nil
}
