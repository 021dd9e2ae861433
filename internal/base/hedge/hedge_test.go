package hedge

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDelayFollowsTheLatencyWithinItsLimits(t *testing.T) {
	var estimator Estimator
	require.Equal(t, time.Second, estimator.GetDelay(0, time.Second))
	for range 200 {
		estimator.Observe(20 * time.Millisecond)
	}
	require.Equal(t, 30*time.Millisecond, estimator.GetDelay(0, time.Second))
	require.Equal(t, 50*time.Millisecond, estimator.GetDelay(50*time.Millisecond, time.Second))
	for index := range 200 {
		estimator.Observe(time.Duration(1+index%2*38) * time.Millisecond)
	}
	require.Greater(t, estimator.GetDelay(0, time.Second), 80*time.Millisecond, "the same mean with more deviation")
}

func TestBudgetAllowsABurstAndThenARatio(t *testing.T) {
	budget := NewBudget(0.25, 3)
	allowedCount := 0
	for range 101 {
		budget.Deposit()
		if budget.Withdraw() {
			allowedCount++
		}
	}
	require.Equal(t, 3+25, allowedCount)
}
