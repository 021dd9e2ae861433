package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	// Replicas that lose their leader together campaign in turn, eagerCampaignTicks apart, so that votes do not split.
	eagerCampaignTicks  = 2
	maxBackoffDoublings = 4
	// The long timeout is timeoutFactor election timeouts. A leader always waits that long for its quorum, and a
	// follower does for longTimeoutPeriodTicks after a sign of overload.
	timeoutFactor          = 4
	longTimeoutPeriodTicks = 75 * ElectionTicks
	// A leader that goes silent within its first probationTicks may have been overloaded by the connecting hosts.
	probationTicks = 20 * ElectionTicks
	// resignationTicks covers the followers' long timeout and several elections.
	resignationTicks = 20 * ElectionTicks
	// A replica has an apply backlog if an entry has been committed, and not applied, for backlogTicks.
	backlogTicks = 4
	// maxDeferralTicks covers the other voters' long timeout and several elections.
	maxDeferralTicks = 2 * timeoutFactor * ElectionTicks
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
		r.abandonLeader()
		status = r.raft.BasicStatus()
	}
	isDeferring := r.updateDeferral(status)
	if r.rejoinCheck.phase != Active {
		// Raft gets no tick, so it never campaigns.
		if r.tickCount%heartbeatTicks == 1 {
			r.sendPolls()
		}
		return
	}
	r.passiveTicks = max(r.passiveTicks-1, 0)
	if r.isWaitingForDisks(status) || isDeferring || (r.passiveTicks > 0 && status.Lead == raft.None) {
		return
	}
	for range raftTickCount {
		r.raft.Tick()
	}
	if status.Lead != raft.None || status.RaftState == raft.StateCandidate {
		r.eagerTicks = 0
	}
	if r.eagerTicks > 0 {
		if r.isTurnToCampaign() {
			_ = r.raft.Campaign() // It returns no error for a local campaign.
		}
		r.eagerTicks--
	}
}

// updateDeferral runs once a tick, and reports whether the replica leaves the election to others because of its apply
// backlog. A leader serves nothing before it has applied its log, so the wait costs little even if no other can win.
// The replica still votes.
func (r *Replica) updateDeferral(status raft.BasicStatus) (isDeferring bool) {
	oldestCommit := &r.recentCommits[r.tickCount%backlogTicks]
	hasBacklog := status.Applied < *oldestCommit
	*oldestCommit = status.GetCommit()
	if status.Lead != raft.None {
		r.leaderlessTicks = 0
		return false
	}
	r.leaderlessTicks++
	return hasBacklog && r.leaderlessTicks <= maxDeferralTicks
}

// isTurnToCampaign orders the voters other than the abandoned leader as the membership does.
func (r *Replica) isTurnToCampaign() bool {
	voters := slices.DeleteFunc(r.membership.BuildConfState().GetVoters(), func(id ID) bool {
		return id == r.abandonedLeader
	})
	index := slices.Index(voters, r.id)
	return index >= 0 && (ElectionTicks-r.eagerTicks)%(eagerCampaignTicks*len(voters)) == eagerCampaignTicks*index
}

// Resign is StepDown for a leader that another server should replace: it leaves the next election to the others.
// Raft's own transfer would skip the pre-vote, on which the fence of the rejoin check relies. Instead each server gets
// a message of the next term, so that it need not wait for a timeout.
func (r *Replica) Resign() {
	r.StepDown()
	r.passiveTicks = resignationTicks
	term := r.raft.BasicStatus().GetTerm()
	for _, server := range r.membership.Servers {
		if id := DeriveID(server.Name); id != r.id {
			notice := &raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(r.id), To: &id, Term: &term}
			r.send(Message{To: id, Raft: notice})
		}
	}
}

// observeResignation starts an election if m, which Raft has yet to see, shows that the leader has left its term.
func (r *Replica) observeResignation(m *raftpb.Message) {
	status := r.raft.BasicStatus()
	if m.GetFrom() == status.Lead && m.GetTerm() > status.GetTerm() {
		r.abandonLeader()
		// Every voter may have resigned by now. One that has not still campaigns first.
		r.passiveTicks = min(r.passiveTicks, ElectionTicks)
	}
}

// observeLeader records a message from the leader of term. There are two signs that a silent leader is more likely
// busy than dead, so that replacing it would only add to the load: it has been late before, or its predecessor went
// silent soon after its own election.
func (r *Replica) observeLeader(term uint64) {
	wasSilent := r.lastLeaderTerm != 0 && r.ticksSinceLeader >= ElectionTicks/2
	wasEstablished := r.tickCount-r.leaderStartTick >= probationTicks
	isNewLeader := term != r.lastLeaderTerm
	if wasSilent && (!isNewLeader || !wasEstablished) {
		r.longTimeoutTicks = longTimeoutPeriodTicks
	}
	if isNewLeader {
		r.leaderStartTick = r.tickCount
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
		r.abandonLeader()
	}
}

// abandonLeader makes a follower forget its leader, if it has one, and campaign within a few ticks.
func (r *Replica) abandonLeader() {
	if status := r.raft.BasicStatus(); status.RaftState == raft.StateFollower && status.Lead != raft.None {
		r.stepLocal(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum()})
		r.abandonedLeader = status.Lead
		r.eagerTicks = ElectionTicks
	}
}
