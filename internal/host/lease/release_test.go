package lease_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/lease"
	"github.com/nuvola-labs/tine/internal/server/servertest"
)

type releaseRecorder struct {
	slowService
	isReleased atomic.Bool
}

func (s *releaseRecorder) Release(context.Context, *controlv1.ReleaseRequest) (*controlv1.ReleaseResponse, error) {
	s.isReleased.Store(true)
	return &controlv1.ReleaseResponse{}, nil
}

func TestReleaseWaitsForAReconciliationButNotForAnOutage(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			service := &releaseRecorder{slowService: slowService{recoveryTime: start.Add(time.Second), isDown: isDown}}
			keeper := lease.NewKeeper(lease.Config{Service: service})
			keeper.Adopt("recovered", lease.State{}, 0).Release(t.Context())
			require.Zero(t, time.Since(start), "a release waited for a Keeper that does not run")
			held := keeper.Adopt("mount", lease.State{}, 0)
			ctx, cancel := context.WithCancel(t.Context())
			var group sync.WaitGroup
			defer group.Wait()
			defer cancel()
			group.Go(func() { keeper.Run(ctx) })
			synctest.Wait()
			held.Release(ctx)
			require.Equal(t, !isDown, service.isReleased.Load())
			require.Equal(t, isDown, time.Since(start) < time.Second)
		})
	}
}

// The reason explains why a host keeps an unmounted layer that an old disk has brought back.
func TestUnmountedLeaseThatTheCatalogLacksSaysSo(t *testing.T) {
	t.Parallel()
	service := servertest.Start(t, servertest.Options{}).NewClient(t, "a")
	keeper := lease.NewKeeper(lease.Config{Service: service, HostID: "a", CallTimeout: waitTimeout})
	adopted := keeper.Adopt("released", lease.State{}, 0)
	adopted.ReleaseKeepingPins(t.Context())
	runKeeper(t, keeper)
	require.NoError(t, keeper.WaitForSession(t.Context()))
	require.Contains(t, adopted.GetState().Reason, "no record of this mount")
}
