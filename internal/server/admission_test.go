package server

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLimiterBoundsItsQueueInLengthAndTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLimiter(1, 2)
		results := make(chan error, 2)
		require.NoError(t, l.acquireSlot(t.Context()))
		require.False(t, l.isSaturated())
		for range 2 {
			go func() { results <- l.acquireSlot(t.Context()) }()
		}
		synctest.Wait()
		start := time.Now()
		require.ErrorIs(t, l.acquireSlot(t.Context()), errOverloaded)
		require.Zero(t, time.Since(start))
		require.True(t, l.isSaturated())
		l.releaseSlot()
		require.NoError(t, <-results)
		require.ErrorIs(t, <-results, errOverloaded)
		require.Equal(t, maxQueueDelay, time.Since(start))
		require.False(t, l.isSaturated())

		l.releaseSlot()
		expired, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, l.acquireSlot(expired), errOverloaded)
	})
}

func TestRenewalsHaveReservedCapacity(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(1)
		for _, method := range []string{"Publish", "Reconcile", "Resolve", "Collect"} {
			for a.getLimiter(method).acquireSlot(t.Context()) == nil {
				continue
			}
		}
		require.NoError(t, a.getLimiter("Renew").acquireSlot(t.Context()))
	})
}

func TestCallsThatWaitForTheStoreDoNotBlockTheStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := newAdmission(1)
		for _, method := range []string{"Collect", "Backup"} {
			for a.getLimiter(method).acquireSlot(t.Context()) == nil {
				continue
			}
		}
		for _, method := range []string{"GetClusterStatus", "SetCollection", "RemoveServer"} {
			require.NoError(t, a.getLimiter(method).acquireSlot(t.Context()), method)
		}
	})
}
