package consensus

import (
	"fmt"
	"iter"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

// ErrTruncated says that the log no longer has an entry.
var ErrTruncated = raft.ErrCompacted

// EntryBatches yields consecutive log entries. An error is the last item.
type EntryBatches = iter.Seq2[[]*raftpb.Entry, error]

// ReadAppliedEntries returns the applied entries from firstIndex on, as many as fit in maxBytes and at least one.
// The result is empty if firstIndex is not applied. The caller must not modify it. A reader delays no truncation.
func (n *Node) ReadAppliedEntries(firstIndex, maxBytes uint64) ([]*raftpb.Entry, error) {
	version, err := n.GetVersion()
	if err != nil || firstIndex > version.EntryIndex {
		return nil, err
	}
	return n.directory.Log.Entries(firstIndex, version.EntryIndex+1, maxBytes)
}

// ListCommands returns the commands of entry. A membership change has none.
func ListCommands(entry *raftpb.Entry) ([][]byte, error) {
	if entry.GetType() != raftpb.EntryNormal {
		return nil, nil
	}
	return decodeCommands(entry.GetData())
}

// replayEntries applies those of batches that follow the last entry of state.
func replayEntries(machine StateMachine, state *storage.State, batches EntryBatches) error {
	if batches == nil {
		return nil
	}
	start := state.GetApplied().Position
	for entries, err := range batches {
		for ; err == nil && len(entries) > 0 && entries[0].GetIndex() <= start.Index; entries = entries[1:] {
			if entries[0].GetIndex() == start.Index && entries[0].GetTerm() != start.Term {
				err = errcode.Corrupt.Errorf("entry %d has term %d in the backup's log, and term %d in its full copy",
					start.Index, entries[0].GetTerm(), start.Term)
			}
		}
		if err != nil {
			return err
		}
		if _, err := applyEntries(machine, state, entries); err != nil {
			return fmt.Errorf("replay the backup's log: %w", err)
		}
	}
	return nil
}
