package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
)

// isolateLeader partitions the leader for tickCount ticks, and reports whether it lost the leadership.
func isolateLeader(t *testing.T, s *simulation, tickCount int) bool {
	leaderCount := len(s.leaders)
	s.isolate(s.orderByRole(t)[0])
	for range tickCount {
		s.runTick(0)
	}
	clear(s.isBlocked)
	s.orderByRole(t)
	return len(s.leaders) > leaderCount
}

func runTicks(s *simulation, tickCount int) {
	for range tickCount {
		s.runTick(0)
	}
}

func TestTimeoutIsLongOnlyAfterASignOfOverload(t *testing.T) {
	const isolationTicks = 3 * ElectionTicks
	for seed := range uint64(10) {
		s := newSimulation(t, seed, 5, false)
		s.orderByRole(t)
		runTicks(s, longTimeoutPeriodTicks)
		require.False(t, isolateLeader(t, s, 3*ElectionTicks/4))
		require.False(t, isolateLeader(t, s, isolationTicks), "a leader that was late gets the long timeout")
		runTicks(s, longTimeoutPeriodTicks)
		require.True(t, isolateLeader(t, s, isolationTicks), "the long timeout has ended")
		require.True(t, isolateLeader(t, s, isolationTicks), "one silent leader is no sign of overload")
		require.False(t, isolateLeader(t, s, isolationTicks), "the predecessor went silent soon after its election")
		require.True(t, isolateLeader(t, s, 2*timeoutFactor*ElectionTicks))
		s.requireNoViolation(t)
	}
}

// countTicksToElection returns how long the simulation takes to get its next leader, up to probationTicks.
func countTicksToElection(s *simulation) (tickCount int) {
	for leaderCount := len(s.leaders); len(s.leaders) == leaderCount && tickCount < probationTicks; tickCount++ {
		s.runTick(0)
	}
	return tickCount
}

func TestSilentLeaderIsReplacedJustAfterOneTimeout(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 3, false)
		s.isolate(s.orderByRole(t)[0])
		require.Less(t, countTicksToElection(s), 3*ElectionTicks/2)
	}
}

func TestResignedLeaderIsReplacedWithoutATimeout(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 5, false)
		isolateLeader(t, s, 3*ElectionTicks/4)
		leader := s.orderByRole(t)[0]
		s.act(leader, (*Replica).Resign)
		require.Less(t, countTicksToElection(s), ElectionTicks/2)
		require.NotSame(t, leader, s.orderByRole(t)[0])
		s.requireNoViolation(t)
	}
}

func TestRestartedServerWithApplyBacklogLeavesElectionToOthers(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 5, false)
		hasLongTimeout := seed%2 == 0
		maxTickCount := 2 * ElectionTicks
		if hasLongTimeout {
			isolateLeader(t, s, 3*ElectionTicks/4)
			maxTickCount += (timeoutFactor - 1) * ElectionTicks
		}
		servers := s.orderByRole(t)
		for _, restarted := range servers[1:4] {
			s.stop(restarted)
			s.start(restarted)
			restarted.isApplierPaused = true
			require.True(t, s.runUntil(s.areAllActive))
		}
		runTicks(s, backlogTicks)
		s.isolate(servers[0])
		require.Less(t, countTicksToElection(s), maxTickCount)
		require.Equal(t, raft.StateLeader, servers[4].replica.GetStatus().RaftState, "seed %d", seed)
		s.requireNoViolation(t)
	}
}

func TestLeaderIsElectedWhenAllServersHaveApplyBacklog(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 3, false)
		leader := s.orderByRole(t)[0]
		for _, server := range s.servers {
			server.isApplierPaused = true
		}
		s.issueRequests()
		runTicks(s, backlogTicks)
		s.isolate(leader)
		require.Less(t, countTicksToElection(s), maxDeferralTicks+2*ElectionTicks)
	}
}

func TestLeaderIsElectedAfterEveryServerHasResigned(t *testing.T) {
	for seed := range uint64(20) {
		s := newSimulation(t, seed, 3, false)
		for range 3 {
			s.act(s.orderByRole(t)[0], (*Replica).Resign)
			require.Less(t, countTicksToElection(s), 4*ElectionTicks, "seed %d", seed)
		}
		s.requireNoViolation(t)
	}
}
