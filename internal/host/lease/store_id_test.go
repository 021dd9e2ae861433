package lease_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/host/lease"
)

// markingService takes a second for each renewal, and has no store id before markedAt.
type markingService struct {
	slowService
	markedAt time.Time
}

func (s markingService) Renew(ctx context.Context, request *controlv1.RenewRequest) (*controlv1.RenewResponse, error) {
	time.Sleep(time.Second)
	response, err := s.slowService.Renew(ctx, request)
	if time.Now().After(s.markedAt) {
		response.StoreId = "store"
	}
	return response, err
}

func TestHostThatWaitsForTheStoreIDDoesNotBackOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		markedAt := time.Now().Add(5 * time.Second)
		learned := make(chan time.Time, 1)
		stop := runKeeper(t, lease.NewKeeper(lease.Config{
			Service: markingService{markedAt: markedAt},
			OnStoreState: func(storeID string, _ bool) {
				if storeID != "" && len(learned) == 0 {
					learned <- time.Now()
				}
			},
		}))
		defer stop()
		require.Less(t, (<-learned).Sub(markedAt), 2*time.Second)
	})
}
