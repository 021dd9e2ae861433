package peer

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/peer/transport"
)

// A silent owner is passed over in two steps. After the hedge delay, the next host is asked as a relay: it answers from
// its disk or asks the owner itself, so a false alarm costs no store read. After the takeover delay it becomes the owner.
const (
	initialLatency   = 3 * time.Millisecond
	minHedgeDelay    = 10 * time.Millisecond
	maxHedgeDelay    = 500 * time.Millisecond
	minTakeoverDelay = 60 * time.Millisecond
	takeoverFactor   = 4
	// usualExtentLength is the longest extent to which the delays apply as they are.
	usualExtentLength = 64 << 10
	// excessBytesPerDelay adds one delay for each such amount that the rest of a longer extent costs a busy owner.
	excessBytesPerDelay = 256 << 10

	// fetchTimeout is how long a responsive peer may wait for the store before the next is asked too.
	fetchTimeout = 2 * time.Second
	// avoidanceTime is how long a peer is passed over after another host has read what it could not.
	avoidanceTime = 10 * time.Second
	// maxAttemptCount bounds the peers that one fetch asks, and maxFailureCount those that may fail it, before this
	// host reads the store itself.
	maxAttemptCount = 5
	maxFailureCount = 2
)

func (n *Node) getHedgeDelay() time.Duration { return n.latency.GetDelay(minHedgeDelay, maxHedgeDelay) }

func (n *Node) getTakeoverDelay() time.Duration {
	return max(takeoverFactor*n.getHedgeDelay(), minTakeoverDelay)
}

// fetch is the search for one extent among the owners of its stripe. Only the caller's goroutine uses it.
type fetch struct {
	node    *Node
	members *membership
	extent  pack.Extent
	// isForRelay is set when other hosts wait for this fetch. It then asks only for owners, never for relays.
	isForRelay bool

	replies chan transport.Reply
	// asked lists the peers in the order of the requests, awaited those that have not replied, and failed those that
	// are up but could not supply the bytes in time.
	asked, awaited, failed []*owner
	askedAt                time.Time
	isHot                  bool
}

// localResult is the outcome of this host's own attempt, which is always the last.
type localResult struct {
	data []byte
	err  error
}

func (n *Node) fetchFromOwners(ctx context.Context, extent pack.Extent, isForRelay bool) ([]byte, error) {
	f := &fetch{node: n, members: n.membership.Load(), extent: extent, isForRelay: isForRelay, replies: make(chan transport.Reply, maxAttemptCount)}
	timer := time.NewTimer(maxHedgeDelay)
	defer timer.Stop()
	for shouldAsk := true; ; {
		if shouldAsk {
			if fetchLocally := f.askNextOwner(); fetchLocally != nil {
				return f.finishLocally(ctx, fetchLocally)
			}
		}
		timer.Reset(max(f.getSilenceLimit()-f.getLatest().link.GetSilence(), time.Millisecond))
		select {
		case reply := <-f.replies:
			shouldAsk = reply.From == f.getLatest().link
			if f.recordReply(reply) {
				return reply.Data, nil
			}
			if reply.Status == transport.StatusNotFound { // Only this host's own view of the store may fail a read.
				return f.finishLocally(ctx, n.owned.Fetch)
			}
		case <-timer.C:
			if shouldAsk = f.shouldHedge(); shouldAsk {
				n.metrics.hedges.Inc()
			}
		case <-ctx.Done():
			return nil, errcode.Unavailable.Errorf("read %v from peers: %w", extent, ctx.Err())
		}
	}
}

func (f *fetch) getLatest() *owner { return f.asked[len(f.asked)-1] }

// getSilenceLimit returns the silence after which the fetch stops counting on a peer.
func (f *fetch) getSilenceLimit() time.Duration {
	if f.isForRelay {
		return f.scaleDelay(f.node.getTakeoverDelay())
	}
	return f.scaleDelay(f.node.getHedgeDelay())
}

// scaleDelay extends delay for a long extent. An owner that many hosts ask for such extents at once is silent because
// its link is full, and to replace it would only add transfers and store reads.
func (f *fetch) scaleDelay(delay time.Duration) time.Duration {
	excessBytes := max(int(f.extent.Length)-usualExtentLength, 0) * f.members.relayCount
	return delay + delay*time.Duration(excessBytes)/excessBytesPerDelay
}

func (f *fetch) shouldHedge() bool {
	latest := f.getLatest()
	if latest.link.GetSilence() >= f.getSilenceLimit() {
		return true
	}
	if time.Since(f.askedAt) >= fetchTimeout {
		f.failed = append(f.failed, latest)
		return true
	}
	latest.link.PingIfIdle(f.node.getTakeoverDelay())
	return false
}

// askNextOwner sends a request to the best peer that is left, or else returns how this host gets the bytes itself.
func (f *fetch) askNextOwner() (fetchLocally func(context.Context, pack.Extent) ([]byte, error)) {
	for len(f.asked) < maxAttemptCount && len(f.failed) < maxFailureCount {
		next, kind := f.chooseOwner()
		switch {
		case next == nil && len(f.members.owners) == 0:
			return f.node.owned.Fetch
		case next == nil:
			f.node.metrics.fallbacks.Inc()
			return f.node.owned.Fetch
		case next.link == nil && kind == transport.KindRelay:
			return f.node.relayed.Fetch
		case next.link == nil:
			return f.node.owned.Fetch
		}
		f.asked, f.askedAt = append(f.asked, next), time.Now()
		if next.link.Send(transport.Request{Kind: kind, Extent: f.extent}, f.replies) {
			f.awaited = append(f.awaited, next)
			f.node.metrics.readRequests.Inc()
			return nil
		}
	}
	f.node.metrics.fallbacks.Inc()
	return f.node.owned.Fetch
}

// chooseOwner returns nil if every owner is down, silent or has been asked.
func (f *fetch) chooseOwner() (*owner, transport.Kind) {
	takeoverDelay, silenceLimit := f.scaleDelay(f.node.getTakeoverDelay()), f.getSilenceLimit()
	count := maxAttemptCount
	if f.isHot {
		count = f.members.relayCount + 1
	}
	ranked := f.members.rankOwners(f.extent, count, func(o *owner) bool { return o.isDown(takeoverDelay) || slices.Contains(f.failed, o) })
	if len(ranked) == 0 {
		return nil, 0
	}
	first := ranked[0]
	ranked = slices.DeleteFunc(ranked, func(o *owner) bool {
		return o.link != nil && (slices.Contains(f.asked, o) || o.link.GetSilence() >= silenceLimit)
	})
	switch {
	case len(ranked) == 0 && f.isForRelay:
		return nil, 0
	case len(ranked) == 0:
		return &owner{}, transport.KindRelay // This host's relay waits for the takeover delay before it reads the store.
	case f.isForRelay:
		return ranked[0], transport.KindReadForRelay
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

// recordReply reports whether reply has the bytes.
func (f *fetch) recordReply(reply transport.Reply) bool {
	index := slices.IndexFunc(f.awaited, func(o *owner) bool { return o.link == reply.From })
	sender := f.awaited[index]
	f.awaited = slices.Delete(f.awaited, index, index+1)
	switch {
	case reply.Status == transport.StatusOK:
		f.avoidFailedOwners(sender)
		return true
	case reply.Status == transport.StatusHot:
		f.isHot = true
		f.node.metrics.redirects.Inc()
	case !sender.link.IsFailed() && !slices.Contains(f.failed, sender):
		f.failed = append(f.failed, sender)
	}
	return false
}

// avoidFailedOwners runs only after a success, so an outage of the store itself does not hide the peers' caches.
func (f *fetch) avoidFailedOwners(winner *owner) {
	for _, o := range f.failed {
		if o != winner {
			o.avoidedUntil.Store(new(time.Now().Add(avoidanceTime)))
		}
	}
}

// finishLocally races fetchLocally against the peers that may still reply.
func (f *fetch) finishLocally(ctx context.Context, fetchLocally func(context.Context, pack.Extent) ([]byte, error)) ([]byte, error) {
	results := make(chan localResult, 1)
	run := func(ctx context.Context) {
		data, err := fetchLocally(ctx, f.extent)
		results <- localResult{data, err}
	}
	if len(f.awaited) == 0 {
		run(ctx)
	} else {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go run(ctx)
	}
	for {
		select {
		case result := <-results:
			if result.err == nil {
				f.avoidFailedOwners(nil)
			}
			return result.data, result.err
		case reply := <-f.replies:
			if f.recordReply(reply) {
				return reply.Data, nil
			}
		}
	}
}
