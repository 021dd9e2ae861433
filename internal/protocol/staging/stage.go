package staging

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/staging/packlog"
)

const (
	// fleetQueuedBytes is what all hosts together may have waiting for grants, which a link of 90 MB/s passes within
	// maxQueueDuration. A rejection would waste the copies that other servers have taken, so the rest waits on the
	// hosts.
	fleetQueuedBytes = 48 << 20
	// minPackWeight is what a smaller pack counts as, since its requests take the servers' processors all the same.
	minPackWeight = 20 << 10
	// These bound the concurrent calls of Stage for small packs on one host, whatever its share of fleetQueuedBytes.
	minConcurrentStages = 2
	maxConcurrentStages = 16
	// maxLargeStageCount bounds those for large packs.
	maxLargeStageCount = 2
	// optionalPause is how long a host leaves its packs to the store after a server has rejected an optional one.
	optionalPause = 250 * time.Millisecond
	// fleetUnreservedBytes bounds what all hosts together send to one server without a reservation, which saves them a
	// round trip. If they all send at once, that is 47 ms of a link of 90 MB/s.
	fleetUnreservedBytes = 4 << 20
	// In a large fleet that share would fit no pack. So on a follower it is at least ordinaryPackBytes, up to
	// fleetOrdinaryBytes for all hosts, which the link passes within the election timeout. That does not apply to a
	// host with over maxOrdinaryCount publications under way, since the other hosts may then have a backlog too.
	maxOrdinaryCount   = 2
	ordinaryPackBytes  = 64 << 10
	fleetOrdinaryBytes = 30 << 20
	// An urgent pack of at most maxTinyPackBytes has that limit in a backlog and on a busy follower too, since its
	// reservation would cost the server as much as the pack.
	maxTinyPackBytes = 12 << 10
	// largeHedgeDelay is the wait for each part of a large pack, before its first receipt.
	largeHedgeDelay = 500 * time.Millisecond
	// Another server is added after hedgeFactor times the mean duration, within these bounds.
	hedgeFactor   = 3
	minHedgeDelay = 8 * time.Millisecond
	maxHedgeDelay = 250 * time.Millisecond
	// initialStageDuration is the mean before any sample, on a local network.
	initialStageDuration = 6 * time.Millisecond
	// maxBusyRetryCount bounds the repeated requests of one pack.
	maxBusyRetryCount = 8
	// meanWeight is the inverse of the weight of one sample in Client.meanStageDuration.
	meanWeight = 8
)

var errSlowServer = errcode.LimitExceeded.Errorf("a server is overloaded")

// upload is the state of one call of Stage.
type upload struct {
	*Client
	id       pack.ID
	data     []byte
	checksum uint32
	isUrgent bool
	// untried has the servers in the order of preference, and pending those that have a request.
	untried    []*endpoint
	pending    map[*endpoint]struct{}
	replies    chan putReply
	retryCount int
}

type putReply struct {
	endpoint *endpoint
	response *controlv1.PutResponse
	err      error
}

// Stage sends the pack id to a majority of the servers, and to further ones in place of those that fail or are late.
// An urgent pack waits for a busy server, and any other fails at once.
// Requests to late servers may read data after Stage returns.
func (c *Client) Stage(ctx context.Context, id pack.ID, data []byte, isUrgent bool) (*controlv1.Staging, error) {
	return c.sendPack(ctx, id, data, isUrgent, false)
}

// OfferCopy sends one follower a pack that is in the store, so that other hosts can read it if the store fails.
func (c *Client) OfferCopy(ctx context.Context, id pack.ID, data []byte) {
	_, _ = c.sendPack(ctx, id, data, isLargePack(len(data)), true) // Nothing depends on the copy.
}

func (c *Client) sendPack(
	ctx context.Context, id pack.ID, data []byte, isUrgent, needsOneCopy bool,
) (*controlv1.Staging, error) {
	release, isAcquired := c.acquireShare(ctx, len(data), isUrgent)
	if !isAcquired {
		return nil, errcode.Unavailable.Errorf("this host or a server is busy with other staged packs")
	}
	defer release()
	endpoints, requiredCount := c.listEndpoints()
	if needsOneCopy && len(endpoints) > 0 {
		endpoints = endpoints[:1]
		requiredCount = 1
	}
	if requiredCount == 0 || len(endpoints) < requiredCount {
		return nil, errcode.Unavailable.Errorf("no server stages packs")
	}
	c.preferWriter(endpoints, id)
	u := &upload{
		Client: c, id: id, data: data, checksum: pack.ComputeChecksum(data), isUrgent: isUrgent,
		untried: endpoints, pending: map[*endpoint]struct{}{}, replies: make(chan putReply, len(endpoints)),
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	return u.collectReceipts(ctx, requiredCount)
}

// acquireShare takes a slot for a large pack, and otherwise a weight from c.stageShare, on which every host has all of
// fleetQueuedBytes. So a pack counts as if each host had one of its size.
func (c *Client) acquireShare(ctx context.Context, size int, isUrgent bool) (release func(), isAcquired bool) {
	if isLargePack(size) {
		return func() { c.largeShare.release(1) }, c.largeShare.acquire(ctx, 1)
	}
	weight := int64(fleetQueuedBytes / maxConcurrentStages)
	release = func() { c.stageShare.release(weight) }
	if isUrgent {
		fleetBytes := int64(max(size, minPackWeight)) * int64(c.config.GetHostCount())
		weight = min(max(fleetBytes, weight), fleetQueuedBytes/minConcurrentStages)
		return release, c.stageShare.acquire(ctx, weight)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return release, !time.Now().Before(c.optionalPauseEnd) && c.stageShare.tryAcquire(weight)
}

func (c *Client) pauseOptionalPacks() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.optionalPauseEnd = time.Now().Add(optionalPause)
}

func (u *upload) collectReceipts(ctx context.Context, majority int) (*controlv1.Staging, error) {
	staged := &controlv1.Staging{Id: contract.EncodePackID(u.id), Crc32C: u.checksum}
	startedAt := time.Now()
	hedgeDelay, isBusy := u.getHedgeDelay(u.untried[:majority])
	hedge := time.NewTicker(hedgeDelay)
	defer hedge.Stop()
	u.startRequests(ctx, majority)
	for len(staged.Receipts) < majority {
		select {
		case <-hedge.C:
			if len(staged.Receipts) == 0 && u.isSlowMajority(majority) {
				continue
			}
			u.demotePending(ctx, len(staged.Receipts) > 0)
			u.startRequests(ctx, 1)
		case reply := <-u.replies:
			delete(u.pending, reply.endpoint)
			if reply.err == nil {
				staged.Receipts = append(staged.Receipts, reply.response.GetReceipt())
				if len(staged.Receipts) == 1 && !u.hasSeveralBusyServers() {
					hedge.Reset(u.getSecondHedgeDelay(time.Since(startedAt), hedgeDelay))
				}
				continue
			}
			if !u.isUrgent && errors.Is(reply.err, errcode.LimitExceeded) && !u.hasIdleFollower() {
				u.pauseOptionalPacks()
				return nil, reply.err
			}
			if len(staged.Receipts) > 0 {
				u.retryIfBusy(reply)
			}
			if len(staged.Receipts)+len(u.pending)+len(u.untried) < majority || ctx.Err() != nil {
				return nil, reply.err
			}
			u.startRequests(ctx, 1)
		}
	}
	if !isBusy {
		u.recordDuration(min(time.Since(startedAt), hedgeDelay))
	}
	return staged, nil
}

// isSlowMajority reports whether a small pack that has no receipt waits for so many servers that the others cannot give
// it a majority. The servers or this host are then overloaded, and a hedge would only add to that.
func (u *upload) isSlowMajority(majority int) bool {
	return !isLargePack(len(u.data)) && len(u.untried) < majority
}

// getSecondHedgeDelay returns the wait for further receipts. The first one took firstDuration, which shows how long
// the queues are, so a much longer wait is that server's own fault.
func (u *upload) getSecondHedgeDelay(firstDuration, firstDelay time.Duration) time.Duration {
	if isLargePack(len(u.data)) {
		return min(max((hedgeFactor-1)*firstDuration, largeHedgeDelay), firstDelay)
	}
	return min(max((hedgeFactor-1)*firstDuration, minHedgeDelay), maxQueueDuration)
}

// hasSeveralBusyServers reports an overload, in which a hedge would take the link from another pack.
func (u *upload) hasSeveralBusyServers() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.isUrgent && countBusy(u.endpoints) > 1
}

// retryIfBusy lets a server whose queue was too long be asked again, since a failure would waste the other copies.
func (u *upload) retryIfBusy(reply putReply) {
	if u.isUrgent && errors.Is(reply.err, errcode.LimitExceeded) && u.retryCount < maxBusyRetryCount {
		u.retryCount++
		u.untried = append(u.untried, reply.endpoint)
	}
}

// demotePending makes later small packs avoid the servers that are late with this one.
func (u *upload) demotePending(ctx context.Context, hasReceipt bool) {
	if isLargePack(len(u.data)) {
		return
	}
	for e := range u.pending {
		u.recordLoad(ctx, e, hasReceipt) // A server with a slow disk still passes its probe.
		u.setResponsive(e, false)
	}
	u.requestProbes() // Until its reply, the leader would get the packs of a follower that was only late.
}

// hasIdleFollower reports whether the next server to try is a follower that has not been busy.
func (u *upload) hasIdleFollower() bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return len(u.untried) > 0 && !u.untried[0].isLeader && !time.Now().Before(u.untried[0].busyUntil)
}

// getHedgeDelay allows for the queues of busy servers, since a hedge would then only add to the load.
func (u *upload) getHedgeDelay(chosen []*endpoint) (delay time.Duration, isBusy bool) {
	if isLargePack(len(u.data)) {
		return largeHedgeDelay * time.Duration(packlog.CountParts(len(u.data))), true
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	for _, e := range chosen {
		if u.isUrgent && time.Now().Before(e.busyUntil) {
			return maxQueueDuration + maxHedgeDelay, true
		}
	}
	return min(max(hedgeFactor*u.meanStageDuration, minHedgeDelay), maxHedgeDelay), false
}

func (c *Client) recordDuration(duration time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.meanStageDuration += (duration - c.meanStageDuration) / meanWeight
}

func (u *upload) startRequests(ctx context.Context, count int) {
	count = min(count, len(u.untried))
	for _, e := range u.untried[:count] {
		u.pending[e] = struct{}{}
		go func() {
			startedAt := time.Now()
			response, err := u.putPack(ctx, e)
			if ctx.Err() == nil && errors.Is(err, errcode.Unavailable) && u.isOnlySlow(e, startedAt) {
				err = fmt.Errorf("%w: %s", errSlowServer, err.Error())
			}
			u.replies <- putReply{endpoint: e, response: response, err: err}
		}()
	}
	u.untried = u.untried[count:]
}

// isOnlySlow reports whether a request that began at startedAt has timed out, while e has taken other packs.
func (u *upload) isOnlySlow(e *endpoint, startedAt time.Time) bool {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return time.Since(startedAt) >= requestTimeout && e.receiptAt.After(startedAt.Add(requestTimeout/2))
}
