package consensus

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/server/consensus/replica"
)

const (
	// maxProposedEntries is the depth of the pipeline. Commands that arrive while it is full share the next entry.
	maxProposedEntries = 8
	// targetEntryBytes is where an entry stops taking further commands.
	targetEntryBytes = 256 << 10
)

// NotLeaderError rejects a call that only the leader serves. Its class is errcode.Unavailable: nothing changed.
type NotLeaderError struct {
	// Leader is the zero Member if none is known.
	Leader Member
}

func (e *NotLeaderError) Error() string {
	if e.Leader.Name == "" {
		return "this server is not the leader, and knows of none"
	}
	return fmt.Sprintf("this server is not the leader; ask %q at %s", e.Leader.Name, e.Leader.Address)
}

func (e *NotLeaderError) Unwrap() error { return errcode.Unavailable }

func (n *Node) newNotLeaderError() error {
	leadership, _ := n.GetLeadership()
	return &NotLeaderError{Leader: leadership.Leader}
}

type proposal struct {
	command []byte
	// term, unless zero, is the only term in which the command may enter the log.
	term uint64
	// isClaimed is set by the loop when it takes the command, or by the caller when it withdraws it.
	isClaimed atomic.Bool

	done   chan struct{}
	result any
	err    error
}

func (p *proposal) finish(result any, err error) {
	p.result = result
	p.err = err
	close(p.done)
}

// proposedEntry is an entry of the current leader that has not been applied.
type proposedEntry struct {
	position  replica.Position
	proposals []*proposal
}

// Propose commits command on a majority of the voters' disks, applies it, and returns the state machine's result.
// An error of class errcode.OutcomeUnknown means that the command may be applied, now or later. After any other error,
// such as a *NotLeaderError, it never will be. The caller must not modify command afterwards.
func (n *Node) Propose(ctx context.Context, command []byte) (any, error) {
	return n.ProposeInTerm(ctx, 0, command)
}

// ProposeInTerm is Propose for a command that depends on what the caller observed as leader of term.
// It is rejected in any other term. A term of zero means any.
func (n *Node) ProposeInTerm(ctx context.Context, term uint64, command []byte) (any, error) {
	if len(command) > MaxCommandBytes {
		return nil, errcode.LimitExceeded.Errorf(
			"a command of %d bytes exceeds the limit of %d", len(command), MaxCommandBytes,
		)
	}
	start := time.Now()
	p := &proposal{command: command, term: term, done: make(chan struct{})}
	if ctx.Err() == nil && submit(ctx, n, n.proposals, p, p.done) {
		if p.err == nil {
			n.metrics.commitSeconds.Observe(time.Since(start).Seconds())
		}
		return p.result, p.err
	}
	code := errcode.OutcomeUnknown
	if p.isClaimed.CompareAndSwap(false, true) {
		code = errcode.Unavailable
	}
	return nil, n.newInterruptionError(ctx, code)
}

// submit queues request for the loop, and reports whether done was closed before ctx or the node ended.
func submit[T any](ctx context.Context, n *Node, queue chan<- T, request T, done <-chan struct{}) bool {
	for {
		select {
		case queue <- request:
			queue = nil
		case <-done:
			return true
		case <-ctx.Done():
			return false
		case <-n.lifetime.Done():
			return false
		}
	}
}

func (n *Node) newInterruptionError(ctx context.Context, code errcode.Code) error {
	if ctx.Err() == nil {
		return n.newStoppedError(code)
	}
	return code.Errorf("server %q was waiting for a majority of the servers: %w", n.config.Name, ctx.Err())
}

// proposeBatch appends first and the proposals queued behind it as one entry.
func (l *loop) proposeBatch(first *proposal) {
	var data []byte
	var batch []*proposal
	for p := first; ; p = <-l.node.proposals {
		switch {
		case !p.isClaimed.CompareAndSwap(false, true):
		case l.leaderTerm == 0 || (p.term != 0 && p.term != l.leaderTerm):
			p.finish(nil, l.node.newNotLeaderError())
		default:
			data = appendCommand(data, p.command)
			batch = append(batch, p)
		}
		if len(l.node.proposals) == 0 || len(data) >= targetEntryBytes {
			break
		}
	}
	if len(batch) == 0 {
		return
	}
	position, err := l.replica.Propose(data)
	if err != nil {
		failProposals(batch, l.node.newNotLeaderError())
		return
	}
	l.node.metrics.entryCommands.Observe(float64(len(batch)))
	l.proposed = append(l.proposed, proposedEntry{position: position, proposals: batch})
}

// resolveProposals replies to the callers whose commands outcome holds. A position identifies one entry on all
// replicas.
func (l *loop) resolveProposals(outcome appliedEntry) {
	if len(l.proposed) > 0 && l.proposed[0].position == outcome.position {
		for i, p := range l.proposed[0].proposals {
			p.finish(outcome.results[i], nil)
		}
		l.proposed = l.proposed[1:]
	}
}

// abandonProposals ends the wait for entries that the next leader may commit or overwrite.
func (l *loop) abandonProposals() {
	for _, entry := range l.proposed {
		failProposals(
			entry.proposals,
			errcode.OutcomeUnknown.Errorf("server %q lost the leadership of term %d before log entry %d was applied",
				l.node.config.Name, entry.position.Term, entry.position.Index),
		)
	}
	l.proposed = nil
}

func failProposals(proposals []*proposal, err error) {
	for _, p := range proposals {
		p.finish(nil, err)
	}
}
