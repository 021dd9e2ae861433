package consensus

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

// appendWork is one round of the appender.
type appendWork struct {
	requests []*raftpb.Message
	// receivedState belongs to the one request that has a snapshot.
	receivedState *storage.State
	truncation    *truncation
}

// applyWork is one round of the applier.
type applyWork struct {
	// requests are of the type MsgStorageApply.
	requests []*raftpb.Message
	// syncsCommitHint is set if the round may acknowledge a command, whose commit the log alone would not show.
	syncsCommitHint bool
}

// runAppender returns when the loop closes work. After a failure the loop sends no more, because the round never
// completes.
func (n *Node) runAppender(work <-chan appendWork) {
	for round := range work {
		if err := n.appendRound(round); err != nil {
			n.stop(err)
			return
		}
		n.post(func(l *loop) { l.completeAppend(round.requests) })
	}
}

func (n *Node) appendRound(round appendWork) error {
	requests := round.requests
	if round.receivedState != nil {
		first := slices.IndexFunc(requests, func(request *raftpb.Message) bool { return request.GetSnapshot() != nil })
		if _, err := n.directory.Log.Append(requests[:first]); err != nil {
			return errors.Join(err, round.receivedState.Release())
		}
		if err := n.directory.Install(round.receivedState, storage.ExtractHardState(requests[first])); err != nil {
			return fmt.Errorf("install a snapshot: %w", err)
		}
		n.metrics.snapshots.WithLabelValues("installed").Inc()
		n.config.Logger.Info("installed a snapshot", "index", requests[first].GetSnapshot().GetMetadata().GetIndex())
		requests = requests[first:]
	}
	start := time.Now()
	isSynced, err := n.directory.Log.Append(requests)
	if isSynced {
		n.metrics.syncSeconds.Observe(time.Since(start).Seconds())
	}
	if err == nil && round.truncation != nil {
		err = n.truncateLog(*round.truncation)
	}
	return err
}

func (n *Node) runApplier(work <-chan applyWork) {
	for round := range work {
		outcomes, err := n.applyRound(round)
		if err != nil {
			n.stop(err)
			return
		}
		n.post(func(l *loop) { l.completeApply(round.requests, outcomes) })
	}
}

func (n *Node) applyRound(round applyWork) ([]appliedEntry, error) {
	state, err := n.directory.AcquireState()
	if err != nil {
		return nil, err
	}
	var entries []*raftpb.Entry
	for _, request := range round.requests {
		entries = append(entries, request.GetEntries()...)
	}
	start := time.Now()
	firstIndex := state.GetApplied().CommandIndex
	outcomes, err := applyEntries(n.config.StateMachine, state, entries)
	if err == nil && slices.ContainsFunc(outcomes, func(outcome appliedEntry) bool { return outcome.change != nil }) {
		// After a power loss of all servers, the rejoin check would otherwise wait for one that has been removed.
		err = state.Flush()
	}
	n.metrics.applySeconds.Add(time.Since(start).Seconds())
	n.metrics.appliedCommands.Add(float64(state.GetApplied().CommandIndex - firstIndex))
	if err == nil { // The hint precedes the replies to the commands.
		err = n.directory.SaveCommitHint(state.GetApplied().Position, round.syncsCommitHint)
	}
	return outcomes, errors.Join(err, state.Release())
}
