package consensus

import (
	"errors"
	"math"

	"go.etcd.io/raft/v3/tracker"
)

const (
	// catchUpRetentionFactor is how far the log may grow past RetainedLogBytes for a follower that is catching up.
	// Without it, a long snapshot transfer under load would end behind the log and need another.
	catchUpRetentionFactor = 16
	// truncationSlackDivisor lets the log grow by a fraction between truncations, each of which leaves a range
	// tombstone.
	truncationSlackDivisor = 8
)

// truncation is the loop's permission to shorten the log.
type truncation struct {
	// appliedIndex is the last entry that Raft no longer reads for itself.
	appliedIndex uint64
	// followerIndex is the last entry that every live follower has, or will have after its snapshot.
	followerIndex uint64
}

// planTruncation returns nil while the log is short enough.
func (l *loop) planTruncation() *truncation {
	limit := l.node.config.RetainedLogBytes
	if l.node.directory.Log.GetRetainedBytes() <= limit+limit/truncationSlackDivisor {
		return nil
	}
	plan := &truncation{appliedIndex: l.applied.Index, followerIndex: math.MaxUint64}
	if l.leaderTerm == 0 {
		return plan
	}
	for id, progress := range l.replica.GetProgress() {
		switch {
		case !l.isReachable(id):
		case progress.State == tracker.StateReplicate:
			plan.followerIndex = min(plan.followerIndex, progress.Match)
		default:
			// Next follows the snapshot during and after its transfer.
			plan.followerIndex = min(plan.followerIndex, progress.Next-1)
		}
	}
	return plan
}

// truncateLog runs on the appender. It keeps every entry that the state has not flushed.
func (n *Node) truncateLog(plan truncation) error {
	log := n.directory.Log
	index, err := log.FindTruncationIndex(n.config.RetainedLogBytes)
	if err != nil {
		return err
	}
	forcedIndex, err := log.FindTruncationIndex(catchUpRetentionFactor * n.config.RetainedLogBytes)
	if err != nil {
		return err
	}
	index = min(index, max(plan.followerIndex, forcedIndex), plan.appliedIndex)
	state, err := n.directory.AcquireState()
	if err != nil {
		return err
	}
	durableIndex, err := state.ReadDurableIndex()
	if err == nil && durableIndex < index {
		// Commands that write little would never fill a memtable. A later round benefits from this flush.
		err = state.StartFlush()
	}
	if err := errors.Join(err, state.Release()); err != nil {
		return err
	}
	return log.Truncate(min(index, durableIndex))
}
