package storage

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// maxTailBytes bounds the cache of recent entries, which serves appliers and followers that keep up.
const maxTailBytes = 8 << 20

// ExtractHardState returns the hard state in a MsgStorageAppend request, or nil if it has none.
func ExtractHardState(request *raftpb.Message) *raftpb.HardState {
	if request.GetTerm() == 0 {
		return nil
	}
	return &raftpb.HardState{Term: request.Term, Vote: request.Vote, Commit: request.Commit}
}

// Append performs MsgStorageAppend requests, apart from their snapshots, with at most one fsync.
// An entry replaces the one at its index and all after it. After an error the log must not be written again.
func (l *Log) Append(requests []*raftpb.Message) (isSynced bool, err error) {
	view := l.getView()
	batch := l.database.NewBatch()
	for _, request := range requests {
		if hardState := ExtractHardState(request); hardState != nil {
			isSynced = isSynced || hardState.GetTerm() != view.term || hardState.GetVote() != view.vote
			view.setHardState(hardState)
		}
		if entries := request.GetEntries(); len(entries) > 0 {
			isSynced = true
			if err := l.addEntries(batch, &view, entries); err != nil {
				return false, err
			}
		}
	}
	for len(view.tail) > 0 && view.last.endOffset-view.tail[0].endOffset > maxTailBytes {
		view.tail = view.tail[1:]
	}
	// A commit index alone is not worth a write. It is saved with the next entry.
	if isSynced {
		if err := l.commit(batch, view); err != nil {
			return false, err
		}
	}
	l.publish(view)
	return isSynced, batch.Close()
}

func (l *Log) addEntries(batch *pebble.Batch, view *logView, entries []*raftpb.Entry) error {
	first := entries[0].GetIndex()
	previous, err := l.readRecord(*view, first-1)
	if err != nil {
		return fmt.Errorf("append entry %d to a log that ends at %d: %w", first, view.last.entry.GetIndex(), err)
	}
	if replacedCount := view.last.entry.GetIndex() - previous.entry.GetIndex(); replacedCount > 0 {
		if err := batch.DeleteRange(encodeEntryKey(first), encodeEntryKey(math.MaxUint64), nil); err != nil {
			return err
		}
		// Clip makes the next append copy, so that readers of the published view keep their entries.
		view.tail = slices.Clip(view.tail[:uint64(len(view.tail))-min(replacedCount, uint64(len(view.tail)))])
	}
	for _, entry := range entries {
		previous = record{entry: entry, endOffset: previous.endOffset + measureEntry(entry)}
		if err := batch.Set(encodeEntryKey(entry.GetIndex()), previous.encode(), nil); err != nil {
			return err
		}
		view.tail = append(view.tail, previous)
	}
	view.last = previous
	return nil
}

func (v *logView) setHardState(hardState *raftpb.HardState) {
	v.term = hardState.GetTerm()
	v.vote = hardState.GetVote()
	v.commit = hardState.GetCommit()
}

// commit syncs batch together with view's hard state.
func (l *Log) commit(batch *pebble.Batch, view logView) error {
	err := batch.Set(
		hardStateKey, encodeNumbers(view.term, view.vote, min(view.commit, view.last.entry.GetIndex())), nil,
	)
	if err != nil {
		return err
	}
	if err := commitBatch(batch, pebble.Sync); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	return nil
}

func (l *Log) publish(view logView) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.view = view
}

func deleteEntries(batch *pebble.Batch, truncated record, end uint64) error {
	return errors.Join(
		batch.DeleteRange(encodeEntryKey(0), encodeEntryKey(end), nil),
		batch.Set(
			truncatedKey,
			encodeNumbers(truncated.entry.GetTerm(), truncated.entry.GetIndex(), truncated.endOffset),
			nil,
		))
}

// reset discards every entry, and makes the log continue the state called stateName, which ends at position.
func (l *Log) reset(position replica.Position, hardState *raftpb.HardState, stateName string) error {
	view := l.getView()
	if hardState != nil {
		view.setHardState(hardState)
	}
	view.truncated = buildMarker(position, 0)
	view.last = view.truncated
	view.tail = nil
	view.commit = position.Index
	batch := l.database.NewBatch()
	err := errors.Join(
		deleteEntries(batch, view.truncated, math.MaxUint64), batch.Set(stateNameKey, []byte(stateName), nil),
	)
	if err != nil {
		return err
	}
	if err := l.commit(batch, view); err != nil {
		return err
	}
	l.publish(view)
	return batch.Close()
}

// FindTruncationIndex returns the highest index whose truncation leaves at least retainedBytes, or the last truncated
// one.
func (l *Log) FindTruncationIndex(retainedBytes uint64) (uint64, error) {
	view := l.getView()
	low := view.truncated.entry.GetIndex()
	high := view.last.entry.GetIndex()
	for low < high {
		middle := high - (high-low)/2
		found, err := l.readRecord(view, middle)
		if err != nil {
			return 0, err
		}
		if view.last.endOffset-found.endOffset >= retainedBytes {
			low = middle
		} else {
			high = middle - 1
		}
	}
	return low, nil
}

// Truncate discards the entries up to and including index, which must be durable in the state.
func (l *Log) Truncate(index uint64) error {
	view := l.getView()
	if index <= view.truncated.entry.GetIndex() {
		return nil
	}
	found, err := l.readRecord(view, index)
	if err != nil {
		return fmt.Errorf("truncate the log at %d: %w", index, err)
	}
	view.truncated = buildMarker(replica.Position{Term: found.entry.GetTerm(), Index: index}, found.endOffset)
	l.publish(view)
	batch := l.database.NewBatch()
	if err := deleteEntries(batch, view.truncated, index+1); err != nil {
		return err
	}
	if err := commitBatch(batch, pebble.NoSync); err != nil {
		return fmt.Errorf("truncate the log at %d: %w", index, err)
	}
	return batch.Close()
}
