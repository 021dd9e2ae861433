package replica

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// runOldDiskSequence lets A and B commit while C is down. Then A dies, B returns on an old disk, and C returns.
func runOldDiskSequence(t *testing.T, skipsRejoinCheck bool) (s *simulation, a *simulatedServer) {
	t.Helper()
	s = newSimulation(t, 1, 3, skipsRejoinCheck)
	servers := s.orderByRole(t)
	a = servers[0]
	b := servers[1]
	c := servers[2]
	oldDisk := b.disk.clone()
	s.stop(c)
	if !s.commitEntries() {
		t.Fatal("two of three servers committed nothing")
	}
	s.stop(a)
	s.network = nil
	b.disk = oldDisk
	s.start(b)
	s.start(c)
	return s, a
}

func TestOldDiskLosesEntriesWithoutRejoinCheck(t *testing.T) {
	s, _ := runOldDiskSequence(t, true)
	s.commitEntries()
	if len(s.violations) == 0 {
		t.Fatal("the known loss was not detected")
	}
}

func TestOldDiskWaitsForMajorityPlusOne(t *testing.T) {
	s, a := runOldDiskSequence(t, false)
	if s.commitEntries() {
		t.Fatal("two restarted servers of three committed entries")
	}
	s.start(a)
	s.orderByRole(t)
	s.requireNoViolation(t)
}

func TestRestartedServerDoesNotSustainDeposedLeader(t *testing.T) {
	s := newSimulation(t, 1, 3, false)
	servers := s.orderByRole(t)
	deposed := servers[0]
	reverted := servers[1]
	other := servers[2]
	// The leader is paused while the others elect and commit.
	oldDisk := reverted.disk.clone()
	paused := deposed.replica
	deposed.replica = nil
	if !s.commitEntries() {
		t.Fatal("the followers committed nothing")
	}
	s.isolate(other)
	s.stop(other)
	reverted.disk = oldDisk
	deposed.replica = paused
	s.start(reverted)
	readCount := s.readCount
	if s.commitEntries() || s.readCount != readCount || reverted.replica.GetPhase() != LearningTerm {
		t.Fatalf(
			"the deposed leader served requests, with the restarted server in phase %s", reverted.replica.GetPhase(),
		)
	}
	s.requireNoViolation(t)
}

func TestRecoveryWithoutLeader(t *testing.T) {
	for _, test := range []struct {
		name                           string
		size, returnedCount, wipeCount int
		recovers                       bool
	}{
		{"1 of 1", 1, 1, 0, true},
		{"1 of 1, empty", 1, 1, 1, false},
		{"2 of 3", 3, 2, 0, false},
		{"3 of 3", 3, 3, 0, true},
		{"3 of 3, one empty", 3, 3, 1, true},
		{"3 of 3, two empty", 3, 3, 2, false},
		{"3 of 3, all empty", 3, 3, 3, false},
		{"3 of 5", 5, 3, 0, false},
		{"4 of 5", 5, 4, 0, true},
		{"4 of 5, one empty", 5, 4, 1, true},
		{"4 of 5, two empty", 5, 4, 2, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1, test.size, false)
			for index, server := range s.orderByRole(t) {
				s.stop(server)
				if index < test.wipeCount {
					server.disk = simulatedDisk{raft.NewMemoryStorage()}
				}
				if index < test.returnedCount {
					s.start(server)
				}
			}
			if recovered := s.commitEntries(); recovered != test.recovers {
				t.Fatalf("recovered = %t, expected %t", recovered, test.recovers)
			}
			s.requireNoViolation(t)
		})
	}
}

func TestRejoinKeepsLeaderAndTerm(t *testing.T) {
	s := newSimulation(t, 1, 3, false)
	servers := s.orderByRole(t)
	term := servers[0].replica.GetStatus().GetTerm()
	oldDisk := servers[1].disk.clone()
	for _, disk := range []simulatedDisk{servers[1].disk, oldDisk, {raft.NewMemoryStorage()}} {
		s.commitEntries()
		servers[1].disk = disk
		s.start(servers[1])
		if s.orderByRole(t)[0] != servers[0] || servers[0].replica.GetStatus().GetTerm() != term {
			t.Fatalf("the rejoin ended term %d", term)
		}
	}
	s.requireNoViolation(t)
}

func TestOneWayPartitions(t *testing.T) {
	for _, test := range []struct {
		name      string
		links     [][2]int // 0 is the leader.
		keepsTerm bool
	}{
		{name: "follower receives nothing", links: [][2]int{{0, 1}, {2, 1}}, keepsTerm: true},
		{name: "follower receives nothing from the leader", links: [][2]int{{0, 1}}, keepsTerm: true},
		{name: "all messages of a follower are lost", links: [][2]int{{1, 0}, {1, 2}}, keepsTerm: true},
		{name: "leader receives nothing", links: [][2]int{{1, 0}, {2, 0}}},
		{name: "all messages of the leader are lost", links: [][2]int{{0, 1}, {0, 2}}},
	} {
		t.Run(test.name, func(t *testing.T) {
			s := newSimulation(t, 1, 3, false)
			servers := s.orderByRole(t)
			leaderCount := len(s.leaders)
			for _, link := range test.links {
				s.isBlocked[[2]ID{servers[link[0]].id, servers[link[1]].id}] = true
			}
			s.runUntil(func() bool { return false })
			if !s.commitEntries() {
				t.Fatal("nothing commits during the partition")
			}
			clear(s.isBlocked)
			s.orderByRole(t)
			expected := leaderCount + 1
			if test.keepsTerm {
				expected = leaderCount
			}
			if len(s.leaders) != expected {
				t.Fatalf("%d terms had a leader, expected %d", len(s.leaders), expected)
			}
			s.requireNoViolation(t)
		})
	}
}

func TestSlowDisksStillElectLeader(t *testing.T) {
	s := newSimulation(t, 1, 3, false)
	servers := s.orderByRole(t)
	// Only the server with the longer log can win, and its voter has the slower disk.
	candidate := servers[1]
	voter := servers[2]
	s.isolate(voter)
	s.commitEntries()
	s.stop(servers[0])
	clear(s.isBlocked)
	s.network = nil
	syncTicks := map[*simulatedServer]int{candidate: 3 * ElectionTicks, voter: 8 * ElectionTicks}
	waitedTicks := map[*simulatedServer]int{}
	leaderCount := len(s.leaders)
	for tick := 0; len(s.leaders) == leaderCount; tick++ {
		if tick == 200*ElectionTicks {
			t.Fatal("no leader was elected")
		}
		for _, server := range servers[1:] {
			s.act(server, (*Replica).Tick)
			waitedTicks[server]++
			hasWrite := slices.ContainsFunc(server.unsynced, func(request *raftpb.Message) bool {
				return request.GetTerm() != 0
			})
			if !hasWrite || waitedTicks[server] >= syncTicks[server] {
				s.sync(server)
				waitedTicks[server] = 0
			}
		}
		for len(s.network) > 0 {
			m := s.network[0]
			s.network = s.network[1:]
			s.deliver(m)
		}
	}
}

func TestPreVoteRaisesTermToCandidates(t *testing.T) {
	s := newSimulation(t, 1, 3, false)
	servers := s.orderByRole(t)
	from := servers[1]
	to := servers[2]
	s.deliver(Message{From: from.id, To: to.id, Incarnation: from.replica.incarnation, Raft: &raftpb.Message{
		Type: raftpb.MsgPreVote.Enum(), From: &from.id, To: &to.id, Term: new(uint64(100)),
	}})
	s.sync(to)
	if term, _ := to.disk.GetDurableState(); term != 99 {
		t.Fatalf("a pre-vote for term 100 left the voter in term %d, expected 99", term)
	}
}

// The scenario needs five servers: an acknowledgement that its sender has forgotten completes a quorum
// only after the sender has asked the others for their logs.
func TestFenceStopsQuorumWithForgottenAcknowledgement(t *testing.T) {
	s := newSimulation(t, 1, 5, false)
	servers := s.orderByRole(t)
	leader := servers[0]
	reverted := servers[1]
	oldDisk := reverted.disk.clone()
	for _, server := range servers[2:] {
		s.isBlocked[[2]ID{leader.id, server.id}] = true
	}
	for range 5 {
		s.issueRequests()
		s.runTick(0)
	}
	paused := leader.replica
	leader.replica = nil
	reverted.disk = oldDisk
	s.start(reverted)
	// The others have no leader, and only the restarted server's clock runs, so they elect none.
	for _, server := range servers[2:] {
		s.act(server, (*Replica).abandonLeader)
	}
	for tick := 0; reverted.replica.GetPhase() == LearningTerm; tick++ {
		if tick == 10*ElectionTicks {
			t.Fatal("four of five servers did not finish a recovery")
		}
		s.act(reverted, (*Replica).Tick)
		s.exchangeMessages(0)
	}
	entryCount := len(s.history)
	leader.replica = paused
	clear(s.isBlocked)
	s.isBlocked[[2]ID{leader.id, reverted.id}] = true
	for range heartbeatTicks + 5 {
		s.act(leader, (*Replica).Tick)
		s.exchangeMessages(0)
	}
	if len(s.history) != entryCount {
		t.Fatalf("the old leader committed %d entries after the recovery", len(s.history)-entryCount)
	}
}
