package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

// An unresponsive owner is skipped in two steps. After the hedge delay, the next host is asked as a relay: it replies
// from its disk or asks the owner itself. After the takeover delay it becomes the owner. Neither step adds a store
// read, since every owner asks the same loader.
const (
	initialLatency   = 3 * time.Millisecond
	minHedgeDelay    = 10 * time.Millisecond
	maxHedgeDelay    = 500 * time.Millisecond
	minTakeoverDelay = 60 * time.Millisecond
	takeoverFactor   = 4
	// usualExtentLength is the longest extent to which the delays apply as they are.
	usualExtentLength = 64 << 10
	// excessBytesPerDelay adds one delay for each such amount by which an extent is longer.
	excessBytesPerDelay = 256 << 10

	// A fetch checks whether its peer is unresponsive less often as it waits longer:
	// after a pollDivisor-th of its time so far.
	pollDivisor     = 8
	maxPollInterval = 500 * time.Millisecond
	// maxAttemptCount bounds the peers that one fetch asks before this host acts as the owner itself.
	maxAttemptCount = 6
)

func (n *Node) getHedgeDelay() time.Duration { return n.latency.GetDelay(minHedgeDelay, maxHedgeDelay) }

func (n *Node) getTakeoverDelay() time.Duration {
	return max(takeoverFactor*n.getHedgeDelay(), minTakeoverDelay)
}

// getPollInterval returns the time until a wait that began at start should check its peers again.
func (n *Node) getPollInterval(start time.Time) time.Duration {
	return min(max(n.getHedgeDelay(), time.Since(start)/pollDivisor), maxPollInterval)
}

// fetchRole says for whom a host fetches. It asks only later roles.
type fetchRole int

const (
	roleReader fetchRole = iota
	roleHolder
	roleRelay
)

// fetch is the search for one extent among the owners of its stripe. Only the caller's goroutine uses it.
type fetch struct {
	node    *Node
	members *membership
	extent  pack.Extent
	role    fetchRole

	replies chan transport.Reply
	// asked lists the peers in the order of the requests, awaited those that have not replied, and failed those that
	// are up but rejected the request.
	asked, awaited, failed []*owner
	// bypassed lists the stalled peers, whose failure does not end the fetch.
	bypassed []*owner
	// isHot is set once the owner has redirected the fetch.
	isHot, hasAskedCopy bool
	// canAskCell is set for a reader with a cell, until it has asked that. prefersCell is set for a shared stripe.
	canAskCell, prefersCell bool
}

// localResult is the outcome of an attempt.
type localResult struct {
	kind transport.Kind
	data []byte
	err  error
}

func (n *Node) fetchFromOwners(ctx context.Context, extent pack.Extent, role fetchRole) ([]byte, error) {
	f := &fetch{
		node: n, members: n.membership.Load(), extent: extent, role: role,
		replies: make(chan transport.Reply, maxAttemptCount+1),
	}
	f.canAskCell = role == roleReader && len(f.members.cell) > 0
	f.prefersCell = f.canAskCell && n.isShared(extent)
	start := time.Now()
	timer := time.NewTimer(maxHedgeDelay)
	defer timer.Stop()
	for shouldAsk := true; ; {
		if shouldAsk {
			if fetchLocally := f.askNextOwner(); fetchLocally != nil {
				return f.finishLocally(ctx, fetchLocally)
			}
		}
		link := f.getLatest().link
		pollInterval := min(time.Since(start)/pollDivisor, maxPollInterval)
		idleLimit := f.getIdleLimit()
		canAskForCopy := f.role == roleRelay && !f.hasAskedCopy // f.replies has capacity for one such request.
		if canAskForCopy {
			idleLimit = f.scaleDelay(n.getHedgeDelay())
		}
		timer.Reset(max(idleLimit-link.GetUnresponsiveTime(), pollInterval, time.Millisecond))
		select {
		case reply := <-f.replies:
			if f.recordReply(reply) {
				reportPeerRead(ctx, reply.Data)
				return reply.Data, newReplyError(extent, reply.Status)
			}
			shouldAsk = reply.From == link && reply.Kind != transport.KindReadCached
		case <-timer.C:
			// An owner that has accepted the request is awaited while it replies to pings, and is not stalled.
			link.PingIfIdle(max(n.getTakeoverDelay(), pollInterval))
			shouldAsk = link.GetUnresponsiveTime() >= f.getIdleLimit()
			if n.shouldBypass(f.getLatest()) {
				f.bypassed = append(f.bypassed, f.getLatest())
				shouldAsk = true
			}
			if shouldAsk {
				n.metrics.hedges.Inc()
			} else if canAskForCopy && link.GetUnresponsiveTime() >= idleLimit {
				f.askForCopy()
			}
		case <-ctx.Done():
			return nil, errcode.Unavailable.Errorf("read %v from peers: %w", extent, ctx.Err())
		}
	}
}

// reportPeerRead tells the cache that asked, which measures the wait itself, that data is another host's reply.
func reportPeerRead(ctx context.Context, data []byte) {
	if len(data) > 0 {
		readstat.Report(ctx, readstat.Peer, len(data), 0)
	}
}

func (f *fetch) getLatest() *owner { return f.asked[len(f.asked)-1] }

// getIdleLimit returns how long a peer may be unresponsive before the fetch stops relying on it.
func (f *fetch) getIdleLimit() time.Duration {
	if f.role == roleRelay {
		return f.scaleDelay(f.node.getTakeoverDelay())
	}
	return f.scaleDelay(f.node.getHedgeDelay())
}

// scaleDelay extends delay for a long extent, which queues behind others of its kind on a full link.
func (f *fetch) scaleDelay(delay time.Duration) time.Duration {
	return delay + delay*time.Duration(max(int(f.extent.Length)-usualExtentLength, 0))/excessBytesPerDelay
}

// askNextOwner sends a request to the best peer that is left, or else returns how this host gets the bytes itself.
func (f *fetch) askNextOwner() (fetchLocally fetchFunc) {
	for len(f.asked) < maxAttemptCount {
		next, kind := f.chooseHost()
		switch {
		case next != nil && next.link == nil && kind == transport.KindRelay:
			return f.node.relayed.Fetch
		case next != nil && next.link == nil && kind == transport.KindReadFromCell:
			return f.node.held.Fetch
		case next == nil || next.link == nil:
			return f.node.owned.Fetch
		}
		f.asked = append(f.asked, next)
		if next.link.Send(transport.Request{Kind: kind, Extent: f.extent}, f.replies) {
			f.awaited = append(f.awaited, next)
			f.node.metrics.readRequests.Inc()
			return nil
		}
	}
	return f.node.owned.Fetch
}

// chooseHost is chooseOwner, except that a reader may ask its cell.
//
// An owner that is late with a long extent is paused, or has so many readers that they would overload its relays too.
// So the reader first asks the other copy in a way that allows a redirect, and then its cell.
func (f *fetch) chooseHost() (*owner, transport.Kind) {
	next, kind := f.chooseOwner()
	if !f.canAskCell {
		return next, kind
	}
	isLate := kind == transport.KindRelay && f.extent.Length >= minPopularBytes
	switch {
	case f.prefersCell, isLate && len(f.asked) >= copyCount:
		f.canAskCell = false
		if holder := f.chooseHolder(); holder != nil {
			return holder, transport.KindReadFromCell
		}
	case isLate && next.link != nil && f.node.residents.getLength(f.extent.Pack) > 0:
		return next, transport.KindRead
	}
	return next, kind
}

// chooseOwner returns nil if every owner is down, unresponsive or has been asked.
func (f *fetch) chooseOwner() (*owner, transport.Kind) {
	shouldSkip := f.node.newReaderFilter(f.members, f.scaleDelay(f.node.getTakeoverDelay()))
	idleLimit := f.getIdleLimit()
	count := maxAttemptCount
	if f.isHot {
		count = f.members.relayCount + 1
	}
	ranked := f.members.rankOwners(getStripeKey(f.extent), count, func(o *owner) bool {
		return shouldSkip(o) || slices.Contains(f.failed, o)
	})
	if len(ranked) == 0 {
		return nil, 0
	}
	f.node.preferFastOwner(ranked)
	first := ranked[0]
	ranked = slices.DeleteFunc(ranked, func(o *owner) bool {
		return o.link != nil && (slices.Contains(f.asked, o) || o.link.GetUnresponsiveTime() >= idleLimit)
	})
	switch {
	case len(ranked) == 0 && f.role == roleRelay:
		return nil, 0
	case len(ranked) == 0:
		return &owner{}, transport.KindRelay // This host's relay acts as the owner after the takeover delay.
	case f.role == roleRelay:
		// The reader may have found both copies unresponsive. The ping makes their takeover delays run concurrently.
		if len(ranked) > 1 {
			ranked[1].pingIfIdle(f.node.getTakeoverDelay())
		}
		return ranked[0], transport.KindReadForRelay
	case ranked[0] == first && f.role == roleHolder:
		return first, transport.KindReadForCell
	case ranked[0] == first:
		return first, transport.KindRead
	case f.isHot && !slices.ContainsFunc(ranked, func(o *owner) bool { return o.link == nil }):
		return ranked[rand.IntN(len(ranked))], transport.KindRelay
	case f.isHot:
		return &owner{}, transport.KindRelay // This host is one of the relays.
	default:
		return ranked[0], transport.KindRelay
	}
}

// askForCopy asks the next responsive owner for its copy, which it has if the stripe is resident. A relay does that
// after the hedge delay, since it may not ask another relay, and waits longer before it replaces the owner.
func (f *fetch) askForCopy() {
	f.hasAskedCopy = true
	hedgeDelay := f.node.getHedgeDelay()
	for _, o := range f.members.rankOwners(getStripeKey(f.extent), 1, func(o *owner) bool {
		return o.link == nil || o.isDown(hedgeDelay) || slices.Contains(f.asked, o)
	}) {
		o.link.Send(transport.Request{Kind: transport.KindReadCached, Extent: f.extent}, f.replies)
	}
}

// chooseHolder returns nil if no member of this host's cell is responsive.
func (f *fetch) chooseHolder() *owner {
	idleLimit := f.getIdleLimit()
	shouldSkip := func(o *owner) bool { return o.isConnecting() || o.isDown(idleLimit) }
	return f.node.findHolder(f.members, f.extent, shouldSkip)
}

// recordReply reports whether reply ends the fetch, with the bytes or with the store's failure.
func (f *fetch) recordReply(reply transport.Reply) (isFinal bool) {
	if reply.Kind == transport.KindReadCached {
		return reply.Status == transport.StatusOK
	}
	index := slices.IndexFunc(f.awaited, func(o *owner) bool { return o.link == reply.From })
	sender := f.awaited[index]
	f.awaited = slices.Delete(f.awaited, index, index+1)
	switch reply.Status {
	case transport.StatusOK, transport.StatusNotFound:
		return true
	case transport.StatusStoreFailed:
		return !slices.Contains(f.bypassed, sender)
	case transport.StatusHot:
		if f.canAskCell {
			f.prefersCell = true
			f.node.MarkShared(f.extent)
		}
		f.isHot = true
		f.node.metrics.redirects.Inc()
	default:
		f.failed = append(f.failed, sender)
	}
	return false
}

// finishLocally races fetchLocally against the peers that may still reply.
func (f *fetch) finishLocally(ctx context.Context, fetchLocally fetchFunc) ([]byte, error) {
	if len(f.awaited) == 0 {
		return fetchLocally(ctx, f.extent)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan localResult, 1)
	go func() {
		data, err := fetchLocally(ctx, f.extent)
		results <- localResult{data: data, err: err}
	}()
	for {
		select {
		case result := <-results:
			return result.data, result.err
		case reply := <-f.replies:
			if f.recordReply(reply) && reply.Status == transport.StatusOK {
				reportPeerRead(ctx, reply.Data)
				return reply.Data, nil
			}
		}
	}
}
