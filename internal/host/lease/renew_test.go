package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRenewalDelayGrowsWithLatencyWithinTheGraceWindow(t *testing.T) {
	require.Equal(t, time.Second, getRenewalDelay(5*time.Millisecond, 2*time.Minute))
	require.Equal(t, 6*time.Second, getRenewalDelay(300*time.Millisecond, 2*time.Minute))
	require.Equal(t, 15*time.Second, getRenewalDelay(renewalTimeout, 2*time.Minute))
	require.Equal(t, 250*time.Millisecond, getRenewalDelay(renewalTimeout, 2*time.Second))
}
