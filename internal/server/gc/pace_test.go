package gc

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRateOfAScheduledCycleFollowsItsBacklog(t *testing.T) {
	for _, testCase := range []struct {
		maxRate, operationCount int
		expectedSeconds         float64
	}{
		{maxRate: 96_000, operationCount: 48_000, expectedSeconds: 4},
		{maxRate: 96_000, operationCount: 516_000, expectedSeconds: 16},
		{maxRate: 96_000, operationCount: 1_380_000, expectedSeconds: 25},
		{maxRate: 2000, operationCount: 48_000, expectedSeconds: 24},
	} {
		synctest.Test(t, func(t *testing.T) {
			p := newPacer(testCase.maxRate)
			p.startRamp()
			start := time.Now()
			for range testCase.operationCount / 100 {
				require.NoError(t, p.waitForOperations(t.Context(), 100))
			}
			require.InDelta(t, testCase.expectedSeconds, time.Since(start).Seconds(), 0.3)
			p.endRamp()
			require.EqualValues(t, testCase.maxRate, p.getRate())
		})
	}
}

func TestOnlyAScheduledCycleYieldsToClients(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPacer(96_000)
		isOverloaded := true
		p.isOverloaded = func() bool { return isOverloaded }
		measureRate := func(ctx context.Context) float64 {
			const operationCount = 48_000
			startTime := time.Now()
			for range operationCount / 100 {
				require.NoError(t, p.waitForOperations(ctx, 100))
			}
			return operationCount / time.Since(startTime).Seconds()
		}
		require.InEpsilon(t, 96_000, measureRate(t.Context()), 0.05)
		p.startRamp()
		require.InEpsilon(t, overloadRate, measureRate(markScheduled(t.Context())), 0.05)
		isOverloaded = false
		require.InEpsilon(t, initialRate, measureRate(markScheduled(t.Context())), 0.05)
	})
}
