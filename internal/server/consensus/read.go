package consensus

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

// View is an immutable image of this replica's state machine. It survives the installation of a snapshot.
// It keeps overwritten data on disk, so close it, after its iterators, as soon as possible.
type View struct {
	pebble.Reader
	// Index is that of the last command in the view.
	Index uint64

	release func() error
}

// Close releases the view. Further calls have no effect.
func (v *View) Close() error { return v.release() }

// OpenView returns what this replica has applied, on leaders and followers alike. The view is linearizable
// only if it is opened after ReadBarrier or Propose has succeeded.
func (n *Node) OpenView() (*View, error) {
	state, err := n.directory.AcquireState()
	if err != nil {
		return nil, err
	}
	snapshot, index, err := state.NewSnapshot()
	if err != nil {
		return nil, errors.Join(err, state.Release())
	}
	release := sync.OnceValue(func() error { return errors.Join(snapshot.Close(), state.Release()) })
	return &View{Reader: snapshot, Index: index, release: release}, nil
}

// Version identifies a state of the state machine. Generation and CommandIndex only grow, also across Recover and
// Restore.
type Version struct {
	// Generation is zero for an empty state.
	Generation, CommandIndex uint64
	// EntryIndex is that of the last log entry. It can be compared only within one generation.
	EntryIndex uint64
}

// GetVersion describes what this replica has applied. That includes every command whose result it has returned.
func (n *Node) GetVersion() (Version, error) {
	state, err := n.directory.AcquireState()
	if err != nil {
		return Version{}, err
	}
	return getVersion(state), state.Release()
}

func getVersion(state *storage.State) Version {
	applied := state.GetApplied()
	return Version{
		Generation: applied.Cluster.Generation, CommandIndex: applied.CommandIndex, EntryIndex: applied.Position.Index,
	}
}

type read struct {
	done chan struct{}
	term uint64
	err  error
}

// ReadBarrier returns once a majority has confirmed, after the call began, that this server is the leader of term,
// and every command acknowledged before the call is applied here. It writes nothing and trusts no clock.
// Concurrent calls share one round trip. Every error has class errcode.Unavailable.
func (n *Node) ReadBarrier(ctx context.Context) (term uint64, err error) {
	r := &read{done: make(chan struct{})}
	if !submit(ctx, n, n.reads, r, r.done) {
		return 0, n.newInterruptionError(ctx, errcode.Unavailable)
	}
	return r.term, r.err
}

// maxConfirmedBatches bounds the reads that wait for a stalled applier.
const maxConfirmedBatches = 64

// readQueue holds the reads that the leader has accepted.
type readQueue struct {
	// unconfirmed waits for the round trip with the given context. Only one is in flight.
	unconfirmed []*read
	context     []byte
	roundCount  uint64
	confirmed   []confirmedReads
}

type confirmedReads struct {
	index uint64
	reads []*read
}

func (q *readQueue) isFull() bool {
	return len(q.unconfirmed) > 0 || len(q.confirmed) >= maxConfirmedBatches
}

// confirmBatch starts one round trip for first and the reads queued behind it.
func (l *loop) confirmBatch(first *read) {
	q := &l.reads
	q.unconfirmed = append(q.unconfirmed, first)
	for range len(l.node.reads) {
		q.unconfirmed = append(q.unconfirmed, <-l.node.reads)
	}
	if l.leaderTerm == 0 {
		q.fail(l.node.newNotLeaderError())
		return
	}
	q.roundCount++
	q.context = binary.BigEndian.AppendUint64(nil, q.roundCount)
	l.node.metrics.readBatchSize.Observe(float64(len(q.unconfirmed)))
	l.replica.RequestReadIndex(q.context)
}

func (q *readQueue) confirm(state raft.ReadState) {
	if bytes.Equal(state.RequestCtx, q.context) {
		q.confirmed = append(q.confirmed, confirmedReads{index: state.Index, reads: q.unconfirmed})
		q.unconfirmed = nil
	}
}

// release completes the confirmed reads that the state machine has reached. It also waits for an entry of the leader's
// own term: Raft skips that for a sole voter, whose commit index may be behind after a restart.
func (q *readQueue) release(applied replica.Position, leaderTerm uint64) {
	for len(q.confirmed) > 0 && q.confirmed[0].index <= applied.Index && applied.Term == leaderTerm {
		finishReads(q.confirmed[0].reads, leaderTerm, nil)
		q.confirmed = q.confirmed[1:]
	}
}

func (q *readQueue) fail(err error) {
	finishReads(q.unconfirmed, 0, err)
	for _, batch := range q.confirmed {
		finishReads(batch.reads, 0, err)
	}
	*q = readQueue{roundCount: q.roundCount}
}

func finishReads(reads []*read, term uint64, err error) {
	for _, r := range reads {
		r.term = term
		r.err = err
		close(r.done)
	}
}
