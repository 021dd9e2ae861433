// Package replica is the protocol of one replica: Raft behind the rejoin check.
// It has no goroutine, clock or I/O. Its caller supplies ticks and messages, and carries out its Output.
package replica

import (
	"fmt"
	"log/slog"
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// ElectionTicks is the election timeout. A follower campaigns a few ticks after one of them without a leader.
	ElectionTicks  = 20
	heartbeatTicks = 2

	maxAppendBytes      = 1 << 20
	maxApplyBytes       = 8 << 20
	maxInflightMessages = 256
	maxInflightBytes    = 16 << 20
)

// Storage is the replica's log. It shows a write only once that is durable.
type Storage interface {
	raft.Storage
	// GetDurableState returns the term and the last entry of one instant.
	GetDurableState() (term uint64, last Position)
}

// Config describes one incarnation of a replica.
type Config struct {
	ID      ID
	Storage Storage
	// Applied is the last entry in the state machine, and Membership the one in force there.
	Applied    uint64
	Membership Membership
	// Peers are servers to poll besides the members.
	Peers []ID
	// ConfiguredServers may have joined after this disk was written.
	ConfiguredServers []ID
	// StartsAlone lets a sole voter lead without a report from another server.
	StartsAlone bool
	// Incarnation is not zero, and differs from that of every earlier start.
	Incarnation uint64
	Logger      *slog.Logger
	// SkipsRejoinCheck is a deliberate bug, with which tests prove that they detect a lost write.
	SkipsRejoinCheck bool
}

// Output is the work that a replica asks of its caller.
type Output struct {
	Messages []Message
	// Appends are MsgStorageAppend and Applies are MsgStorageApply requests. The caller performs each list in order,
	// and passes every finished request to Complete.
	Appends, Applies []*raftpb.Message
	ReadStates       []raft.ReadState
}

// Replica is the protocol state of one server. It is not safe for concurrent use.
//
// It has no goroutine and no clock: ticks and messages are its inputs, and TakeOutput returns their effects. Until its
// Phase is Active, rejoinCheck decides which messages reach Raft.
type Replica struct {
	id          ID
	incarnation uint64
	raft        *raft.RawNode
	storage     Storage
	logger      *slog.Logger
	membership  Membership
	rejoinCheck rejoinCheck
	output      Output

	// knownPeers holds the incarnation of each peer's latest Raft message, or zero.
	knownPeers map[ID]uint64
	barriers   map[ID]barrier
	soleVoter  soleVoterCheck
	// last is the last entry handed to storage.
	last Position

	tickCount        uint64
	ticksSinceLeader int
	// longTimeoutTicks is how much longer the replica gives its leader the long timeout.
	longTimeoutTicks int
	// lastLeaderTerm is that of the replica's latest leader, whose first message came at leaderStartTick.
	lastLeaderTerm, leaderStartTick uint64
	// eagerTicks is how much longer the replica campaigns without a timeout, having lost abandonedLeader.
	eagerTicks      int
	abandonedLeader ID
	// passiveTicks is how much longer the replica does not campaign, after Resign.
	passiveTicks int
	// recentCommits holds the commit index at each of the last ticks, and leaderlessTicks counts those with no leader.
	recentCommits   [backlogTicks]uint64
	leaderlessTicks int
	// candidacyCount counts this replica's terms as a candidate since it last knew a leader. candidacyTerm is the
	// latest.
	candidacyCount int
	candidacyTerm  uint64
}

// New returns a replica that has yet to pass the rejoin check.
func New(config Config) (*Replica, error) {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        config.ID,
		ElectionTick:              timeoutFactor * ElectionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   config.Storage,
		Applied:                   config.Applied,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  maxApplyBytes,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(config.Logger),
	})
	if err != nil {
		return nil, fmt.Errorf("start Raft: %w", err)
	}
	r := &Replica{
		id: config.ID, incarnation: config.Incarnation, raft: node, storage: config.Storage,
		logger: config.Logger, membership: config.Membership,
		rejoinCheck: rejoinCheck{membership: config.Membership, reports: map[ID]*Report{}},
		knownPeers:  map[ID]uint64{},
		barriers:    map[ID]barrier{},
		soleVoter: soleVoterCheck{
			configured: config.ConfiguredServers, startsAlone: config.StartsAlone, hasOtherGeneration: map[ID]bool{},
		},
	}
	for _, id := range slices.Concat(config.Peers, config.ConfiguredServers) {
		r.knownPeers[id] = 0
	}
	if config.SkipsRejoinCheck {
		r.rejoinCheck.phase = Active
	}
	return r, nil
}

// Step handles a message from another replica.
func (r *Replica) Step(m Message) {
	if _, isKnown := r.knownPeers[m.From]; !isKnown {
		r.knownPeers[m.From] = 0
	}
	switch {
	case m.Poll != nil:
		r.handlePoll(m)
	case m.Report != nil:
		r.handleReport(m)
	case r.rejoinCheck.admits(m.Raft):
		if previous := r.knownPeers[m.From]; previous != m.Incarnation {
			r.knownPeers[m.From] = m.Incarnation
			if previous != 0 {
				r.resetProgress(m.From)
			}
		}
		r.stepRaft(m.Raft)
	}
}

func (r *Replica) stepRaft(m *raftpb.Message) {
	switch m.GetType() {
	case raftpb.MsgPreVote:
		// A majority thus holds at least the term before any candidate's, which bounds what a fence must exceed.
		r.raiseTerm(max(m.GetTerm(), 1) - 1)
	case raftpb.MsgVote:
		r.eagerTicks = 0
	case raftpb.MsgHeartbeatResp:
		r.observeResignation(m)
	case raftpb.MsgHeartbeat:
		// Raft trusts a heartbeat's commit index, but the leader may have derived it from an earlier incarnation's log.
		// An entry of the leader's own term at that index proves that the logs agree up to it.
		if term, err := r.storage.Term(m.GetCommit()); err != nil || term != m.GetTerm() {
			m.Commit = nil
		}
		if r.rejoinCheck.phase != Active {
			m.Context = nil // The response must not confirm a read.
		}
	default:
	}
	r.stepLocal(m)
	if isFromLeader(m) && r.raft.BasicStatus().Lead == m.GetFrom() {
		r.observeLeader(m.GetTerm())
	}
}

// stepLocal passes m to Raft, which rejects only messages that are safe to lose.
func (r *Replica) stepLocal(m *raftpb.Message) {
	if err := r.raft.Step(m); err != nil {
		r.logger.Debug("Raft rejected a message", "type", m.GetType(), "error", err)
	}
}

// Complete delivers the responses of a finished request from Output.Appends or Output.Applies.
func (r *Replica) Complete(request *raftpb.Message) {
	for _, response := range request.GetResponses() {
		if response.GetTo() == r.id {
			r.stepLocal(response)
		} else {
			r.send(Message{To: response.GetTo(), Raft: response})
		}
	}
}

// TakeOutput returns the work that has accumulated since the last call.
func (r *Replica) TakeOutput() Output {
	r.collectOutput()
	output := r.output
	r.output = Output{}
	return output
}

func (r *Replica) collectOutput() {
	for r.raft.HasReady() {
		ready := r.raft.Ready()
		if count := len(ready.Entries); count > 0 {
			r.last = Position{Term: ready.Entries[count-1].GetTerm(), Index: ready.Entries[count-1].GetIndex()}
		}
		r.output.ReadStates = append(r.output.ReadStates, ready.ReadStates...)
		for _, m := range ready.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				r.output.Appends = append(r.output.Appends, m)
			case raft.LocalApplyThread:
				r.output.Applies = append(r.output.Applies, m)
			case placeholderID:
			default:
				r.send(Message{To: m.GetTo(), Raft: m})
			}
		}
	}
}

func (r *Replica) send(m Message) {
	m.From = r.id
	m.Incarnation = r.incarnation
	r.output.Messages = append(r.output.Messages, m)
}

// Propose appends an entry as leader, and returns its position.
func (r *Replica) Propose(data []byte) (Position, error) {
	err := r.raft.Propose(data)
	r.collectOutput()
	return r.last, err
}

// ProposeConfChange appends a membership change as leader. Raft replaces it by an empty entry while another is
// unapplied.
func (r *Replica) ProposeConfChange(change *raftpb.ConfChange) (Position, error) {
	err := r.raft.ProposeConfChange(change)
	r.collectOutput()
	return r.last, err
}

// ApplyConfChange puts an applied change into force, before Complete. membership is its result.
func (r *Replica) ApplyConfChange(change *raftpb.ConfChange, membership Membership) {
	// A snapshot may have overtaken the entry while it was being applied.
	if membership.Index > r.membership.Index {
		r.raft.ApplyConfChange(change)
		r.membership = membership
	}
}

// StepSnapshot handles a MsgSnap whose state has the given membership, and reports whether Raft will install it.
func (r *Replica) StepSnapshot(m Message, membership Membership) bool {
	r.collectOutput()
	firstNew := len(r.output.Appends)
	r.Step(m)
	r.collectOutput()
	for _, request := range r.output.Appends[firstNew:] {
		if request.GetSnapshot() != nil {
			r.membership = membership
			return true
		}
	}
	return false
}

// RequestReadIndex asks a quorum to confirm this leader. A ReadState with the given context follows if it does.
func (r *Replica) RequestReadIndex(context []byte) { r.raft.ReadIndex(context) }

// ReportSnapshot tells a leader that the transfer of a snapshot to peer has ended.
func (r *Replica) ReportSnapshot(peer ID, status raft.SnapshotStatus) {
	r.raft.ReportSnapshot(peer, status)
}

// ReportUnreachable tells a leader that messages to peer were lost.
func (r *Replica) ReportUnreachable(peer ID) { r.raft.ReportUnreachable(peer) }

// StepDown gives up leadership by moving to the next term.
func (r *Replica) StepDown() { r.raiseTerm(r.raft.BasicStatus().GetTerm() + 1) }

// GetStatus returns Raft's term, role, leader and indexes.
func (r *Replica) GetStatus() raft.BasicStatus { return r.raft.BasicStatus() }

// GetPhase returns the progress through the rejoin check.
func (r *Replica) GetPhase() Phase { return r.rejoinCheck.phase }

// GetMembership returns the membership that Raft uses.
func (r *Replica) GetMembership() Membership { return r.membership }

// GetProgress returns what a leader knows of each server's log.
func (r *Replica) GetProgress() map[ID]tracker.Progress {
	all := map[ID]tracker.Progress{}
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) { all[id] = progress })
	return all
}
