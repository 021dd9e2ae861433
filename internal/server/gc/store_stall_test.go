package gc_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestWaitingCollectionsEndAtTheirStoreTimeout(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", generateContents(1, 20, 500)).releaseAndDelete()
	resumed := make(chan struct{})
	f.setInterceptor(func(ctx context.Context, _ store.Operation, _ string, proceed func() error) error {
		select {
		case <-resumed:
			return proceed()
		case <-ctx.Done():
			return ctx.Err()
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	errs := make([]error, 20)
	var calls errgroup.Group
	for index := range errs {
		calls.Go(func() error {
			request := &controlv1.CollectRequest{StoreTimeoutNanoseconds: int64(100 * time.Millisecond)}
			_, errs[index] = f.host.Collect(ctx, request)
			return nil
		})
	}
	require.NoError(t, calls.Wait())
	close(resumed)
	for _, err := range errs {
		require.Equal(t, errcode.Unavailable, errcode.Classify(err))
		require.ErrorContains(t, err, "the object store failed")
	}
	require.NoError(t, ctx.Err())
}
