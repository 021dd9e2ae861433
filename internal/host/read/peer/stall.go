package peer

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

// A reply to a ping is no progress, so two rules bound the wait for a peer that has accepted a request.
//
// A host whose store or disk is stalled says so in each reply. The host that waits for it then also asks the next one
// in the same role, so requests still meet at one loader. That handles the known causes within seconds. For any other,
// a reader reads the store itself after peerTimeout.
//
// Both rules apply only while the store replies to the waiting host much sooner than it has waited. A store that is
// slow or down for everyone thus gets only the probes.
const (
	// A stalled peer is bypassed once its stall has lasted stallLatencyFactor times as long as this host's probe.
	stallLatencyFactor = 4
	// A store that is out of bandwidth can reply to probes, and leave large reads without a byte for seconds. So for
	// commonStallTime after more than one owner in commonStallRatio was stalled, a loader's stall must last that long,
	// which is nearly until its request fails.
	commonStallRatio = 5
	commonStallTime  = 24 * time.Second
	// maxStallReportAge exceeds the interval between the pings of a host that waits.
	maxStallReportAge = 4 * maxPollInterval
	// A reader waits for its peers for peerTimeout, or timeoutLatencyFactor times as long as its probe if that is more.
	peerTimeout          = 15 * time.Second
	timeoutLatencyFactor = 20
	// Its peers may only wait in the queue of a full store. So a host makes one such read at a time, and then pauses
	// for overduePauseFactor times as long as that took, up to peerTimeout.
	overduePauseFactor = 10
	// If the reader's own request then fails, its peers have until maxPeerWaitTime.
	maxPeerWaitTime = 30 * time.Second
)

// isStalled reports whether this host's store or disk makes no progress.
func (n *Node) isStalled() bool { return n.store.isStalled() || n.config.Disk.IsStalled() }

// getStalledTime returns for how long the peer o has reported a stall, or 0.
func (o *owner) getStalledTime() time.Duration {
	if o.link == nil {
		return 0
	}
	return o.link.GetStalledTime(maxStallReportAge)
}

// shouldBypass reports whether the peer o is stalled, although the store replies to this host.
func (n *Node) shouldBypass(o *owner) bool {
	stalledTime := o.getStalledTime()
	return stalledTime > 0 && n.store.repliesWithin((storeStallTimeout+stalledTime)/stallLatencyFactor)
}

// shouldBypassLoader is shouldBypass where that repeats a read of the store.
func (n *Node) shouldBypassLoader(o *owner) bool {
	stalledTime := o.getStalledTime()
	if stalledTime == 0 {
		return false
	}
	members := n.membership.Load()
	members.pingOwners(maxStallReportAge / 2)
	stalledCount := n.countOwners(func(other *owner) bool { return other.getStalledTime() > 0 })
	if stalledCount > int64(max(copyCount, len(members.owners)/commonStallRatio)) {
		n.isStallCommon.set(commonStallTime)
	}
	return n.shouldBypass(o) && (!n.isStallCommon.isSet() || storeStallTimeout+stalledTime >= commonStallTime)
}

// fetchAsReader asks the peers, and reads the store itself if they fail or take longer than peerTimeout.
func (n *Node) fetchAsReader(parent context.Context, extent pack.Extent) ([]byte, error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	start := time.Now()
	var ownResult atomic.Pointer[localResult]
	timer := time.AfterFunc(peerTimeout, func() {
		if result := n.fetchOverdue(ctx, extent, start); result != nil {
			ownResult.Store(result)
			if result.err != nil && !errors.Is(result.err, errcode.NotFound) {
				tick.Sleep(ctx, maxPeerWaitTime-time.Since(start))
			}
			cancel()
		}
	})
	data, err := n.fetchFromOwners(ctx, extent, roleReader)
	timer.Stop()
	if result := ownResult.Load(); result != nil && err != nil {
		return result.data, result.err
	}
	// A prompt failure may be the loaders' own, such as bad credentials, and this host's error names the cause.
	// A late one is the store's timeout, which another request would only repeat unless the store replies to this host.
	if errors.Is(err, errFromPeer) && (time.Since(start) < failoverTimeout || n.store.checkReachable(parent)) {
		return n.fetchAlone(parent, extent)
	}
	return data, err
}

// fetchOverdue reads the store once that is much faster than the wait since start. It returns nil if ctx ends first.
func (n *Node) fetchOverdue(ctx context.Context, extent pack.Extent, start time.Time) *localResult {
	var nextReadAt time.Time
	select {
	case nextReadAt = <-n.overdueTurn:
		defer func() { n.overdueTurn <- nextReadAt }()
	case <-ctx.Done():
		return nil
	}
	if delay := time.Until(nextReadAt); delay > 0 {
		tick.Sleep(ctx, delay)
	}
	for ctx.Err() == nil {
		if n.store.repliesWithin(time.Since(start) / timeoutLatencyFactor) {
			readStart := time.Now()
			data, err := n.fetchAlone(ctx, extent)
			nextReadAt = time.Now().Add(min(overduePauseFactor*time.Since(readStart), peerTimeout))
			return &localResult{data: data, err: err}
		}
		tick.Sleep(ctx, maxPollInterval)
	}
	return nil
}

func (n *Node) fetchAlone(ctx context.Context, extent pack.Extent) ([]byte, error) {
	n.metrics.fallbacks.Inc()
	return n.loader.ranges.Fetch(ctx, extent)
}
