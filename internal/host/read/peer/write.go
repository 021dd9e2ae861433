package peer

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// maxWriteCount stripes in flight fill a 10 Gbit/s link at 3 ms, and queue for 50 ms on one of 1 Gbit/s.
	maxWriteCount = 16
	// An owner that takes no stripe within writeTimeout gets none for writeAvoidanceTime.
	writeTimeout       = time.Second
	writeAvoidanceTime = 30 * time.Second
	// packWriteTimeout bounds what WriteThrough adds to the upload of one pack. A pack that exceeds it shows that the
	// fleet is slower than an import should be, so nothing is written for writeAvoidanceTime.
	packWriteTimeout = 5 * time.Second
	// maxWriteAttemptCount owners are offered a stripe.
	maxWriteAttemptCount = 3
	// A pack of up to maxAlwaysSentBytes costs the link less than it would cost the store.
	maxAlwaysSentBytes = 1 << 20
	// maxWriteBehindCount packs may wait for WriteBehind.
	maxWriteBehindCount = 4
)

// GetResidentCapacity returns about how many bytes of packs the fleet can keep resident, judging by this host's disk.
func (n *Node) GetResidentCapacity() int64 {
	ownerCount := int64(max(len(n.membership.Load().owners), 1))
	return n.config.Disk.GetProtectionLimit() * ownerCount / min(ownerCount, copyCount)
}

// WriteThrough gets each stripe of a pack that is in the store to its first owner, and makes the pack resident for an
// hour, or for as long as its workspace is. It returns when the owners have the stripes, or after a few seconds.
// The owners make the second copy, and fetch what did not reach them. Nobody may modify data afterwards.
// ctx is that of a pack.WriterConfig.Upload, and so names the pack's stream.
//
// It sends the stripes, unless that would slow the uploads down. Then the owners read the pack back from the store.
func (n *Node) WriteThrough(ctx context.Context, id pack.ID, data []byte) {
	whole := pack.Extent{Pack: id, Length: uint32(min(len(data), pack.MaxSize))}
	n.waitForFirstList(ctx)
	n.activity.recordWork(uploadHoldTime)
	announce := func() {
		lifetime := max(importLifetime, n.residents.getHead(id.Workspace).getLifetime())
		n.announcePacks([]pack.Extent{whole}, pack.GetStream(ctx), lifetime)
	}
	switch {
	case n.noWritesUntil.isSet():
		announce()
	case n.sendBudget.begin(len(data) <= maxAlwaysSentBytes || n.noFillsUntil.isSet() || !n.hasPeers()):
		n.sendStripes(ctx, whole, data)
		n.sendBudget.end()
		announce() // Any sooner, the owners would read the store.
	default:
		announce()
		n.fillStripes(ctx, whole)
	}
}

func (n *Node) hasPeers() bool {
	return n.countOwners(func(o *owner) bool { return o.link != nil }) > 0
}

// WriteBehind is WriteThrough in the background, for a pack whose workspace is resident. It ignores other packs, and
// those that exceed maxWriteBehindCount.
func (n *Node) WriteBehind(id pack.ID, data []byte) {
	if n.IsResident(id.Workspace) {
		select {
		case n.writeQueue <- writtenPack{id, data}:
		default:
		}
	}
}

// IsResident reports whether the fleet keeps the head of workspace in its caches.
func (n *Node) IsResident(workspace uint64) bool {
	return n.residents.getHead(workspace).getLifetime() > 0
}

type writtenPack struct {
	id   pack.ID
	data []byte
}

func (n *Node) runWriteBehind(ctx context.Context) {
	for {
		select {
		case written := <-n.writeQueue:
			n.WriteThrough(ctx, written.id, written.data)
		case <-ctx.Done():
			return
		}
	}
}

func (n *Node) sendStripes(callerCtx context.Context, whole pack.Extent, data []byte) {
	ctx, cancel := context.WithTimeout(callerCtx, packWriteTimeout)
	defer cancel()
	var writers sync.WaitGroup
	for part := range cache.SplitExtent(whole) {
		if n.writeSlots.Acquire(ctx, 1) != nil {
			break
		}
		writers.Go(func() {
			defer n.writeSlots.Release(1)
			if n.sendStripe(ctx, cache.GetStripe(part), data[part.Offset:part.End()]) {
				n.metrics.writtenBytes.Add(float64(part.Length))
			}
		})
	}
	writers.Wait()
	if ctx.Err() != nil && callerCtx.Err() == nil {
		n.noWritesUntil.set(writeAvoidanceTime)
	}
}

// fillStripes waits for the first owner of each stripe to get it from the pack's loader.
func (n *Node) fillStripes(callerCtx context.Context, whole pack.Extent) {
	ctx, cancel := context.WithTimeout(callerCtx, packWriteTimeout)
	defer cancel()
	var fills errgroup.Group
	for part := range cache.SplitExtent(whole) {
		fills.Go(func() error { return n.fillStripe(ctx, cache.GetStripe(part)) })
	}
	if fills.Wait() != nil && callerCtx.Err() == nil {
		n.noFillsUntil.set(writeAvoidanceTime)
	}
}

func (n *Node) fillStripe(ctx context.Context, stripe pack.Extent) error {
	for _, o := range n.rankWriteTargets(stripe) {
		if o.link == nil {
			_, err := n.fetchStripe(ctx, stripe, transport.KindLoadAwaited)
			return err
		}
		reply := n.callOwner(ctx, o, transport.Request{Kind: transport.KindFill, Extent: stripe})
		if !o.isDead() {
			return newReplyError(stripe, reply.Status)
		}
	}
	return errNoCopy
}

// rankWriteTargets returns the owners that readers would ask for stripe, without the slow ones.
func (n *Node) rankWriteTargets(stripe pack.Extent) []*owner {
	members := n.membership.Load()
	shouldSkip := n.newReaderFilter(members, writeTimeout)
	return members.rankOwners(getStripeKey(stripe), maxWriteAttemptCount, func(o *owner) bool {
		return shouldSkip(o) || o.noWritesUntil.isSet()
	})
}

// sendStripe reports whether an owner has taken the stripe.
func (n *Node) sendStripe(ctx context.Context, stripe pack.Extent, data []byte) bool {
	if !n.hasList() {
		n.config.Disk.InsertStripe(stripe, data)
		return true
	}
	for _, o := range n.rankWriteTargets(stripe) {
		if o.link == nil {
			n.config.Disk.InsertStripe(stripe, data)
			return true
		}
		attemptCtx, cancel := context.WithTimeout(ctx, writeTimeout)
		reply := n.callOwner(attemptCtx, o, transport.Request{Kind: transport.KindWrite, Extent: stripe, Payload: data})
		hasTimedOut := attemptCtx.Err() != nil
		cancel()
		switch {
		case reply.Status == transport.StatusOK:
			return true
		case ctx.Err() != nil:
			return false
		case hasTimedOut:
			o.noWritesUntil.set(writeAvoidanceTime)
		}
	}
	return false
}
