package storesim_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/memory"
	"github.com/nuvola-labs/tine/internal/store/storesim"
)

var testCapacity = storesim.Capacity{
	GetsPerSecond: 100, PutsPerSecond: 100, BytesPerSecond: 1e9, WorkerCount: 4, ThrashingCount: 1000,
}

func TestThroughputRisesToTheCapacityAndThenFalls(t *testing.T) {
	for clientCount, expectedRate := range map[int]float64{1: 25, 4: 100, 1000: 50} {
		synctest.Test(t, func(t *testing.T) {
			s := storesim.New(memory.New(), testCapacity)
			const duration = 200 * time.Second
			deadline := time.Now().Add(duration)
			var clients sync.WaitGroup
			for client := range clientCount {
				clients.Go(func() {
					for index := 0; time.Now().Before(deadline); index++ {
						assert.NoError(t, s.Put(t.Context(), fmt.Sprint(client, "-", index), nil))
					}
				})
			}
			clients.Wait()
			finishedCount := s.GetStatistics().PutCount - int64(clientCount)
			require.InEpsilon(t, expectedRate, float64(finishedCount)/duration.Seconds(), 0.05)
		})
	}
}

func TestAbandonedPutUsesCapacityAndStoresItsObject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := storesim.New(memory.New(), testCapacity)
		s.SetPaused(true)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, s.Put(ctx, "key", []byte("x")), errcode.ErrWriteInDoubt)
		require.Equal(t, 1, s.GetStatistics().ActiveCount)

		s.SetPaused(false)
		s.WaitUntilIdle()
		data, err := s.Get(t.Context(), "key", 0, store.ToEnd)
		require.NoError(t, err)
		require.Equal(t, "x", string(data))
	})
}
