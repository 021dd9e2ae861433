package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// eagerCampaignOdds spreads over a few ticks the campaigns of replicas that lose their leader together.
	eagerCampaignOdds   = 3
	maxBackoffDoublings = 4
	// The long timeout is timeoutFactor election timeouts. A leader always waits that long for its quorum, and a
	// follower does for longTimeoutPeriodTicks after a sign of overload.
	timeoutFactor          = 4
	longTimeoutPeriodTicks = 75 * ElectionTicks
	// resignationTicks covers the followers' long timeout and several elections.
	resignationTicks = 20 * ElectionTicks
)

// Tick advances time by 1/ElectionTicks of the election timeout.
func (r *Replica) Tick() {
	r.tickCount++
	r.advanceRejoinCheck()
	status := r.raft.BasicStatus()
	// Raft is configured with the long timeout, and gets several ticks at once where the short one applies.
	raftTickCount := timeoutFactor
	if status.RaftState == raft.StateLeader || (status.Lead != raft.None && r.longTimeoutTicks > 0) {
		raftTickCount = 1
	}
	r.longTimeoutTicks = max(r.longTimeoutTicks-1, 0)
	r.ticksSinceLeader++
	if r.ticksSinceLeader*raftTickCount >= timeoutFactor*ElectionTicks {
		r.forgetLeader()
	}
	if r.rejoinCheck.phase != Active {
		// Raft gets no tick, so it never campaigns.
		if r.tickCount%heartbeatTicks == 1 {
			r.sendPolls()
		}
		return
	}
	r.passiveTicks = max(r.passiveTicks-1, 0)
	if r.isWaitingForDisks(status) || (r.passiveTicks > 0 && status.Lead == raft.None) {
		return
	}
	for range raftTickCount {
		r.raft.Tick()
	}
	if status.Lead != raft.None || status.RaftState == raft.StateCandidate {
		r.eagerTicks = 0
	}
	if r.eagerTicks > 0 {
		r.eagerTicks--
		if r.random.IntN(eagerCampaignOdds) == 0 {
			_ = r.raft.Campaign() // It returns no error for a local campaign.
		}
	}
}

// Resign is StepDown for a leader that another server should replace: it leaves the next election to the others.
// Raft's own transfer would skip the pre-vote, on which the fence of the rejoin check relies.
func (r *Replica) Resign() {
	r.StepDown()
	r.passiveTicks = resignationTicks
}

// observeLeader records a message from the leader of term. A leader that was late, or that every host is about to
// connect to, is more likely busy than dead, and replacing it would only add to the load.
func (r *Replica) observeLeader(term uint64) {
	if r.lastLeaderTerm != 0 && (term != r.lastLeaderTerm || r.ticksSinceLeader >= ElectionTicks/2) {
		r.longTimeoutTicks = longTimeoutPeriodTicks
	}
	r.ticksSinceLeader = 0
	r.lastLeaderTerm = term
}

// isWaitingForDisks reports whether this tick must not count toward an election timeout. A vote costs the candidate and
// the voter one fsync each, and timing it out would only queue another behind the slow one.
func (r *Replica) isWaitingForDisks(status raft.BasicStatus) bool {
	switch {
	case status.Lead != raft.None:
		r.candidacyCount = 0
	case status.RaftState == raft.StateCandidate:
		if r.candidacyTerm != status.GetTerm() {
			r.candidacyTerm = status.GetTerm()
			r.candidacyCount++
		}
		// A voter's disk cannot be observed, so each candidacy waits twice as long as the one before.
		if r.tickCount%(1<<min(r.candidacyCount-1, maxBackoffDoublings)) != 0 {
			return true
		}
	}
	durableTerm, _ := r.storage.GetDurableState()
	return durableTerm < status.GetTerm()
}

// ReportDisconnect tells the replica that the connection from peer has closed. If that was the leader, the replica
// campaigns without waiting for the election timeout. Pre-vote makes a false positive harmless.
func (r *Replica) ReportDisconnect(peer ID) {
	if r.raft.BasicStatus().Lead == peer {
		r.forgetLeader()
		r.eagerTicks = ElectionTicks
	}
}

func (r *Replica) forgetLeader() {
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateFollower && status.Lead != raft.None {
		r.stepLocal(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
	}
}
