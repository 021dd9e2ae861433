package lease_test

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

const scriptedGrace = 80 * time.Millisecond

// scriptedService replies a little after it has restarted its lease clock.
type scriptedService struct {
	lease.Service
	// receivedAt is the lease.Instant of the latest call.
	receivedAt atomic.Int64
	// While isLapsing is set, renewals demand a reconciliation, and reconciliations fail.
	isLapsing           atomic.Bool
	lapsingRenewalCount atomic.Int64
}

func (s *scriptedService) receiveCall() {
	s.receivedAt.Store(int64(lease.Now()))
	time.Sleep(time.Millisecond)
}

func (s *scriptedService) Renew(context.Context, *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	isLapsing := s.isLapsing.Load()
	if isLapsing {
		s.lapsingRenewalCount.Add(1)
	} else {
		s.receiveCall()
	}
	return &controlv1.RenewResponse{Session: 1, MustReconcile: isLapsing, GraceNanoseconds: int64(scriptedGrace)}, nil
}

func (s *scriptedService) Reconcile(
	context.Context, *controlv1.ReconcileRequest,
) (*controlv1.ReconcileResponse, error) {
	if s.isLapsing.Load() {
		return nil, errcode.Unavailable
	}
	s.receiveCall()
	return &controlv1.ReconcileResponse{Session: 1, GraceNanoseconds: int64(scriptedGrace)}, nil
}

// runKeeper runs keeper until stop is called or the test ends.
func runKeeper(t *testing.T, keeper *lease.Keeper) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { keeper.Run(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	t.Cleanup(stop)
	return stop
}

// The service may lapse a host one grace window after the last call that it acknowledged.
func TestDeadlineNeverExceedsTheServicesOwn(t *testing.T) {
	t.Parallel()
	service := &scriptedService{}
	var deadlineCount atomic.Int64
	keeper := lease.NewKeeper(lease.Config{Service: service, OnRenewal: func(deadline lease.Instant, _ time.Duration) {
		deadlineCount.Add(1)
		assert.LessOrEqual(t, int64(deadline), service.receivedAt.Load()+int64(scriptedGrace))
	}})
	runKeeper(t, keeper)
	require.Eventually(t, func() bool { return deadlineCount.Load() >= 5 }, waitTimeout, pollInterval)
	service.isLapsing.Store(true)
	require.Eventually(t, func() bool { return service.lapsingRenewalCount.Load() >= 5 }, waitTimeout, pollInterval)
}
