package peer

import (
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// maxQueuedWarmCount stripes are 4 GiB.
	maxQueuedWarmCount = 16384
	warmWorkerCount    = 16
)

// Warm asks the owners of extents to load them from the store, without sending them here. It is a hint: it never
// blocks, drops what exceeds its queue, and yields to the owners' reads. An extent may pass the end of its pack.
func (n *Node) Warm(extents ...pack.Extent) {
	for _, extent := range extents {
		for part := range cache.SplitExtent(extent) {
			select {
			case n.warmQueue <- part:
			default:
				return
			}
		}
	}
}

func (n *Node) sendWarmRequests() {
	for {
		select {
		case extent := <-n.warmQueue:
			n.sendWarmRequest(extent)
		case <-n.ctx.Done():
			return
		}
	}
}

// sendWarmRequest waits for the acknowledgement, so that hints cannot crowd reads out of a connection.
func (n *Node) sendWarmRequest(extent pack.Extent) {
	n.waitForFirstList(n.ctx)
	takeoverDelay := n.getTakeoverDelay()
	members := n.membership.Load()
	ranked := members.rankOwners(getStripeKey(extent), 1, n.newReaderFilter(members, takeoverDelay))
	if len(ranked) == 0 || ranked[0].link == nil {
		n.owned.Prefetch(extent)
		return
	}
	replies := make(chan transport.Reply, 1)
	if ranked[0].link.Send(transport.Request{Kind: transport.KindWarm, Extent: extent}, replies) {
		select {
		case <-replies:
		case <-time.After(takeoverDelay):
		}
	}
}
