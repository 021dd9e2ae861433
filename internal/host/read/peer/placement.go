package peer

import (
	"slices"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// copyCount owners keep each resident stripe.
	copyCount = 2
	// maxRank bounds how far down a ranking the duty to keep a stripe or to load a pack can pass. A host that reaches
	// no peer thus takes on a few times its share of store reads, and never those of the whole fleet.
	maxRank = 8
	// Readers pass over the joining owners only while one owner in minJoinedRatio has joined.
	// Fewer would be overloaded, and hold too little of the data.
	minJoinedRatio = 4
)

// placementKey is what rendezvous hashing ranks the owners for. The hash functions are part of the protocol.
type placementKey uint64

func hashPack(seed uint64, id pack.ID) placementKey {
	for _, field := range [...]uint64{id.Workspace, id.Epoch, id.Attempt, id.Nonce} {
		seed = mixBits(seed) ^ field
	}
	return placementKey(mixBits(seed))
}

// getStripeKey ranks the owners of the stripe that holds extent.
func getStripeKey(extent pack.Extent) placementKey {
	return hashPack(uint64(extent.Offset/cache.StripeSize), extent.Pack)
}

// getLoaderKey ranks the loaders of a pack. Its seed is no stripe's index.
func getLoaderKey(id pack.ID) placementKey { return hashPack(pack.MaxSize, id) }

// getCoordinatorKey ranks the coordinators of a workspace.
func getCoordinatorKey(workspace uint64) placementKey {
	return getLoaderKey(pack.ID{Workspace: workspace})
}

func (k placementKey) getScore(o *owner) uint64 { return mixBits(uint64(k) ^ o.hash) }

// mixBits is the finalizer of SplitMix64.
func mixBits(value uint64) uint64 {
	value = (value ^ value>>30) * 0xbf58476d1ce4e5b9
	value = (value ^ value>>27) * 0x94d049bb133111eb
	return value ^ value>>31
}

// rankOwners returns the first count owners for key, without those that shouldSkip, if not nil, rejects.
func (m *membership) rankOwners(key placementKey, count int, shouldSkip func(*owner) bool) []*owner {
	return rankHosts(m.owners, key, count, shouldSkip)
}

func rankHosts(hosts []*owner, key placementKey, count int, shouldSkip func(*owner) bool) []*owner {
	ranked := make([]*owner, 0, count+1)
	scores := make([]uint64, 0, count+1)
	for _, o := range hosts {
		score := key.getScore(o)
		if (len(ranked) == count && score >= scores[count-1]) || (shouldSkip != nil && shouldSkip(o)) {
			continue
		}
		position, _ := slices.BinarySearch(scores, score)
		length := min(len(ranked)+1, count)
		ranked = slices.Insert(ranked, position, o)[:length]
		scores = slices.Insert(scores, position, score)[:length]
	}
	return ranked
}

// newReaderFilter returns the argument of rankOwners that selects the owners that readers ask: those that have not
// been unresponsive for timeout, and have joined.
func (n *Node) newReaderFilter(members *membership, timeout time.Duration) (shouldSkip func(*owner) bool) {
	joinedCount := 0
	for _, o := range members.owners {
		if n.getState(o) == transport.StateJoined {
			joinedCount++
		}
	}
	needsJoined := joinedCount*minJoinedRatio >= len(members.owners)
	return func(o *owner) bool {
		return o.isDown(timeout) || (needsJoined && n.getState(o) != transport.StateJoined)
	}
}

// listDeadOwners returns the argument of isInShare.
func (m *membership) listDeadOwners() []bool {
	isDead := make([]bool, len(m.owners))
	for index, o := range m.owners {
		isDead[index] = o.isDead()
	}
	return isDead
}

// isInShare reports whether this host is one of the first copyCount live owners for key.
// isDead has a value for each of m.owners.
func (m *membership) isInShare(key placementKey, isDead []bool) bool {
	ownScore := key.getScore(m.self)
	var rank, liveRank int
	for index, o := range m.owners {
		if key.getScore(o) >= ownScore {
			continue
		}
		rank++
		if !isDead[index] {
			liveRank++
		}
		if liveRank == copyCount || rank == maxRank {
			return false
		}
	}
	return true
}
