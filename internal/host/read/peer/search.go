package peer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

const (
	// After one loader's store request has failed, the next loader gets failoverTimeout, and no third is asked.
	// In an outage a read thus fails soon after the store's own timeout.
	failoverTimeout = 5 * time.Second
	// avoidanceTime is how long a loader is passed over after it could not read what another may have read.
	avoidanceTime = 10 * time.Second
	// lateHedgeDelay is the unresponsive time after which the store is read in place of a host that may have a copy, or
	// of a loader that has an extent longer than usualExtentLength pending. A loader that is only slow reads each
	// hedged extent too, and one prefetch asks for whole packs at once.
	lateHedgeDelay = idleTimeout / 2
	// maxSearchRequestCount exceeds the requests of a search whose peers do not change state.
	maxSearchRequestCount = 64
)

var (
	// errFromPeer marks a failure of the store that a peer reported, and that this host has not seen itself.
	errFromPeer = errors.New("reported by a peer")
	// errNoCopy says that no host has supplied an extent, and that the store was not asked.
	errNoCopy = errors.New("no cached copy")
)

// search is an owner's handling of a miss. It asks the other owners of the stripe for their copies, and then the pack's
// loader. Only the caller's goroutine uses it.
//
// A host that has accepted a request is awaited for as long as it lives, however slow the store is. An unresponsive one
// is awaited until it is dead; meanwhile the next loader gets a hedged request, which it declines if the store is busy.
// Beside a loader that Node.shouldBypassLoader selects, the next one gets an ordinary request.
type search struct {
	node    *Node
	members *membership
	extent  pack.Extent
	// kind is the request for the loader: KindLoad, KindLoadResident, KindLoadAwaited, or KindReadCached for none.
	kind transport.Kind
	// expectsCopy is set if the pack is resident, or this host cannot know yet.
	expectsCopy bool
	startedAt   time.Time

	requests map[searchKey]*searchRequest
	replies  chan transport.Reply
	// localResults has the replies of this host as the loader, and capacity for one of each kind of request.
	localResults chan localResult
	// failedLoader is the one whose store request failed with failure.
	failedLoader *owner
	failure      error
}

// searchKey names a request by its link, which is nil for this host.
type searchKey struct {
	link *transport.Link
	kind transport.Kind
}

type searchRequest struct {
	owner     *owner
	isPending bool
	// isBypassed is set once the next loader has been asked too. A failure then says nothing about the store.
	isBypassed bool
}

// searchFleet returns the bytes of an extent within one stripe, which this host's disk lacks.
func (n *Node) searchFleet(ctx context.Context, extent pack.Extent, kind transport.Kind) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &search{
		node: n, extent: extent, kind: kind, startedAt: time.Now(),
		expectsCopy: !isClosed(n.joined) || n.residents.getLength(extent.Pack) > 0,
		replies:     make(chan transport.Reply, maxSearchRequestCount), requests: map[searchKey]*searchRequest{},
		localResults: make(chan localResult, 3),
	}
	var failover <-chan time.Time
	for s.advance(ctx, n.getPollInterval(s.startedAt)) {
		var sender *transport.Link
		var result localResult
		select {
		case reply := <-s.replies:
			sender = reply.From
			result = localResult{kind: reply.Kind, data: reply.Data, err: newReplyError(extent, reply.Status)}
		case result = <-s.localResults:
		case <-time.After(n.getPollInterval(s.startedAt)):
			continue
		case <-failover:
			s.failedLoader.noLoadsUntil.set(avoidanceTime)
			return nil, s.failure
		case <-ctx.Done():
			return nil, errcode.Unavailable.Errorf("read %v from peers: %w", extent, ctx.Err())
		}
		if s.recordResult(sender, result) {
			if sender != nil {
				reportPeerRead(ctx, result.data)
			}
			return result.data, result.err
		}
		if s.failedLoader != nil && failover == nil {
			failover = time.After(failoverTimeout)
		}
	}
	return s.finishAlone(ctx)
}

// newReplyError returns the error that the status of a read's final reply stands for.
func newReplyError(extent pack.Extent, status transport.Status) error {
	switch status {
	case transport.StatusOK:
		return nil
	case transport.StatusNotFound:
		return errcode.NotFound.Errorf("read %v: the store has no such pack: %w", extent, errFromPeer)
	case transport.StatusStoreFailed:
		return errcode.Unavailable.Errorf("read %v: the object store failed: %w", extent, errFromPeer)
	default:
		return fmt.Errorf("read %v: %w", extent, errNoCopy)
	}
}

// recordResult reports whether result ends the search.
func (s *search) recordResult(sender *transport.Link, result localResult) (isFinal bool) {
	request := s.requests[searchKey{sender, result.kind}]
	request.isPending = false
	switch {
	case result.err == nil:
		if s.failedLoader != nil && result.kind != transport.KindReadCached {
			s.failedLoader.noLoadsUntil.set(avoidanceTime)
		}
		return true
	case errors.Is(result.err, errNoCopy), result.kind == transport.KindLoadHedged,
		result.kind == transport.KindLoadBackup, request.isBypassed:
		return false
	case errors.Is(result.err, errcode.NotFound), s.failedLoader != nil:
		return true
	}
	s.failedLoader = request.owner
	s.failure = result.err
	return false
}

// advance sends the requests that are due, and reports whether any host may still supply the bytes.
func (s *search) advance(ctx context.Context, pollInterval time.Duration) bool {
	takeoverDelay := s.node.getTakeoverDelay()
	isDemand := s.kind == transport.KindLoad
	// After a restart of the fleet, a search must not stay in the long queue of one of the first hosts to return.
	s.members = s.node.membership.Load()
	// hasResponsive and hasUnresponsive say whether such a host has a request of this search.
	var hasResponsive, hasUnresponsive bool
	// An unresponsive holder probably has a copy, so the store is asked only once it is overdue.
	var shouldAwaitCopy bool
	for _, o := range s.listHolders() {
		if !s.ask(ctx, o, transport.KindReadCached) {
			continue
		}
		if o.isUnresponsive(takeoverDelay) {
			hasUnresponsive = true
			shouldAwaitCopy = shouldAwaitCopy || !s.isOverdue(o)
			continue
		}
		hasResponsive = true
		if !isDemand { // Each host that has the stripe would send it.
			break
		}
	}
	if hasResponsive || shouldAwaitCopy || s.kind == transport.KindReadCached || (hasUnresponsive && !isDemand) {
		return hasResponsive || hasUnresponsive
	}
	for _, o := range s.members.rankOwners(getLoaderKey(s.extent.Pack), maxRank, nil) {
		if s.shouldSkipLoader(o) {
			continue
		}
		kind := s.kind
		if hasUnresponsive {
			kind = transport.KindLoadHedged
		}
		if !s.ask(ctx, o, kind) {
			if hasUnresponsive {
				return true
			}
			continue
		}
		o.pingIfIdle(max(takeoverDelay, pollInterval))
		if s.node.shouldBypassLoader(o) {
			s.requests[searchKey{o.link, kind}].isBypassed = true
			continue
		}
		s.askBackupLoader(ctx, o)
		if !isDemand || !o.isUnresponsive(takeoverDelay) || (s.extent.Length > usualExtentLength && !s.isOverdue(o)) {
			return true
		}
		hasUnresponsive = true
	}
	return hasUnresponsive
}

// isOverdue reports whether the store may be read in place of o, which has been unresponsive for the takeover delay.
func (s *search) isOverdue(o *owner) bool {
	if o.isUnresponsive(lateHedgeDelay) {
		return true
	}
	takeoverDelay := s.node.getTakeoverDelay()
	return !o.isConnecting() &&
		s.node.isMinority(func(other *owner) bool { return other.isUnresponsive(takeoverDelay) })
}

// listHolders returns the peers that may have a copy.
func (s *search) listHolders() []*owner {
	if !s.expectsCopy { // The loader caches all that it has read.
		return nil
	}
	// The joined owners had the stripe before the others came. One more than copyCount covers an owner that missed the
	// write. A peer whose state is unknown counts as joined, so the list moves on as connections open.
	rankPeers := func(count int, isJoining bool) []*owner {
		return s.members.rankOwners(getStripeKey(s.extent), count, func(o *owner) bool {
			return o.link == nil || o.isDead() || s.node.isJoining(o) != isJoining
		})
	}
	return append(rankPeers(copyCount+1, false), rankPeers(copyCount, true)...)
}

func (s *search) shouldSkipLoader(o *owner) bool {
	if !o.isDead() {
		return o == s.failedLoader || o.noLoadsUntil.isSet() || s.node.isOverloaded(o)
	}
	// Hosts must soon agree on the loader again. If this host is the one that is cut off, the pings show that at once.
	o.link.Redial()
	if o.link.GetState() != transport.StateFailed {
		s.members.pingOwners(idleTimeout)
	}
	return true
}

// ask sends a request of kind to o unless it has sent one, and reports whether that is pending.
func (s *search) ask(ctx context.Context, o *owner, kind transport.Kind) bool {
	key := searchKey{o.link, kind}
	if request := s.requests[key]; request != nil || len(s.requests) == maxSearchRequestCount {
		return request != nil && request.isPending
	}
	request := &searchRequest{owner: o, isPending: true}
	s.requests[key] = request
	if kind == transport.KindLoadHedged {
		s.node.metrics.hedges.Inc()
	}
	if o.link != nil {
		s.node.metrics.readRequests.Inc()
		request.isPending = o.link.Send(transport.Request{Kind: kind, Extent: s.extent}, s.replies)
		return request.isPending
	}
	go func() { // The search cancels ctx when it ends.
		data, err := s.node.loader.fetch(ctx, s.extent, kind)
		s.localResults <- localResult{kind: kind, data: data, err: err}
	}()
	return true
}

// finishAlone ends a search in which no host is left. Only a read that a job waits for then goes to the store.
func (s *search) finishAlone(ctx context.Context) ([]byte, error) {
	switch {
	case s.failure != nil:
		return nil, s.failure
	case s.kind != transport.KindLoad:
		return nil, newReplyError(s.extent, transport.StatusMiss)
	case len(s.members.owners) > 0:
		s.node.metrics.fallbacks.Inc()
	}
	return s.node.loader.ranges.Fetch(ctx, s.extent)
}
