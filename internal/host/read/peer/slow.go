package peer

import "time"

// A slow owner replies, so no idle limit applies to it, but its link or processor is saturated.
// The limits are relative to other links, so a host that is slow itself does not avoid its peers.
const (
	// A reader prefers a stripe's second owner if the first has recently taken slowFactor times as long for a reply as
	// both the second and minHedgeDelay.
	slowFactor = 2
	// An owner is overloaded if it has recently taken overloadFactor hedge delays, and at least minOverloadLatency.
	overloadFactor     = 4
	minOverloadLatency = 200 * time.Millisecond
	// While at most one owner in minorityRatio is unresponsive or overloaded,
	// to read the store in their place costs it little.
	minorityRatio = 6
)

func (o *owner) getPeakLatency() time.Duration {
	if o.link == nil {
		return 0
	}
	return o.link.GetPeakLatency()
}

// preferFastOwner swaps the first two of ranked if only the first is slow.
func (n *Node) preferFastOwner(ranked []*owner) {
	if len(ranked) < copyCount {
		return
	}
	if ranked[0].getPeakLatency() > slowFactor*max(minHedgeDelay, ranked[1].getPeakLatency()) {
		ranked[0], ranked[1] = ranked[1], ranked[0]
	}
}

// isOverloaded reports whether o is one of a minority of owners that are much slower than the rest.
func (n *Node) isOverloaded(o *owner) bool {
	limit := max(overloadFactor*n.getHedgeDelay(), minOverloadLatency)
	exceedsLimit := func(other *owner) bool { return other.getPeakLatency() > limit }
	return exceedsLimit(o) && n.isMinority(exceedsLimit)
}

// isUnfitLoader reports whether the next host should load the packs of o.
func (n *Node) isUnfitLoader(o *owner) bool {
	return o.isDead() || o.getStalledTime() > 0 || n.isOverloaded(o)
}

// isMinority reports whether isCounted selects few of the owners. A small fleet has no minority.
func (n *Node) isMinority(isCounted func(*owner) bool) bool {
	return max(n.countOwners(isCounted), copyCount)*minorityRatio <= int64(len(n.membership.Load().owners))
}
