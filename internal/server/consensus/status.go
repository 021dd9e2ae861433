package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// reachabilityTicks is how long a member counts as reachable after its last message.
const reachabilityTicks = 2 * replica.ElectionTicks

// Leadership is one server's view of the leader. Only ReadBarrier and Propose prove it.
type Leadership struct {
	Term uint64
	// IsLeader is set once this server leads Term and has applied every entry of earlier terms.
	IsLeader bool
	// Leader is the zero Member if none is known.
	Leader Member
}

type leadershipWatch struct {
	Leadership
	changed chan struct{}
}

// Status describes one server. It is refreshed four times per election timeout.
type Status struct {
	Name string
	Leadership
	// Role is "leader", "follower", "candidate", "learner", "rejoining" or "removed".
	Role string
	// RejoinPhase is "learning_term", "catching_up" or "active". Only an active server votes and counts toward a
	// quorum.
	RejoinPhase string
	// These are indexes of log entries, each of which holds many commands.
	FirstIndex, LastIndex, CommitIndex, AppliedIndex uint64
	LogBytes                                         uint64
	// Members is empty until a server with an empty disk has received a snapshot.
	Members []MemberStatus
	// RefreshedAt is a time at which the other fields were current.
	RefreshedAt time.Time
}

// MemberStatus describes one member. Only a leader sets the fields after IsLearner.
type MemberStatus struct {
	Member
	IsLearner bool
	// IsReachable means that the member takes part in the protocol, and responded within two election timeouts.
	IsReachable         bool
	IsReceivingSnapshot bool
	// IsRejoining means that the member has restarted, and is not known to have passed the rejoin check.
	IsRejoining bool
	// MatchIndex is the last entry that the member has acknowledged.
	MatchIndex uint64
}

// GetLeadership returns the current Leadership, and a channel that is closed when it changes.
// A leader that was deposed and elected again shows a different Term.
func (n *Node) GetLeadership() (leadership Leadership, changed <-chan struct{}) {
	watch := n.leadership.Load()
	return watch.Leadership, watch.changed
}

// GetStatus never blocks. The caller must not modify the result's Members.
func (n *Node) GetStatus() Status { return *n.status.Load() }

// publishLeadership reports whether leadership differs from the previous one.
func (n *Node) publishLeadership(leadership Leadership) bool {
	previous := n.leadership.Load()
	if previous.Leadership == leadership {
		return false
	}
	n.leadership.Store(&leadershipWatch{Leadership: leadership, changed: make(chan struct{})})
	close(previous.changed)
	if leadership.Leader.Name != previous.Leader.Name {
		n.config.Logger.Info("the leader changed", "leader", leadership.Leader.Name, "term", leadership.Term)
		if leadership.Leader.Name != "" {
			n.metrics.leaderChanges.Inc()
		}
	}
	return true
}

// updateLeadership follows every step that may have changed the term, the role or the membership.
func (l *loop) updateLeadership() {
	n := l.node
	status := l.replica.GetStatus()
	membership := l.replica.GetMembership()
	isMembershipNew := membership.Index != l.membershipIndex
	if isMembershipNew {
		l.membershipIndex = membership.Index
		n.transport.SetMembers(membership.Servers)
		n.config.Logger.Info("the membership is in force", "index", membership.Index, "servers", membership.Servers)
	}
	var leaderTerm uint64
	if status.RaftState == raft.StateLeader {
		leaderTerm = status.GetTerm()
	}
	leadership := Leadership{Term: status.GetTerm(), IsLeader: leaderTerm != 0 && l.applied.Term == leaderTerm}
	leadership.Leader.Name, leadership.Leader.Address = n.transport.Resolve(status.Lead)
	isLeadershipNew := n.publishLeadership(leadership)
	if leaderTerm != l.leaderTerm {
		l.leaderTerm = leaderTerm
		l.pendingChangeIndex = 0
		l.lastContactTicks = map[replica.ID]int{}
		l.lastPollTicks = map[replica.ID]int{}
		l.followerPausePercents = map[replica.ID]uint64{}
		l.abandonProposals()
		l.reads.fail(n.newNotLeaderError())
		for _, cancel := range l.snapshotSenders {
			cancel()
		}
	}
	if isLeadershipNew || isMembershipNew {
		l.publishStatus()
	}
}

// recordPeerContact notes a message that shows that its sender takes part in the protocol.
func (l *loop) recordPeerContact(m replica.Message) {
	if l.leaderTerm != 0 && m.Raft.GetTerm() == l.leaderTerm {
		l.lastContactTicks[m.From] = l.tickCount
		l.recordPausePercent(m)
	}
	if l.leaderTerm != 0 && m.Poll != nil {
		wasRejoining := l.isRejoining(m.From)
		l.lastPollTicks[m.From] = l.tickCount
		if !wasRejoining {
			l.publishStatus()
		}
	}
}

// recordDisconnect keeps the messages of a process that has ended from counting for the next one.
func (l *loop) recordDisconnect(id replica.ID) {
	delete(l.lastContactTicks, id)
	delete(l.lastPollTicks, id)
	l.publishStatus()
}

// isRejoining holds from a poll until the member has responded for several poll intervals without one.
func (l *loop) isRejoining(id replica.ID) bool {
	tick, hasPolled := l.lastPollTicks[id]
	return hasPolled && l.lastContactTicks[id]-tick < replica.ElectionTicks/2 &&
		l.tickCount-max(tick, l.lastContactTicks[id]) <= reachabilityTicks
}

// isReachable is meaningful on a leader only.
func (l *loop) isReachable(id replica.ID) bool {
	tick, hasContact := l.lastContactTicks[id]
	return id == l.replica.GetStatus().ID || (hasContact && l.tickCount-tick <= reachabilityTicks)
}

func (l *loop) publishStatus() {
	n := l.node
	raftStatus := l.replica.GetStatus()
	progress := l.replica.GetProgress()
	status := &Status{
		RefreshedAt:  time.Now(),
		Name:         n.config.Name,
		Role:         l.describeRole(),
		RejoinPhase:  l.replica.GetPhase().String(),
		CommitIndex:  raftStatus.GetCommit(),
		AppliedIndex: l.applied.Index,
		LogBytes:     n.directory.Log.GetRetainedBytes(),
	}
	status.Leadership, _ = n.GetLeadership()
	status.FirstIndex, _ = n.directory.Log.FirstIndex() // Neither can fail.
	status.LastIndex, _ = n.directory.Log.LastIndex()
	for _, server := range l.replica.GetMembership().Servers {
		id := replica.DeriveID(server.Name)
		member := MemberStatus{IsLearner: server.IsLearner}
		member.Name, member.Address = n.transport.Resolve(id)
		if l.leaderTerm != 0 {
			member.IsReachable = l.isReachable(id)
			member.IsRejoining = l.isRejoining(id)
			member.MatchIndex = progress[id].Match
			member.IsReceivingSnapshot = progress[id].State == tracker.StateSnapshot
		}
		status.Members = append(status.Members, member)
	}
	if previous := n.status.Swap(status); previous.RejoinPhase != status.RejoinPhase {
		n.config.Logger.Info(
			"the rejoin phase changed",
			"phase", status.RejoinPhase, "term", status.Term, "last_index", status.LastIndex,
		)
	}
}

func (l *loop) describeRole() string {
	status := l.replica.GetStatus()
	server, isMember := l.replica.GetMembership().Find(status.ID)
	switch {
	case l.replica.GetPhase() != replica.Active:
		return "rejoining"
	case !isMember:
		return "removed"
	case server.IsLearner:
		return "learner"
	case status.RaftState == raft.StateLeader:
		return "leader"
	case status.RaftState == raft.StateFollower:
		return "follower"
	default:
		return "candidate"
	}
}
