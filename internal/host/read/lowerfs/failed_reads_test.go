package lowerfs

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

func TestReadAfterAnOutageWaitsForTheStore(t *testing.T) {
	for gap, latency := range map[time.Duration]time.Duration{
		300 * time.Millisecond: 200 * time.Millisecond, maxRepetitionGap: 5 * time.Second,
	} {
		synctest.Test(t, func(t *testing.T) {
			var failures failedReads
			read := func(latency time.Duration, result error) error {
				_, err := runRead(t.Context(), &failures, 1, func(ctx context.Context) (any, error) {
					select {
					case <-time.After(latency):
						return nil, result
					case <-ctx.Done():
						return nil, ctx.Err()
					}
				})
				return err
			}
			const outageTimeout = 25 * time.Second
			start := time.Now()
			for range 100 {
				require.Error(t, read(outageTimeout, errcode.Unavailable.Errorf("the store is down")))
			}
			require.Less(t, time.Since(start), outageTimeout+2*repeatedReadTimeout)
			time.Sleep(gap)
			require.NoError(t, read(latency, nil), "gap %s", gap)
		})
	}
}
