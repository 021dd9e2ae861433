package replica

import (
	"cmp"

	"go.etcd.io/raft/v3/raftpb"
)

// Position identifies a log entry.
type Position struct {
	Term  uint64 `json:"term"`
	Index uint64 `json:"index"`
}

// Compare orders logs by their last entries, as a Raft voter does.
func (p Position) Compare(other Position) int {
	return cmp.Or(cmp.Compare(p.Term, other.Term), cmp.Compare(p.Index, other.Index))
}

// Message goes from one replica to another, and may be lost, delayed or duplicated.
// Exactly one of Raft, Poll and Report is set.
type Message struct {
	From, To ID
	// Incarnation is the sender's. It differs after every restart.
	Incarnation uint64

	Raft   *raftpb.Message
	Poll   *Poll
	Report *Report
}

// Poll is what a restarted replica sends to all others until it has rejoined.
type Poll struct {
	// FenceTerm, unless zero, asks a receiver that has no leader to leave all lower terms.
	FenceTerm uint64 `json:"fence_term"`
}

// Report replies to a Poll with the receiver's durable state.
type Report struct {
	// PollerIncarnation proves that the report was made after the poller's restart.
	PollerIncarnation uint64     `json:"poller_incarnation"`
	Term              uint64     `json:"term"`
	Last              Position   `json:"last"`
	HasLeader         bool       `json:"has_leader"`
	Membership        Membership `json:"membership"`
	// Barrier, unless zero, is an entry that the sender appended as leader after that restart, and has committed.
	Barrier Position `json:"barrier"`
}

// isFromLeader reports whether only a leader sends messages of m's type.
func isFromLeader(m *raftpb.Message) bool {
	kind := m.GetType()
	return kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
}

func isVoteRequest(m *raftpb.Message) bool {
	return m.GetType() == raftpb.MsgVote || m.GetType() == raftpb.MsgPreVote
}
