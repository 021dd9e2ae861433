package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Phase is a replica's progress through the rejoin check. It only advances within one incarnation.
type Phase int

const (
	// LearningTerm is the phase after every start. The replica takes no part in Raft.
	LearningTerm Phase = iota
	// CatchingUp means that the term is safe, but the log may lack entries that the replica once acknowledged.
	CatchingUp
	// Active is an ordinary Raft replica.
	Active
)

func (p Phase) String() string {
	return [...]string{"learning_term", "catching_up", "active"}[p]
}

// fenceDistance is how far a fence lies above the highest term of a majority. A candidate's term is at most one above
// it (see Replica.stepRaft), so no earlier incarnation can have voted or acknowledged in the fence term.
const fenceDistance = 2

// rejoinCheck restores the two invariants that a replica violates when it returns on an old or empty disk: its term and
// its log. A replica cannot tell whether its disk is current, so every start runs the check. There are two ways to
// complete it.
//
// With a leader: the leader appends a barrier entry and commits it while this replica sends no Raft message. That
// quorum excludes this replica, so it proves that no higher term has a leader, and it rejects every candidate that
// holds a forgotten vote. The barrier becomes the floor.
//
// Without a leader: a majority that excludes this replica reports its terms, moves to a fence term above them, and then
// reports its logs. No forgotten vote or acknowledgement can complete a quorum after the fence, and the most up-to-date
// of those logs holds every committed entry. It becomes the floor. This assumes at most one old or empty disk.
//
// The replica is active once its durable log has reached the floor. spec/rejoin.pml models both ways.
type rejoinCheck struct {
	phase Phase
	floor Position
	// canVote is set in a recovery without a leader, where nobody could catch up unless a log at the floor is elected.
	canVote   bool
	fenceTerm uint64
	// membership is the newest one on this disk or in any report.
	membership Membership
	reports    map[ID]*Report
}

// admits reports whether Raft may see m.
func (c *rejoinCheck) admits(m *raftpb.Message) bool {
	switch {
	case c.phase == Active:
		return true
	case c.phase == LearningTerm:
		return false
	case isVoteRequest(m):
		return c.canVote && Position{Term: m.GetLogTerm(), Index: m.GetIndex()}.Compare(c.floor) >= 0
	default:
		return isFromLeader(m)
	}
}

// recordReport returns the term that the replica must adopt, or zero.
func (c *rejoinCheck) recordReport(from ID, report *Report) (term uint64) {
	c.reports[from] = report
	if report.Membership.Index > c.membership.Index {
		c.membership = report.Membership
		c.fenceTerm = 0
	}
	if c.phase == LearningTerm && report.Barrier.Index != 0 {
		c.phase = CatchingUp
		c.floor = report.Barrier
		return report.Barrier.Term
	}
	return 0
}

// recoverWithoutLeader evaluates the reports so far, and returns the term that the replica must adopt, or zero.
func (c *rejoinCheck) recoverWithoutLeader(self ID, isEmpty bool) (term uint64) {
	if c.fenceTerm == 0 {
		reports, _, isEnough := c.selectReports(self, isEmpty, func(report *Report) bool { return !report.HasLeader })
		if !isEnough {
			return 0
		}
		for _, report := range reports {
			c.fenceTerm = max(c.fenceTerm, report.Term+fenceDistance)
		}
	}
	reports, requiredCount, isEnough := c.selectReports(self, isEmpty, func(report *Report) bool {
		return report.Term >= c.fenceTerm
	})
	if !isEnough {
		return 0
	}
	c.phase = CatchingUp
	c.canVote = true
	c.floor = Position{}
	if requiredCount > 0 {
		// Any majority gives a safe floor. The lowest one leaves the most candidates.
		slices.SortFunc(reports, func(a, b *Report) int { return a.Last.Compare(b.Last) })
		c.floor = reports[requiredCount-1].Last
	}
	return c.fenceTerm
}

// selectReports returns the witnesses' reports that match. An empty disk is known to have lost its data,
// so at most one takes part, this replica's own included. Learners start empty, and count as one such disk together.
func (c *rejoinCheck) selectReports(
	self ID, isEmpty bool, matches func(*Report) bool,
) (reports []*Report, requiredCount int, isEnough bool) {
	witnesses, requiredCount, isVoter := c.membership.listWitnesses(self)
	hasEmptyVoter := isEmpty
	for _, id := range witnesses {
		report := c.reports[id]
		if report == nil || !matches(report) || (report.Last.Index == 0 && hasEmptyVoter) {
			continue
		}
		// The voters precede the learners in witnesses.
		server, _ := c.membership.Find(id)
		hasEmptyVoter = hasEmptyVoter || (report.Last.Index == 0 && !server.IsLearner)
		reports = append(reports, report)
	}
	isAloneAndEmpty := isEmpty && requiredCount == 0
	return reports, requiredCount, isVoter && !isAloneAndEmpty && len(reports) >= requiredCount
}
