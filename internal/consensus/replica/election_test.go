package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// silenceLeader cuts the leader off for tickCount ticks, and reports whether it lost its office.
func silenceLeader(t *testing.T, s *simulation, tickCount int) bool {
	leaderCount := len(s.leaders)
	s.isolate(s.orderByRole(t)[0])
	for range tickCount {
		s.runTick(0)
	}
	clear(s.isBlocked)
	s.orderByRole(t)
	return len(s.leaders) > leaderCount
}

func TestTimeoutIsLongOnlyAfterASignOfOverload(t *testing.T) {
	const silenceTicks = 3 * ElectionTicks
	for seed := range uint64(10) {
		s := newSimulation(t, seed, 5, false)
		waitForShortTimeout := func() {
			for range longTimeoutPeriodTicks {
				s.runTick(0)
			}
		}
		s.orderByRole(t)
		waitForShortTimeout()
		require.False(t, silenceLeader(t, s, 3*ElectionTicks/4))
		require.False(t, silenceLeader(t, s, silenceTicks), "a leader that was late gets the long timeout")
		waitForShortTimeout()
		require.True(t, silenceLeader(t, s, silenceTicks), "the long timeout has ended")
		require.False(t, silenceLeader(t, s, silenceTicks), "a new leader gets the long timeout")
		require.True(t, silenceLeader(t, s, 2*timeoutFactor*ElectionTicks))
		s.requireNoViolation(t)
	}
}
