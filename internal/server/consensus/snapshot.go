package consensus

import (
	"context"
	"errors"
	"io"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
	"github.com/nuvola-labs/tine/internal/server/consensus/storage"
)

// Backup writes a consistent copy of the state machine for Restore, while commands continue. It holds every command
// acknowledged before the call, so only the leader serves it. It fails unless this server leads throughout, so the
// successful backups of two leaders never overlap.
func (n *Node) Backup(ctx context.Context, writer io.Writer) error {
	startTerm, err := n.ReadBarrier(ctx)
	if err != nil {
		return err
	}
	if err := n.writeArchive(contextWriter{getError: ctx.Err, writer: writer}); err != nil {
		return err
	}
	endTerm, err := n.ReadBarrier(ctx)
	if err == nil && endTerm != startTerm {
		return errcode.Unavailable.Errorf(
			"the term changed from %d to %d during the backup; repeat it", startTerm, endTerm,
		)
	}
	return err
}

type contextWriter struct {
	getError func() error
	writer   io.Writer
}

func (w contextWriter) Write(buffer []byte) (int, error) {
	if err := w.getError(); err != nil {
		return 0, err
	}
	return w.writer.Write(buffer)
}

func (n *Node) writeArchive(writer io.Writer) error {
	state, err := n.directory.AcquireState()
	if err != nil {
		return err
	}
	return errors.Join(state.WriteArchive(writer), state.Release())
}

func newRaftSnapshot(position replica.Position, membership replica.Membership) *raftpb.Snapshot {
	return &raftpb.Snapshot{
		Metadata: &raftpb.SnapshotMetadata{
			Index:     &position.Index,
			Term:      &position.Term,
			ConfState: membership.BuildConfState(),
		},
	}
}

// startSnapshot sends the state to peer on its own connection, unless a transfer is running. Its end is reported to
// Raft.
func (l *loop) startSnapshot(peer replica.ID, term uint64) {
	if l.snapshotSenders[peer] != nil {
		return
	}
	n := l.node
	ctx, cancel := context.WithCancel(n.lifetime)
	l.snapshotSenders[peer] = cancel
	n.goroutines.Go(func() {
		defer cancel()
		name, _ := n.transport.Resolve(peer)
		n.config.Logger.Info("sending a snapshot", "peer", name)
		status := raft.SnapshotFinish
		outcome := "sent"
		if err := n.transport.SendSnapshot(ctx, peer, term, n.writeArchive); err != nil {
			n.config.Logger.Warn("cannot send a snapshot", "peer", name, "error", err)
			status = raft.SnapshotFailure
			outcome = "failed"
			// Raft retries at once, and every attempt costs a flush.
			select {
			case <-time.After(n.config.ElectionTimeout):
			case <-ctx.Done():
			}
		}
		n.metrics.snapshots.WithLabelValues(outcome).Inc()
		n.post(func(l *loop) {
			delete(l.snapshotSenders, peer)
			l.replica.ReportSnapshot(peer, status)
		})
	})
}

// HandleSnapshot stores the archive beside the current state, and offers it to Raft.
func (r receiver) HandleSnapshot(envelope replica.Message, term uint64, archive io.Reader) error {
	// The flag stays set until the snapshot is rejected or installed.
	if !r.isReceivingSnapshot.CompareAndSwap(false, true) {
		return errcode.Busy.Errorf("server %q is receiving another snapshot", r.config.Name)
	}
	state, err := r.directory.ReadArchive(archive)
	if err != nil {
		r.isReceivingSnapshot.Store(false)
		return err
	}
	applied := state.GetApplied()
	envelope.Raft = &raftpb.Message{
		Type: raftpb.MsgSnap.Enum(), From: &envelope.From, To: &envelope.To, Term: &term,
		Snapshot: newRaftSnapshot(applied.Position, applied.Cluster.Membership),
	}
	isAccepted := make(chan bool, 1)
	r.post(func(l *loop) {
		if l.replica.StepSnapshot(envelope, applied.Cluster.Membership) {
			l.receivedState = state
		}
		isAccepted <- l.receivedState != nil
	})
	select {
	case isOwnedByLoop := <-isAccepted:
		if isOwnedByLoop {
			return nil
		}
	case <-r.loopDone:
		if len(isAccepted) > 0 && <-isAccepted {
			return nil
		}
	}
	// A rejected snapshot is obsolete, and Raft tells the leader so itself.
	r.releaseState(state)
	r.isReceivingSnapshot.Store(false)
	return nil
}

func (n *Node) releaseState(state *storage.State) {
	if err := state.Release(); err != nil {
		n.config.Logger.Warn("cannot close or delete an unused state; the next start deletes it", "error", err)
	}
}
