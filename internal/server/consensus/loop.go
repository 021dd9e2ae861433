package consensus

import (
	"context"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

const (
	// maintenanceTicks is the period of status updates, promotions and log truncation.
	maintenanceTicks = 5
	// maxStalledTicks is how long a leader waits for one log write before it lets another server lead.
	maxStalledTicks = 10 * replica.ElectionTicks
)

// loop is the state that only the node's protocol goroutine touches.
type loop struct {
	node    *Node
	replica *replica.Replica
	applied replica.Position
	// leaderTerm is the term that this replica leads, or zero.
	leaderTerm uint64
	// membershipIndex identifies the membership that the transport knows.
	membershipIndex uint64

	// The work that waits for the appender and the applier. Raft's flow control bounds both.
	nextAppend appendWork
	nextApply  []*raftpb.Message
	// isAppending and isApplying are set while the worker holds a request.
	isAppending, isApplying bool
	stalledTicks, tickCount int
	diskLag                 diskLag
	pauses                  pauseLog
	// followerPausePercents holds what each follower last reported to this leader of its own pauses.
	followerPausePercents map[replica.ID]uint64

	proposed []proposedEntry
	reads    readQueue
	// pendingChangeIndex is the last membership change that this leader proposed.
	pendingChangeIndex uint64
	// promotionIndex is the commit index at the previous maintenance, which a learner must reach.
	promotionIndex uint64

	snapshotSenders map[replica.ID]context.CancelFunc
	// receivedState is a snapshot that Raft has accepted, until the appender takes it.
	receivedState *storage.State
	// lastContactTicks holds the tick of each follower's latest message to this leader.
	lastContactTicks map[replica.ID]int
	// lastPollTicks is the same for polls, which a server sends until it has rejoined.
	lastPollTicks map[replica.ID]int
}

func (l *loop) run(appends chan<- appendWork, applies chan<- applyWork) {
	n := l.node
	defer close(n.loopDone)
	defer close(appends)
	defer close(applies)
	// A ticker drops ticks while the process is starved or paused, so a replica does not count its own delay as a
	// peer's timeout.
	ticker := time.NewTicker(n.config.ElectionTimeout / replica.ElectionTicks)
	defer ticker.Stop()
	for {
		// A nil channel disables its case.
		var proposals <-chan *proposal
		if len(l.proposed) < maxProposedEntries {
			proposals = n.proposals
		}
		var reads <-chan *read
		if !l.reads.isFull() {
			reads = n.reads
		}
		select {
		case event := <-n.events:
			event(l)
			l.runQueuedEvents()
		case first := <-proposals:
			l.proposeBatch(first)
		case first := <-reads:
			l.confirmBatch(first)
		case <-ticker.C:
			// A heartbeat that is already here must count before the timeout does.
			l.runQueuedEvents()
			l.handleTick()
		case <-n.lifetime.Done():
			l.finish()
			return
		}
		l.dispatchOutput()
		l.dispatchWork(appends, applies)
	}
}

func (l *loop) runQueuedEvents() {
	for range len(l.node.events) {
		(<-l.node.events)(l)
	}
	l.updateLeadership()
}

func (l *loop) handleTick() {
	l.tickCount++
	l.replica.Tick()
	if l.isAppending {
		l.stalledTicks++
	}
	if l.stalledTicks > maxStalledTicks && l.leaderTerm != 0 && len(l.replica.GetMembership().Servers) > 1 {
		l.node.config.Logger.Warn("giving up leadership because a log write has stalled")
		l.replica.StepDown()
	}
	l.checkDiskLag()
	l.checkPauses()
	l.updateLeadership()
	if l.tickCount%maintenanceTicks == 0 {
		l.promoteLearner()
		l.publishStatus()
		l.nextAppend.truncation = l.planTruncation()
	}
}

// dispatchOutput sends the replica's messages, and queues its storage requests.
func (l *loop) dispatchOutput() {
	output := l.replica.TakeOutput()
	for _, m := range output.Messages {
		l.attachPausePercent(m)
		if m.Raft.GetType() == raftpb.MsgSnap {
			l.startSnapshot(m.To, m.Raft.GetTerm())
		} else if !l.node.transport.Send(m) {
			l.replica.ReportUnreachable(m.To)
		}
	}
	l.nextAppend.requests = append(l.nextAppend.requests, output.Appends...)
	l.nextApply = append(l.nextApply, output.Applies...)
	for _, state := range output.ReadStates {
		l.reads.confirm(state)
	}
	l.reads.release(l.applied, l.leaderTerm)
}

// dispatchWork hands all waiting work to each idle worker, which is what batches it under load.
func (l *loop) dispatchWork(appends chan<- appendWork, applies chan<- applyWork) {
	if !l.isApplying && len(l.nextApply) > 0 {
		applies <- applyWork{
			requests: l.nextApply, syncsCommitHint: len(l.proposed) > 0 && len(l.replica.GetMembership().Servers) > 1,
		}
		l.nextApply = nil
		l.isApplying = true
	}
	// Raft issues no apply request between accepting a snapshot and its installation, so the applier drains and stays
	// idle.
	mustWaitForApplier := l.receivedState != nil && l.isApplying
	if !l.isAppending && !mustWaitForApplier && (len(l.nextAppend.requests) > 0 || l.nextAppend.truncation != nil) {
		l.nextAppend.receivedState = l.receivedState
		appends <- l.nextAppend
		l.nextAppend = appendWork{}
		l.receivedState = nil
		l.isAppending = true
	}
}

func (l *loop) completeAppend(requests []*raftpb.Message) {
	l.isAppending = false
	l.stalledTicks = 0
	l.diskLag.completeWrite(requests)
	for _, request := range requests {
		if metadata := request.GetSnapshot().GetMetadata(); metadata != nil {
			l.applied = replica.Position{Term: metadata.GetTerm(), Index: metadata.GetIndex()}
			l.node.isReceivingSnapshot.Store(false)
		}
		l.replica.Complete(request)
	}
}

func (l *loop) completeApply(requests []*raftpb.Message, outcomes []appliedEntry) {
	l.isApplying = false
	for _, outcome := range outcomes {
		l.applied = outcome.position
		if outcome.change != nil {
			l.replica.ApplyConfChange(outcome.change, outcome.membership)
		}
		l.resolveProposals(outcome)
	}
	for _, request := range requests {
		l.replica.Complete(request)
	}
}

func (l *loop) finish() {
	if err := l.node.Err(); err != nil {
		l.node.config.Logger.Error("the replica stopped", "error", err)
	}
	l.node.publishLeadership(Leadership{Term: l.replica.GetStatus().GetTerm()})
	if l.receivedState != nil {
		l.node.releaseState(l.receivedState)
	}
}

// raftStorage completes the log to a replica.Storage. Only the loop calls it.
type raftStorage struct {
	*storage.Log
	loop    *loop
	initial replica.Membership
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	return s.GetHardState(), s.initial.BuildConfState(), nil
}

// Snapshot describes the current state. The transfer makes its own checkpoint, which is at least as new.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	if s.loop.applied.Index == 0 {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return newRaftSnapshot(s.loop.applied, s.loop.replica.GetMembership()), nil
}
