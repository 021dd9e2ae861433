package restore

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestoreDoesNotWaitForTheClockOfAnotherHost(t *testing.T) {
	end := time.Now().Add(26 * time.Minute)
	synctest.Test(t, func(t *testing.T) {
		startTime := time.Now()
		waitForCoarseClock(end)
		require.Zero(t, time.Since(startTime), "only a sleep advances the test's clock")
	})
}
