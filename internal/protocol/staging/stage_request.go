package staging

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

// putPack sends the parts in turn, so that the other large packs of the server pass between them.
func (u *upload) putPack(ctx context.Context, e *endpoint) (response *controlv1.PutResponse, err error) {
	for offset := 0; err == nil && (offset == 0 || offset < len(u.data)); offset += partBytes {
		response, err = u.putPart(ctx, e, offset)
	}
	if err == nil && response.GetReceipt() == nil {
		return nil, errcode.Unavailable.Errorf("server %s has lost a part of pack %s", e.name, u.id)
	}
	return response, err
}

func (u *upload) putPart(ctx context.Context, e *endpoint, offset int) (*controlv1.PutResponse, error) {
	data := u.data[offset:min(offset+partBytes, len(u.data))]
	request := &controlv1.PutRequest{
		IsUrgent: u.isUrgent, Id: contract.EncodePackID(u.id), Crc32C: pack.ComputeChecksum(data), Data: data,
		PackSize: uint64(len(u.data)), Offset: uint64(offset),
	}
	if u.acquireUnreservedBytes(e) {
		defer u.releaseUnreservedBytes(e)
	} else {
		granted, err := invoke(ctx, u.Client, e, &controlv1.ReserveRequest{
			Size: uint64(len(data)), IsUrgent: u.isUrgent, PackSize: request.GetPackSize(), Offset: request.GetOffset(),
			Id: request.GetId(),
		}, service.Reserve)
		u.recordLoad(ctx, e, granted.GetIsBusy() || err != nil)
		if err != nil {
			return nil, err
		}
		request.GrantId = granted.GetGrantId()
	}
	response, err := invoke(ctx, u.Client, e, request, service.Put)
	u.recordLoad(ctx, e, response.GetIsBusy() || err != nil)
	if err == nil {
		u.recordReceipt(e)
	}
	return response, err
}

func (c *Client) recordReceipt(e *endpoint) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e.receiptAt = time.Now()
}

// getUnreservedLimit returns what this host may send to a server that is not busy without a reservation.
func (c *Client) getUnreservedLimit(isLeader, isTiny bool) int {
	hostCount := c.config.GetHostCount()
	if hostCount == 0 {
		return 0
	}
	limit := min(fleetUnreservedBytes/hostCount, windowBytes)
	if !isLeader && (isTiny || c.config.GetPublicationCount() <= maxOrdinaryCount) {
		limit = max(limit, min(fleetOrdinaryBytes/hostCount, ordinaryPackBytes))
	}
	return int(limit)
}

// acquireUnreservedBytes reports whether the pack is small, and fits this host's limit on an idle server.
func (u *upload) acquireUnreservedBytes(e *endpoint) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	isTiny := u.isUrgent && len(u.data) <= maxTinyPackBytes
	limit := u.getUnreservedLimit(e.isLeader, isTiny)
	isBusy := time.Now().Before(e.busyUntil) && (e.isLeader || !isTiny)
	if isLargePack(len(u.data)) || isBusy || e.unreservedBytes+len(u.data) > limit {
		return false
	}
	e.unreservedBytes += len(u.data)
	return true
}

func (u *upload) releaseUnreservedBytes(e *endpoint) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	e.unreservedBytes -= len(u.data)
}

// recordLoad ignores a large pack, and a request that was canceled or got no reply.
func (u *upload) recordLoad(ctx context.Context, e *endpoint, isBusy bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if isBusy && !isLargePack(len(u.data)) && e.isResponsive && ctx.Err() == nil {
		e.busyUntil = time.Now().Add(busyDuration)
	}
}
