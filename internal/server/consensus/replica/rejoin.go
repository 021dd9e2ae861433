package replica

import (
	"maps"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// barrier is the entry that a leader appended for one incarnation of a restarted replica.
type barrier struct {
	incarnation uint64
	position    Position
}

// advanceRejoinCheck moves the rejoin check as far as the reports and the durable log allow.
func (r *Replica) advanceRejoinCheck() {
	if r.rejoinCheck.phase == Active {
		return
	}
	_, last := r.storage.GetDurableState()
	if r.rejoinCheck.membership.Index < r.membership.Index {
		r.rejoinCheck.membership = r.membership
		r.rejoinCheck.fenceTerm = 0
	}
	_, requiredCount, _ := r.rejoinCheck.membership.listWitnesses(r.id)
	if requiredCount > 0 || r.canLeadAlone() {
		r.raiseTerm(r.rejoinCheck.recoverWithoutLeader(r.id, last.Index == 0))
	}
	if r.rejoinCheck.phase == CatchingUp && last.Compare(r.rejoinCheck.floor) >= 0 {
		r.rejoinCheck = rejoinCheck{phase: Active}
		r.eagerTicks = ElectionTicks
	}
}

// listPeers returns every other server that this replica knows of, in a deterministic order.
func (r *Replica) listPeers() []ID {
	peers := slices.Collect(maps.Keys(r.knownPeers))
	for _, server := range r.rejoinCheck.membership.Servers {
		peers = append(peers, DeriveID(server.Name))
	}
	slices.Sort(peers)
	return slices.DeleteFunc(slices.Compact(peers), func(id ID) bool { return id == r.id })
}

func (r *Replica) sendPolls() {
	for _, id := range r.listPeers() {
		r.send(Message{To: id, Poll: &Poll{FenceTerm: r.rejoinCheck.fenceTerm}})
	}
}

func (r *Replica) handlePoll(m Message) {
	status := r.raft.BasicStatus()
	report := &Report{PollerIncarnation: m.Incarnation, HasLeader: status.Lead != raft.None, Membership: r.membership}
	if !report.HasLeader && m.Poll.FenceTerm > status.GetTerm() {
		r.raiseTerm(m.Poll.FenceTerm)
		// The poller is about to vote again, and this replica may hold the only log that it can vote for.
		r.eagerTicks = ElectionTicks
	}
	// A raised term shows in a later report, once it is durable.
	report.Term, report.Last = r.storage.GetDurableState()
	if _, isMember := r.membership.Find(m.From); isMember && status.RaftState == raft.StateLeader {
		current := r.barriers[m.From]
		if current.incarnation != m.Incarnation || current.position.Term != status.GetTerm() {
			if position, err := r.Propose(nil); err == nil {
				r.barriers[m.From] = barrier{incarnation: m.Incarnation, position: position}
			}
		} else if current.position.Index <= status.GetCommit() {
			report.Barrier = current.position
		}
	}
	r.send(Message{To: m.From, Report: report})
}

func (r *Replica) handleReport(m Message) {
	if r.rejoinCheck.phase != Active && m.Report.PollerIncarnation == r.incarnation {
		delete(r.soleVoter.hasOtherGeneration, m.From)
		r.raiseTerm(r.rejoinCheck.recordReport(m.From, m.Report))
		r.advanceRejoinCheck()
	}
}

// raiseTerm makes the replica a follower without a leader in term, if that is above its own.
func (r *Replica) raiseTerm(term uint64) {
	if term > r.raft.BasicStatus().GetTerm() {
		// Raft adopts the term of any message, and this type has no other effect.
		r.stepLocal(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), Term: &term})
	}
}

// resetProgress makes a leader forget how much of the log the server id has acknowledged. Raft never lowers that
// match index, so it would never resend what an old disk lacks. Removing and adding the server locally resets it,
// and a placeholder that acknowledges nothing keeps the quorum from shrinking in between.
func (r *Replica) resetProgress(id ID) {
	server, isMember := r.membership.Find(id)
	if !isMember || r.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	addition := raftpb.ConfChangeAddNode
	if server.IsLearner {
		addition = raftpb.ConfChangeAddLearnerNode
	}
	r.raft.ApplyConfChange(&raftpb.ConfChange{Type: addition.Enum(), NodeId: new(placeholderID)})
	r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
	r.raft.ApplyConfChange(&raftpb.ConfChange{Type: addition.Enum(), NodeId: &id})
	r.raft.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(placeholderID)})
}
