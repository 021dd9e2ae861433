package peer

import (
	"context"
	"errors"
	"sync"

	"github.com/nuvola-labs/tine/internal/cache"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/peer/transport"
)

var stripeBuffers = sync.Pool{New: func() any { return new([cache.StripeSize]byte) }}

// handleRequest does not check that this host owns the extent: the sender's list of peers may be newer.
func (n *Node) handleRequest(ctx context.Context, request transport.Request, reply func(transport.Status, []byte)) {
	switch request.Kind {
	case transport.KindRead:
		if n.heat.recordRead(request.Extent, n.membership.Load().relayCount) {
			reply(transport.StatusHot, nil)
			return
		}
		n.serveRead(ctx, n.owned, request.Extent, reply)
	case transport.KindReadForRelay:
		n.serveRead(ctx, n.owned, request.Extent, reply)
	case transport.KindRelay:
		n.serveRead(ctx, n.relayed, request.Extent, reply)
	case transport.KindWarm:
		n.owned.Prefetch(request.Extent)
		reply(transport.StatusOK, nil)
	case transport.KindInvalidate:
		n.relayed.Invalidate(request.Extent)
		n.owned.Invalidate(request.Extent)
		reply(transport.StatusOK, nil)
	case transport.KindPing:
		reply(transport.StatusOK, nil)
	}
}

func (n *Node) serveRead(ctx context.Context, source *cache.Cache, extent pack.Extent, reply func(transport.Status, []byte)) {
	if n.serveFromDisk(extent, reply) {
		return
	}
	reply(transport.StatusAccepted, nil)
	data, err := source.Fetch(ctx, extent)
	if err != nil {
		reply(getFailureStatus(err), nil)
		return
	}
	n.metrics.servedBytes.Add(float64(len(data)))
	reply(transport.StatusOK, data)
}

func (n *Node) serveFromDisk(extent pack.Extent, reply func(transport.Status, []byte)) (isHit bool) {
	if extent.Length > cache.StripeSize {
		return false
	}
	buffer := stripeBuffers.Get().(*[cache.StripeSize]byte)
	defer stripeBuffers.Put(buffer)
	data, isHit := n.config.Disk.Read(extent, buffer[:])
	if isHit {
		n.metrics.servedBytes.Add(float64(len(data)))
		reply(transport.StatusOK, data)
	}
	return isHit
}

func getFailureStatus(err error) transport.Status {
	if errors.Is(err, errcode.NotFound) {
		return transport.StatusNotFound
	}
	return transport.StatusFailed
}
