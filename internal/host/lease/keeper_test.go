package lease_test

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

// slowService rejects reconciliations until recoveryTime, and renewals too if isDown is set.
type slowService struct {
	lease.Service
	recoveryTime time.Time
	isDown       bool
}

func (s slowService) Renew(context.Context, *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	if s.isDown && time.Now().Before(s.recoveryTime) {
		return nil, errcode.Unavailable
	}
	return &controlv1.RenewResponse{Session: 1, GraceNanoseconds: int64(time.Hour)}, nil
}

func (s slowService) Reconcile(context.Context, *controlv1.ReconcileRequest) (*controlv1.ReconcileResponse, error) {
	if time.Now().Before(s.recoveryTime) {
		return nil, errcode.Unavailable
	}
	return &controlv1.ReconcileResponse{Session: 1, GraceNanoseconds: int64(time.Hour)}, nil
}

func TestCallWaitsLongerForAnOverloadThanForAnOutage(t *testing.T) {
	for name, test := range map[string]struct {
		isDown                          bool
		faultDuration, expectedDuration time.Duration
		expectedError                   error
	}{
		"an outage":        {true, 25 * time.Second, 10 * time.Second, errcode.Unavailable},
		"a short overload": {false, 25 * time.Second, 25 * time.Second, nil},
		"a long overload":  {false, time.Hour, 40 * time.Second, errcode.Unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				start := time.Now()
				keeper := lease.NewKeeper(lease.Config{
					Service: slowService{recoveryTime: start.Add(test.faultDuration), isDown: test.isDown},
				})
				ctx, cancel := context.WithCancel(t.Context())
				var group sync.WaitGroup
				defer group.Wait()
				defer cancel()
				group.Go(func() { keeper.Run(ctx) })
				require.ErrorIs(t, keeper.WaitForSession(ctx), test.expectedError)
				require.InDelta(t, test.expectedDuration, time.Since(start), float64(1500*time.Millisecond))
			})
		})
	}
}
