package peer

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
)

const (
	// dialSpacing spreads the handshakes for a new list over time. A request does not wait for its turn.
	dialSpacing = 4 * time.Millisecond
	// fleetWarmConcurrency is about how many store requests all owners together make for Warm.
	fleetWarmConcurrency = 128
	maxWarmConcurrency   = 32

	// A peer is dead after idleTimeout without contact, or connectTimeout if it has never been connected. Only then
	// does another host take over its store reads and its resident stripes.
	idleTimeout    = 2 * time.Second
	connectTimeout = 5 * time.Second
	// connectHedgeDelay allows for the handshakes of a host that connects to all owners at once.
	connectHedgeDelay = 300 * time.Millisecond
	// firstListTimeout is how long reads wait for the first SetPeers, which never comes while the servers are down.
	firstListTimeout = time.Second
	// savedListDelay lets the first renewal precede Config.SavedPeers, which may be old.
	savedListDelay = firstListTimeout * 3 / 4
)

// Peer is a live host.
type Peer struct {
	ID string
	// Address is the HOST:PORT of its listener. A host without one owns no blocks.
	Address string
	// JoinIndex is lower for a host that entered the cluster earlier, and never changes.
	JoinIndex uint64
}

// membership is immutable.
type membership struct {
	owners []*owner
	// self is nil unless this host is an owner.
	self *owner
	// ownAddress is this host's, if it is listed.
	ownAddress string
	// cell has the members of the cell through which this host reads shared stripes, and may be empty.
	cell []*owner
	// relayCount is how many secondary owners share a hot block. With the square root of the number of hosts that ask
	// them, the owner and each relay send the same number of copies.
	relayCount           int
	hostCount, cellCount int
	// replaced is closed when SetPeers stores the next membership.
	replaced chan struct{}
}

// owner is an owner, or a member of this host's cell.
type owner struct {
	Peer
	hash uint64
	// link is nil for this host.
	link *transport.Link
	stop context.CancelFunc
	// noLoadsUntil is set when the peer cannot read the store although others can, and noWritesUntil when it is too
	// slow for a write-through. noFollowsUntil is set when it is too busy to be followed.
	noLoadsUntil, noWritesUntil, noFollowsUntil expiringFlag
}

// expiringFlag is a flag that clears itself. It is safe for concurrent use.
type expiringFlag struct{ deadline atomic.Pointer[time.Time] }

func (f *expiringFlag) set(duration time.Duration) { f.deadline.Store(new(time.Now().Add(duration))) }

func (f *expiringFlag) isSet() bool {
	deadline := f.deadline.Load()
	return deadline != nil && time.Now().Before(*deadline)
}

// isDown reports whether the peer has no connection, or has been unresponsive for timeout.
func (o *owner) isDown(timeout time.Duration) bool {
	return o.link != nil && (o.link.GetState() == transport.StateFailed || o.link.GetUnresponsiveTime() >= timeout)
}

func (o *owner) isConnecting() bool {
	return o.link != nil && o.link.GetState() == transport.StateConnecting
}

func (o *owner) pingIfIdle(idleTime time.Duration) {
	if o.link != nil {
		o.link.PingIfIdle(idleTime)
	}
}

// isUnresponsive is isDown, except that it gives a first connection at least connectHedgeDelay.
func (o *owner) isUnresponsive(timeout time.Duration) bool {
	if o.isConnecting() {
		timeout = max(timeout, connectHedgeDelay)
	}
	return o.isDown(timeout)
}

func (o *owner) isDead() bool {
	if o.isConnecting() {
		return o.isDown(connectTimeout)
	}
	return o.isDown(idleTimeout)
}

// getState returns the state of o, which may be this host.
func (n *Node) getState(o *owner) transport.State {
	switch {
	case o.link != nil:
		return o.link.GetState()
	case isClosed(n.joined):
		return transport.StateJoined
	default:
		return transport.StateJoining
	}
}

func (n *Node) isJoining(o *owner) bool { return n.getState(o) == transport.StateJoining }

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}

// SetPeers replaces the list of live hosts, which includes this one, and connects to the new owners and members of
// its cell in the background. The owners are the Config.MaxOwners hosts that joined first, so a new host never
// displaces one that holds data.
func (n *Node) SetPeers(peers []Peer) {
	n.membershipMutex.Lock()
	defer n.membershipMutex.Unlock()
	n.replaceMembership(peers)
}

func (n *Node) applySavedPeers(ctx context.Context) {
	select {
	case <-time.After(savedListDelay):
	case <-ctx.Done():
	}
	n.membershipMutex.Lock()
	defer n.membershipMutex.Unlock()
	if n.membership.Load().hostCount == 0 {
		n.replaceMembership(n.config.SavedPeers)
	}
}

// replaceMembership needs membershipMutex.
func (n *Node) replaceMembership(peers []Peer) {
	if n.ctx.Err() != nil {
		return
	}
	hosts := sortByJoinOrder(peers)
	ownerCount := min(len(hosts), n.config.MaxOwners)
	members := &membership{
		owners: slices.Clone(hosts[:ownerCount]), hostCount: len(peers), replaced: make(chan struct{}),
	}
	members.assignCell(hosts[ownerCount:], n.config.ID)
	if index := slices.IndexFunc(peers, func(peer Peer) bool { return peer.ID == n.config.ID }); index >= 0 {
		members.ownAddress = peers[index].Address
	}
	previous := map[Peer]*owner{}
	for _, o := range n.membership.Load().listLinkedHosts() {
		previous[o.Peer] = o
	}
	dialPeriod := time.Duration(max(len(members.owners)+len(members.cell)-len(previous), 1)) * dialSpacing
	for _, group := range [][]*owner{members.owners, members.cell} {
		for index, o := range group {
			if existing := previous[o.Peer]; existing != nil {
				group[index] = existing
				delete(previous, o.Peer)
			} else if o.ID != n.config.ID {
				n.startLink(o, rand.N(dialPeriod))
			}
		}
	}
	if index := slices.IndexFunc(members.owners, func(o *owner) bool { return o.link == nil }); index >= 0 {
		members.self = members.owners[index]
	}
	close(n.membership.Swap(members).replaced)
	n.markListed()
	n.share.requestPlan()
	n.owned.SetPrefetchConcurrency(min(max(fleetWarmConcurrency/max(len(members.owners), 1), 2), maxWarmConcurrency))
	for _, removed := range previous {
		if removed.link != nil {
			removed.stop()
		}
	}
}

func (m *membership) listLinkedHosts() []*owner { return slices.Concat(m.owners, m.cell) }

// sortByJoinOrder returns the peers that have an address.
func sortByJoinOrder(peers []Peer) []*owner {
	var owners []*owner
	for _, peer := range peers {
		if peer.Address != "" {
			owners = append(owners, &owner{Peer: peer, hash: hashHostID(peer.ID)})
		}
	}
	slices.SortFunc(owners, func(a, b *owner) int {
		return cmp.Or(cmp.Compare(a.JoinIndex, b.JoinIndex), cmp.Compare(a.hash, b.hash),
			cmp.Compare(a.Address, b.Address))
	})
	return slices.CompactFunc(owners, func(a, b *owner) bool { return a.ID == b.ID })
}

func hashHostID(id string) uint64 { return xxhash.Sum64String(id) }

func (n *Node) startLink(o *owner, dialDelay time.Duration) {
	var ctx context.Context
	ctx, o.stop = context.WithCancel(n.ctx)
	o.link = transport.NewLink(n.dialer, o.Address)
	n.tasks.Go(func() { o.link.Run(ctx, dialDelay) })
}

// waitForFirstList keeps the hosts of a restarted fleet from each reading the store alone.
// All calls together wait for at most firstListTimeout.
func (n *Node) waitForFirstList(ctx context.Context) {
	if isClosed(n.listed) {
		return
	}
	select {
	case <-n.listed:
	case <-time.After(firstListTimeout):
		n.markListed()
	case <-ctx.Done():
	}
}

// pingOwners makes each owner that has stopped replying unresponsive, even if no read asks it.
func (m *membership) pingOwners(idleTime time.Duration) {
	for _, o := range m.owners {
		o.pingIfIdle(idleTime)
	}
}

// callOwner sends request to the peer o, and waits for the reply until o is dead or ctx ends.
func (n *Node) callOwner(ctx context.Context, o *owner, request transport.Request) transport.Reply {
	return o.callUntil(ctx, request, maxPollInterval, o.isDead)
}

// callUntil sends request to the peer o, and waits for the reply until ctx ends or shouldStop reports true.
// It pings the peer and calls shouldStop after each pollInterval.
func (o *owner) callUntil(
	ctx context.Context, request transport.Request, pollInterval time.Duration, shouldStop func() bool,
) transport.Reply {
	replies := make(chan transport.Reply, 1)
	if !o.link.Send(request, replies) {
		return transport.Reply{Status: transport.StatusFailed}
	}
	for ctx.Err() == nil && !shouldStop() {
		select {
		case reply := <-replies:
			return reply
		case <-time.After(pollInterval):
			o.link.PingIfIdle(pollInterval)
		case <-ctx.Done():
		}
	}
	return transport.Reply{Status: transport.StatusFailed}
}
