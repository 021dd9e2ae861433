package gateway

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// coldHostPenalty is how many more mounts a warm host may have than a cold one, and still be chosen. A trickle of forks
// then stays on warm hosts, and a storm spreads to within that many mounts a host.
const coldHostPenalty = 4

const avoidDuration = 30 * time.Second

// hostCondition orders hosts before their load does. A status may be a second old, so even the worst host is tried
// when no other remains, and decides for itself.
type hostCondition uint64

const (
	accepting hostCondition = iota
	// rejecting is a host that is draining or full, has no lease or no store, or is being avoided.
	rejecting
	unreachable
)

// The methods of host need fleet.mutex.

func (h *host) getLoad() uint64 {
	return h.status.GetMountCount() + h.startingCount + h.startedCount - h.reportedCount
}

func (h *host) getCondition() hostCondition {
	switch {
	case h.status == nil, !h.isLive:
		return unreachable
	case h.status.GetDraining(), !h.status.GetConnected(), h.status.StoreError != nil:
		return rejecting
	case h.getLoad() >= h.status.GetPlacement().GetMaxMountCount(), !h.avoidedUntil.IsZero():
		return rejecting
	default:
		return accepting
	}
}

// selectHost returns the live host with the best condition, and of those the one with the lowest cost, which has 32
// bits. Equal ones are chosen from a random start, so that replicas do not move in step. It needs the mutex.
func (f *fleet) selectHost(excluded []*host, getCost func(*host) uint64) (*host, error) {
	var best *host
	bestScore := uint64(math.MaxUint64)
	start := rand.N(max(len(f.hosts), 1))
	for _, hosts := range [][]*host{f.hosts[start:], f.hosts[:start]} {
		for _, h := range hosts {
			score := uint64(h.getCondition())<<32 | getCost(h)
			if score < bestScore && h.isLive && !slices.Contains(excluded, h) {
				best = h
				bestScore = score
			}
		}
	}
	if best == nil {
		return nil, errcode.Unavailable.Errorf("no live host can take the call; see `tine cluster status`")
	}
	return best, nil
}

// reserveHost returns the host for a new mount of the workspace trunk, and counts that mount until finishMount.
func (f *fleet) reserveHost(trunk string, excluded []*host) (*host, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isWarm := f.warmHosts[trunk]
	h, err := f.selectHost(excluded, func(h *host) uint64 {
		if isWarm[h] {
			return h.getLoad()
		}
		return h.getLoad() + coldHostPenalty
	})
	if err == nil {
		h.startingCount++
	}
	return h, err
}

// startMount is reserveHost for a given host.
func (f *fleet) startMount(h *host) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	h.startingCount++
}

func (f *fleet) finishMount(h *host, isMounted bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	h.startingCount--
	if isMounted {
		h.startedCount++
	}
}

// avoidHost is for a host whose disk is full or broken. Its mounts fail, so its low load would attract every fork.
func (f *fleet) avoidHost(h *host) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	h.avoidedUntil = time.Now().Add(avoidDuration)
}

func hashText(text string) uint64 { return xxhash.Sum64String(text) }

// selectByKey returns the same host for one key on every replica, for as long as the hosts keep their conditions.
func (f *fleet) selectByKey(key string, excluded []*host) (*host, error) {
	const oddMultiplier = 0x9e3779b97f4a7c15
	keyHash := hashText(key)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.selectHost(excluded, func(h *host) uint64 { return (keyHash ^ h.nameHash) * oddMultiplier >> 32 })
}
