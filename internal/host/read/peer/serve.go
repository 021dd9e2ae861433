package peer

import (
	"context"
	"encoding/binary"
	"errors"
	"sync"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

var stripeBuffers = sync.Pool{New: func() any { return new([cache.StripeSize]byte) }}

type (
	replyFunc = func(transport.Status, []byte)
	fetchFunc = func(context.Context, pack.Extent) ([]byte, error)
)

// handleRequest does not check that this host has the role that a request asks of it: the sender's list may be newer.
func (n *Node) handleRequest(ctx context.Context, request transport.Request, reply replyFunc) {
	extent := request.Extent
	switch request.Kind {
	case transport.KindRead, transport.KindReadForCell:
		if n.shouldRedirect(request) {
			reply(transport.StatusHot, nil)
			return
		}
		n.serveAsOwner(ctx, extent, n.owned.Fetch, reply)
	case transport.KindReadForRelay:
		n.serveAsOwner(ctx, extent, n.owned.Fetch, reply)
	case transport.KindRelay:
		n.serveAsOwner(ctx, extent, n.relayed.Fetch, reply)
	case transport.KindReadFromCell:
		n.serveAsOwner(ctx, extent, n.held.Fetch, reply)
	case transport.KindLoad, transport.KindLoadHedged, transport.KindLoadResident, transport.KindLoadBackup,
		transport.KindLoadAwaited:
		n.serveRead(ctx, extent, func(ctx context.Context, extent pack.Extent) ([]byte, error) {
			return n.loader.fetch(ctx, extent, request.Kind)
		}, reply)
	case transport.KindCopy:
		reply(transport.StatusAccepted, nil)
		n.loader.waitForLoad(ctx, extent.Pack)
		n.serveCopy(extent, reply)
	case transport.KindFollow, transport.KindFollowFromCell:
		n.follower.serveRequest(ctx, request, reply)
	case transport.KindReadCached:
		n.serveCopy(extent, reply)
	case transport.KindFill:
		reply(transport.StatusAccepted, nil)
		if _, err := n.fetchStripe(ctx, cache.GetStripe(extent), transport.KindLoadAwaited); err != nil {
			reply(transport.StatusFailed, nil)
			return
		}
		reply(transport.StatusOK, nil)
	case transport.KindCall:
		reply(transport.StatusAccepted, nil)
		reply(transport.StatusOK, n.config.HandleCall(ctx, request.Payload))
	case transport.KindAcquirePermit, transport.KindReleasePermit:
		n.gate.handleRequest(ctx, request, reply)
	case transport.KindClaim:
		reply(n.loader.handleClaim(request))
	case transport.KindListResident:
		reply(n.listResidentPacks(request))
	default:
		reply(n.handleNotification(request), nil)
	}
}

// shouldRedirect counts a request of KindRead or KindReadForCell, and reports whether another host should serve it.
func (n *Node) shouldRedirect(request transport.Request) bool {
	isHot, isPopular := n.heat.recordRead(request.Extent, n.membership.Load())
	return isHot || (isPopular && request.Kind == transport.KindRead && n.activity.isLoadedOwner())
}

// handleNotification handles the requests whose reply has no payload.
func (n *Node) handleNotification(request transport.Request) transport.Status {
	extent := request.Extent
	switch request.Kind {
	case transport.KindWarm:
		if n.hasList() {
			n.owned.Prefetch(extent)
		}
	case transport.KindInvalidate:
		n.invalidate(extent)
	case transport.KindWrite:
		if extent != cache.GetStripe(extent) || len(request.Payload) > cache.StripeSize {
			return transport.StatusFailed
		}
		n.config.Disk.InsertStripe(extent, request.Payload)
		n.metrics.readBytes.Add(float64(len(request.Payload)))
	case transport.KindAddResident:
		packs, err := decodeResidentPacks(request.Payload)
		if err != nil {
			return transport.StatusFailed
		}
		n.mergeResidentPacks(packs)
	case transport.KindReportDemand:
		n.gate.recordDemand()
	case transport.KindFork:
		n.config.HandleFork(request.Payload)
	}
	return transport.StatusOK
}

// listResidentPacks replies with no packs if the sender's digest, the payload, equals this host's.
func (n *Node) listResidentPacks(request transport.Request) (transport.Status, []byte) {
	switch {
	case len(request.Payload) != 8 || request.Extent.Length < maxPageCount*residentEntrySize:
		return transport.StatusFailed, nil
	case binary.LittleEndian.Uint64(request.Payload) == n.residents.getDigest():
		return transport.StatusOK, nil
	default:
		return transport.StatusOK, encodeResidentPacks(n.residents.listPage(request.Extent.Pack))
	}
}

func (n *Node) hasList() bool { return len(n.membership.Load().owners) > 0 }

// serveAsOwner rejects a miss while this host has no list of peers, since it could then only read the store alone.
func (n *Node) serveAsOwner(ctx context.Context, extent pack.Extent, fetch fetchFunc, reply replyFunc) {
	n.activity.recordServedBytes(extent.Length)
	if n.hasList() {
		n.serveRead(ctx, extent, fetch, reply)
	} else if !n.serveFromDisk(extent, reply) {
		reply(transport.StatusFailed, nil)
	}
}

func (n *Node) serveRead(ctx context.Context, extent pack.Extent, fetch fetchFunc, reply replyFunc) {
	if n.serveFromDisk(extent, reply) {
		return
	}
	reply(transport.StatusAccepted, nil)
	data, err := fetch(ctx, extent)
	switch {
	case err == nil:
		n.metrics.servedBytes.Add(float64(len(data)))
		reply(transport.StatusOK, data)
	case n.ctx.Err() != nil:
		reply(transport.StatusFailed, nil)
	case errors.Is(err, errNoCopy):
		reply(transport.StatusMiss, nil)
	case errors.Is(err, errcode.NotFound):
		reply(transport.StatusNotFound, nil)
	default:
		reply(transport.StatusStoreFailed, nil)
	}
}

func (n *Node) serveCopy(extent pack.Extent, reply replyFunc) {
	if !n.serveFromDisk(extent, reply) {
		reply(transport.StatusMiss, nil)
	}
}

func (n *Node) serveFromDisk(extent pack.Extent, reply replyFunc) (isHit bool) {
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
