// Package eventlog serves the catalog's events on the leader.
//
// The invariants:
//
//  1. A command writes its events in its own batch, with consecutive numbers. So every replica has the same log, an
//     event exists exactly if its change has committed, and no failover or restart changes a number.
//  2. The catalog keeps the newest catalog.RetainedEventCount events. Each new one deletes the oldest, so neither the
//     log nor any read of it grows with history.
//  3. A reader's only state is its cursor, which it holds itself. A response has every selected event between the
//     request's cursor and its own, in order. A call may therefore be repeated anywhere, and a reader that stalls holds
//     nothing in a server, a host or a gateway.
//  4. A cursor names its log by the catalog's last restore and the time of the first event. A call checks it against a
//     linearizable view. It fails if the cursor is of another log, or if the next event has been deleted.
//  5. The applier knows of no reader. One goroutine copies new events into the tail, which all readers share, and only
//     maxScanCount readers that are behind the tail scan the catalog at a time.
//  6. A deposed leader's view is a prefix of the log, so a call that waits there is late but never wrong.
//
// A tail is immutable, and is replaced atomically. The package has no lock.
package eventlog

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

const (
	// maxWaitTime is how long a call waits for an event.
	maxWaitTime = 2 * time.Second
	// pollInterval is how often the tail is extended while a call waits.
	pollInterval = 10 * time.Millisecond
	// The tail keeps at least tailLength events, which is 3 s at the design's rate, and at most twice as many.
	tailLength = 8192
	// maxScanBytes and tailLength bound one read of the catalog.
	maxScanBytes = 4 << 20
	maxScanCount = 2
)

// Catalog runs queries on views of the catalog.
type Catalog interface {
	// ReadLatest has every command that was acknowledged before the call, and ReadLocal what this replica has applied.
	ReadLatest(ctx context.Context, query func(*catalog.Reader) error) error
	ReadLocal(ctx context.Context, query func(*catalog.Reader) error) error
}

// Log is safe for concurrent use. Calls see new events only while Run runs.
type Log struct {
	catalog Catalog
	scans   *semaphore.Weighted
	tail    atomic.Pointer[tail]
	// callCount counts the calls that need the tail, and demand wakes Run for the first.
	callCount atomic.Int64
	demand    chan struct{}
}

// tail holds the newest events.
type tail struct {
	// end follows the last of events.
	end    cursor
	events []*controlv1.Event
	// replaced is closed once there is a newer tail.
	replaced chan struct{}
}

// New returns a Log of source.
func New(source Catalog) *Log {
	l := &Log{catalog: source, scans: semaphore.NewWeighted(maxScanCount), demand: make(chan struct{}, 1)}
	l.tail.Store(&tail{replaced: make(chan struct{})})
	return l
}

// Run extends the tail while any call needs it, until ctx ends. Only one may run at a time.
func (l *Log) Run(ctx context.Context) {
	for ctx.Err() == nil {
		if l.callCount.Load() == 0 {
			select {
			case <-l.demand:
			case <-ctx.Done():
			}
		}
		_ = l.catalog.ReadLocal(ctx, l.extendTail) // Each call reads the catalog too, and reports such an error.
		select {
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
}

func (l *Log) extendTail(reader *catalog.Reader) error {
	old := l.tail.Load()
	end, err := readEnd(reader)
	if err != nil || end == old.end {
		return err
	}
	// After a long pause the tail starts again, empty.
	next := &tail{end: end, replaced: make(chan struct{})}
	if end.checkContinues(old.end) == nil && end.number-old.end.number <= tailLength {
		added, err := reader.ReadEvents(old.end.number, tailLength, maxScanBytes)
		if err != nil {
			return err
		}
		next.end.number = old.end.number + uint64(len(added))
		next.events = old.events
		if len(old.events)+len(added) > 2*tailLength {
			next.events = slices.Clone(old.events[len(old.events)-tailLength:])
		}
		next.events = append(next.events, added...) // Readers of old never look past its length.
	}
	l.tail.Store(next)
	close(old.replaced)
	return nil
}

// List returns the next events that request and the grant of ctx select. It waits for one for up to maxWaitTime.
func (l *Log) List(ctx context.Context, request *controlv1.ListEventsRequest) (*controlv1.ListEventsResponse, error) {
	selected, err := newSelection(request, access.GetGrant(ctx))
	if err != nil {
		return nil, err
	}
	var end cursor
	err = l.catalog.ReadLatest(ctx, func(reader *catalog.Reader) (err error) {
		end, err = readEnd(reader)
		return err
	})
	if err != nil {
		return nil, err
	}
	if request.GetCursor() == "" {
		return &controlv1.ListEventsResponse{Cursor: end.format()}, nil
	}
	position, err := parseCursor(request.GetCursor())
	if err != nil {
		return nil, err
	}
	if err := end.checkContinues(position); err != nil {
		return nil, err
	}
	p := &page{selection: selected, position: position}
	if err := l.fillPage(ctx, p); err != nil {
		return nil, err
	}
	return &controlv1.ListEventsResponse{
		Events: p.events, Cursor: p.position.format(), HasMore: p.position.number < end.number,
	}, nil
}

// fillPage advances p until it has an event, or has had one scan of the catalog, or the wait is over.
func (l *Log) fillPage(ctx context.Context, p *page) error {
	l.callCount.Add(1)
	defer l.callCount.Add(-1)
	select {
	case l.demand <- struct{}{}:
	default:
	}
	waitTime := maxWaitTime
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		waitTime = min(waitTime, time.Until(deadline)/2)
	}
	timeout := time.NewTimer(waitTime)
	defer timeout.Stop()
	for {
		current := l.tail.Load()
		// A tail that does not continue the position is stale, and is about to be replaced.
		if current.end.checkContinues(p.position) == nil {
			newCount := current.end.number - p.position.number
			if newCount > uint64(len(current.events)) {
				return l.scanCatalog(ctx, p)
			}
			p.addEvents(current.end, current.events[len(current.events)-int(newCount):])
		}
		if len(p.events) > 0 {
			return nil
		}
		select {
		case <-current.replaced:
		case <-timeout.C:
			return nil
		case <-ctx.Done():
			return errcode.Unavailable.Errorf("wait for an event: %w", ctx.Err())
		}
	}
}

func (l *Log) scanCatalog(ctx context.Context, p *page) error {
	if err := l.scans.Acquire(ctx, 1); err != nil {
		return errcode.Unavailable.Errorf("wait behind other readers of old events: %w", err)
	}
	defer l.scans.Release(1)
	return l.catalog.ReadLocal(ctx, func(reader *catalog.Reader) error {
		end, err := readEnd(reader)
		if err := cmp.Or(err, end.checkContinues(p.position)); err != nil {
			return err
		}
		events, err := reader.ReadEvents(p.position.number, tailLength, maxScanBytes)
		p.addEvents(end, events)
		return err
	})
}
