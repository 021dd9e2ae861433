package simulated

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

type stalledService struct{ lease.Service }

func (stalledService) Renew(ctx context.Context, _ *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestRenewalIsReportedAfterATimeoutButNotAfterAStop(t *testing.T) {
	var reported []error
	service := observedService{stalledService{}, func(_ time.Time, err error) { reported = append(reported, err) }}
	canceledCtx, cancel := context.WithCancel(t.Context())
	cancel()
	expiredCtx, release := context.WithTimeout(t.Context(), 0)
	defer release()
	for _, ctx := range []context.Context{canceledCtx, expiredCtx} {
		_, err := service.Renew(ctx, &controlv1.RenewRequest{})
		require.Error(t, err)
	}
	require.Equal(t, []error{context.DeadlineExceeded}, reported)
}
