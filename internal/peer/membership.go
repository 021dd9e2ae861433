package peer

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/peer/transport"
)

const (
	// dialSpacing spreads the handshakes for a new list over time. A request does not wait for its turn.
	dialSpacing = 4 * time.Millisecond
	// fleetWarmConcurrency is about how many store requests all owners together make for Warm.
	fleetWarmConcurrency = 128
	maxWarmConcurrency   = 32
)

// Peer is a live host.
type Peer struct {
	ID string
	// Address is the HOST:PORT of its listener. A host without one owns no blocks.
	Address string
}

// membership is immutable.
type membership struct {
	owners []*owner
	// relayCount is how many secondary owners share a hot block. With the square root of the fleet's size,
	// the owner and each relay send the same number of copies.
	relayCount int
}

type owner struct {
	Peer
	hash uint64
	// link is nil for this host.
	link *transport.Link
	stop context.CancelFunc
	// avoidedUntil is set when the peer replies, but cannot read the store although others can.
	avoidedUntil atomic.Pointer[time.Time]
}

// isDown reports whether the next host in rank should read the store in place of this one.
func (o *owner) isDown(takeoverDelay time.Duration) bool {
	if o.link == nil {
		return false
	}
	until := o.avoidedUntil.Load()
	return o.link.IsFailed() || o.link.GetSilence() >= takeoverDelay || (until != nil && time.Now().Before(*until))
}

// SetPeers replaces the list of live hosts, which includes this one, and connects to the new owners in the background.
// The owners are the Config.MaxOwners hosts whose ids hash lowest, so a change of one host changes at most one.
func (n *Node) SetPeers(peers []Peer) {
	n.membershipMutex.Lock()
	defer n.membershipMutex.Unlock()
	if n.ctx.Err() != nil {
		return
	}
	var owners []*owner
	for _, peer := range peers {
		if peer.Address != "" {
			owners = append(owners, &owner{Peer: peer, hash: xxhash.Sum64String(peer.ID)})
		}
	}
	slices.SortFunc(owners, func(a, b *owner) int { return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.Address, b.Address)) })
	owners = slices.CompactFunc(owners, func(a, b *owner) bool { return a.ID == b.ID })
	owners = slices.Clone(owners[:min(len(owners), n.config.MaxOwners)])

	previous := map[Peer]*owner{}
	for _, o := range n.membership.Load().owners {
		previous[o.Peer] = o
	}
	dialPeriod := time.Duration(max(len(owners)-len(previous), 1)) * dialSpacing
	for index, o := range owners {
		if existing := previous[o.Peer]; existing != nil {
			owners[index] = existing
			delete(previous, o.Peer)
		} else if o.ID != n.config.ID {
			ctx, cancel := context.WithCancel(n.ctx)
			o.link, o.stop = transport.NewLink(n.dialer, o.Address), cancel
			n.tasks.Go(func() { o.link.Run(ctx, rand.N(dialPeriod)) })
		}
	}
	n.membership.Store(&membership{owners: owners, relayCount: int(math.Sqrt(float64(len(peers))))})
	n.owned.SetPrefetchConcurrency(min(max(fleetWarmConcurrency/max(len(owners), 1), 2), maxWarmConcurrency))
	for _, removed := range previous {
		if removed.link != nil {
			removed.stop()
		}
	}
}

// rankOwners returns the first count owners of extent's stripe by rendezvous hashing, without those that
// shouldSkip, if not nil, rejects. The hash function is part of the protocol.
func (m *membership) rankOwners(extent pack.Extent, count int, shouldSkip func(*owner) bool) []*owner {
	stripeHash := uint64(extent.Offset / cache.StripeSize)
	for _, field := range [...]uint64{extent.Pack.Workspace, extent.Pack.Epoch, extent.Pack.Attempt, extent.Pack.Nonce} {
		stripeHash = mixBits(stripeHash) ^ field
	}
	stripeHash = mixBits(stripeHash)

	ranked, scores := make([]*owner, 0, count+1), make([]uint64, 0, count+1)
	for _, o := range m.owners {
		score := mixBits(stripeHash ^ o.hash)
		if (len(ranked) == count && score >= scores[count-1]) || (shouldSkip != nil && shouldSkip(o)) {
			continue
		}
		position, _ := slices.BinarySearch(scores, score)
		length := min(len(ranked)+1, count)
		ranked, scores = slices.Insert(ranked, position, o)[:length], slices.Insert(scores, position, score)[:length]
	}
	return ranked
}

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}
