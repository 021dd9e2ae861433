package storage

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

// Log is the durable Raft log. One goroutine writes, any number read, and readers never wait for an fsync.
// Its read methods follow the contract of raft.Storage. mutex is held only to copy or replace view, never during I/O.
type Log struct {
	database *pebble.DB

	mutex sync.RWMutex
	view  logView
}

// logView is the in-memory summary of the log. The writer builds the next one, and publishes it once it is durable.
type logView struct {
	term, vote, commit uint64
	// truncated precedes the first entry, and has no data.
	truncated record
	// tail caches the newest entries. A published slice is never modified.
	tail []record
	last record
}

// flushRetryTimeout lets a retry succeed after Pebble has deleted obsolete files, which frees space for the next start.
const flushRetryTimeout = 2 * time.Second

// openLog returns the cause of health if that ends first, because pebble.Open retries the flush of its WAL forever.
// It cannot be canceled, so it then goes on until the disk works or the process exits.
func openLog(health context.Context, path string, options *pebble.Options) (*Log, error) {
	type openResult struct {
		database *pebble.DB
		err      error
	}
	opened := make(chan openResult)
	closed := make(chan struct{})
	go func() {
		defer close(closed)
		database, err := pebble.Open(path, options)
		select {
		case opened <- openResult{database, err}:
		case <-health.Done():
			if err == nil {
				_ = database.Close() // The caller reports the cause of health.
			}
		}
	}()
	select {
	case result := <-opened:
		if result.err != nil {
			return nil, fmt.Errorf("open the log (is another server running on it?): %w", result.err)
		}
		return &Log{database: result.database}, nil
	case <-health.Done():
		select {
		case <-closed:
		case <-time.After(flushRetryTimeout):
		}
	}
	return nil, fmt.Errorf("open the log: %w", context.Cause(health))
}

func buildMarker(position replica.Position, endOffset uint64) record {
	return record{entry: &raftpb.Entry{Term: &position.Term, Index: &position.Index}, endOffset: endOffset}
}

func (l *Log) load() error {
	var truncated replica.Position
	var endOffset uint64
	if err := errors.Join(
		readNumbers(l.database, hardStateKey, &l.view.term, &l.view.vote, &l.view.commit),
		readNumbers(l.database, truncatedKey, &truncated.Term, &truncated.Index, &endOffset),
	); err != nil {
		return err
	}
	l.view.truncated = buildMarker(truncated, endOffset)
	l.view.last = l.view.truncated
	iterator, err := l.database.NewIter(&pebble.IterOptions{LowerBound: encodeEntryKey(truncated.Index + 1)})
	if err != nil {
		return err
	}
	if iterator.Last() {
		l.view.last, err = decodeRecord(iterator.Key(), iterator.Value())
	}
	return errors.Join(err, iterator.Close())
}

// checkApplied verifies that the log continues the state, and raises the commit index, which is saved without a sync.
func (l *Log) checkApplied(applied replica.Position) error {
	if term, err := l.Term(applied.Index); err != nil || term != applied.Term {
		return errcode.Corrupt.Errorf(
			"its state ends at entry %d of term %d, which its log of entries %d to %d does not continue; "+
				"if the other servers are healthy, empty it to rejoin from them",
			applied.Index, applied.Term, l.view.truncated.entry.GetIndex()+1, l.view.last.entry.GetIndex(),
		)
	}
	l.view.commit = max(l.view.commit, applied.Index)
	return nil
}

func (l *Log) getView() logView {
	l.mutex.RLock()
	defer l.mutex.RUnlock()
	return l.view
}

// GetHardState returns the saved term, vote and commit index.
func (l *Log) GetHardState() *raftpb.HardState {
	view := l.getView()
	return &raftpb.HardState{Term: &view.term, Vote: &view.vote, Commit: &view.commit}
}

// GetDurableState returns the term and the last entry of one instant.
func (l *Log) GetDurableState() (term uint64, last replica.Position) {
	view := l.getView()
	return view.term, replica.Position{Term: view.last.entry.GetTerm(), Index: view.last.entry.GetIndex()}
}

// GetRetainedBytes returns the size of the entries that have not been truncated.
func (l *Log) GetRetainedBytes() uint64 {
	view := l.getView()
	return view.last.endOffset - view.truncated.endOffset
}

// FirstIndex returns the index of the oldest entry.
func (l *Log) FirstIndex() (uint64, error) { return l.getView().truncated.entry.GetIndex() + 1, nil }

// LastIndex returns the index of the newest entry.
func (l *Log) LastIndex() (uint64, error) { return l.getView().last.entry.GetIndex(), nil }

// Term returns the term of the entry at index, which may be the one before the first.
func (l *Log) Term(index uint64) (uint64, error) {
	found, err := l.readRecord(l.getView(), index)
	return found.entry.GetTerm(), err
}

// Entries returns the entries from low up to high, as many as fit in maxBytes and at least one.
func (l *Log) Entries(low, high, maxBytes uint64) ([]*raftpb.Entry, error) {
	view := l.getView()
	if low <= view.truncated.entry.GetIndex() {
		return nil, raft.ErrCompacted
	}
	var entries []*raftpb.Entry
	var totalBytes uint64
	err := l.scan(view, low, high, func(found record) bool {
		totalBytes += measureEntry(found.entry)
		if totalBytes > maxBytes && len(entries) > 0 {
			return false
		}
		entries = append(entries, found.entry)
		return true
	})
	return entries, err
}

func (l *Log) readRecord(view logView, index uint64) (result record, err error) {
	switch truncatedIndex := view.truncated.entry.GetIndex(); {
	case index < truncatedIndex:
		return result, raft.ErrCompacted
	case index == truncatedIndex:
		return view.truncated, nil
	case index == math.MaxUint64:
		return result, raft.ErrUnavailable
	}
	err = l.scan(view, index, index+1, func(found record) bool {
		result = found
		return true
	})
	return result, err
}

// scan visits the records from low up to high until visit returns false.
func (l *Log) scan(view logView, low, high uint64, visit func(record) bool) error {
	end := view.last.entry.GetIndex() + 1
	if high > end {
		return raft.ErrUnavailable
	}
	tailStart := end - uint64(len(view.tail))
	if low < tailStart {
		if isStopped, err := l.scanDatabase(low, min(high, tailStart), visit); isStopped || err != nil {
			return err
		}
	}
	for index := max(low, tailStart); index < high; index++ {
		if !visit(view.tail[index-tailStart]) {
			break
		}
	}
	return nil
}

func (l *Log) scanDatabase(low, high uint64, visit func(record) bool) (isStopped bool, err error) {
	iterator, err := l.database.NewIter(&pebble.IterOptions{
		LowerBound: encodeEntryKey(low),
		UpperBound: encodeEntryKey(high),
	})
	if err != nil {
		return false, err
	}
	next := low
	for isValid := iterator.First(); isValid && !isStopped; isValid = iterator.Next() {
		var found record
		found, err = decodeRecord(iterator.Key(), iterator.Value())
		if err != nil || found.entry.GetIndex() != next {
			break
		}
		isStopped = !visit(found)
		next++
	}
	if err := errors.Join(err, iterator.Close()); err != nil {
		return false, fmt.Errorf("read log entry %d: %w", next, err)
	}
	switch view := l.getView(); {
	case isStopped || next == high:
		return isStopped, nil
	case next <= view.truncated.entry.GetIndex():
		// The writer publishes a truncation before it deletes.
		return false, raft.ErrCompacted
	default:
		return false, raft.ErrUnavailable
	}
}
