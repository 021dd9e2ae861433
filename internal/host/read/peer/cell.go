package peer

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// The hosts that are no owners form cells. Rendezvous hashing makes one member of each cell the holder of a stripe,
// which fetches it once for the cell. So bytes that all hosts need flow down a tree, which differs for each stripe:
//
//	owner -> relays -> one holder in each cell -> the other members
//
// On 600 hosts each level has a fan-out of 8 to 10, and every host sends about as much as it receives.
const (
	// minCellSize members share a cell. It has more once there is a cell for every ownersPerCell owners.
	minCellSize   = 8
	ownersPerCell = 2
	// The owners also read through the cells once the members outnumber them by clientFactor.
	clientFactor = 2

	// A stripe counts as shared for sharedTime after a MarkShared or a redirect. sharedStripeCount stripes are 1 GiB.
	sharedTime        = 10 * time.Second
	sharedStripeCount = 4096
)

// assignCell sets m.cell, m.cellCount and m.relayCount. others are the hosts with an address that are no owners.
func (m *membership) assignCell(others []*owner, ownID string) {
	m.cellCount = min(len(others)/minCellSize, len(m.owners)/ownersPerCell)
	m.relayCount = int(math.Sqrt(float64(m.hostCount)))
	if m.cellCount == 0 {
		return
	}
	// In the order of the hashes, a cell is rarely one machine or rack.
	slices.SortFunc(others, func(a, b *owner) int { return cmp.Compare(a.hash, b.hash) })
	isOwn := func(o *owner) bool { return o.ID == ownID }
	cellIndex := -1
	if index := slices.IndexFunc(others, isOwn); index >= 0 {
		cellIndex = ((index+1)*m.cellCount - 1) / len(others)
	}
	directCount := m.cellCount
	if len(others) < clientFactor*len(m.owners) {
		directCount += len(m.owners)
	} else if index := slices.IndexFunc(m.owners, isOwn); index >= 0 {
		cellIndex = index % m.cellCount
	}
	m.relayCount = int(math.Sqrt(float64(directCount)))
	if cellIndex >= 0 {
		m.cell = slices.Clone(others[cellIndex*len(others)/m.cellCount : (cellIndex+1)*len(others)/m.cellCount])
	}
}

// findHolder returns the first member of this host's cell for the stripe of extent that shouldSkip accepts, or nil.
// It returns the second if the first is much slower.
func (n *Node) findHolder(members *membership, extent pack.Extent, shouldSkip func(*owner) bool) *owner {
	ranked := rankHosts(members.cell, getStripeKey(extent), copyCount, shouldSkip)
	n.preferFastOwner(ranked)
	if len(ranked) == 0 {
		return nil
	}
	return ranked[0]
}

func newSharedStripes() *simplelru.LRU[pack.Extent, time.Time] {
	stripes, _ := simplelru.NewLRU[pack.Extent, time.Time](sharedStripeCount, nil) // The size is positive.
	return stripes
}

// MarkShared says that most hosts are about to read extents. For the next seconds this host then asks its cell for
// them, without waiting for their owners to redirect it.
func (n *Node) MarkShared(extents ...pack.Extent) {
	n.sharedMutex.Lock()
	defer n.sharedMutex.Unlock()
	for _, extent := range extents {
		for part := range cache.SplitExtent(extent) {
			n.sharedStripes.Add(cache.GetStripe(part), time.Now())
		}
	}
}

func (n *Node) isShared(extent pack.Extent) bool {
	n.sharedMutex.Lock()
	defer n.sharedMutex.Unlock()
	markedAt, _ := n.sharedStripes.Peek(cache.GetStripe(extent))
	return time.Since(markedAt) < sharedTime
}

type holderUpstream struct{ *Node }

func (h holderUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return h.fetchFromOwners(ctx, extent, roleHolder)
}
