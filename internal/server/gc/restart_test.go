package gc_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/server/servertest"
	"github.com/nuvola-labs/tine/internal/store"
)

func TestServerRestartsWhileACancelledCallHoldsAView(t *testing.T) {
	f, _ := newMemoryFixture(t, servertest.Options{})
	f.importContents("main", contents{"file": "data"})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var listingCount atomic.Int64
	// The second listing is that of the uploads, which the collector makes inside a view.
	f.setInterceptor(func(_ context.Context, operation store.Operation, key string, proceed func() error) error {
		isListing := operation == store.OperationList && key == pack.GetKeyPrefix(f.cluster.ClusterID)
		if isListing && listingCount.Add(1) == 2 {
			cancel()
			time.Sleep(time.Second)
		}
		return proceed()
	})
	_, err := f.host.Collect(ctx, &controlv1.CollectRequest{})
	require.Error(t, err)
	f.cluster.Restart(0)
	f.collect()
}
