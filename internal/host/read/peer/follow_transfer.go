package peer

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// A host without idle processor time fetches one followed stripe, and serves one, in each busyInterval.
	// So does one that has been busy for maxBusyTime, which is longer than a storm. A fleet that is always busy would
	// otherwise never follow.
	busyInterval     = time.Second
	maxBusyTime      = 5 * time.Minute
	idlePollInterval = 100 * time.Millisecond
	// A host that declines a request is passed over for declineTime.
	declineTime = 2 * time.Second
	// minSourceTimeout is the least unresponsive time after which a request is abandoned.
	minSourceTimeout = 200 * time.Millisecond
	// A copy has up to two hops. If it takes longer than usualTransferFactor times the fastest recent transfer, it has
	// queued somewhere. Its worker then pauses for transferPauseFactor times the excess, up to busyInterval.
	usualTransferFactor = 3
	transferPauseFactor = 2
	// The fastest transfer is forgotten by a baseGrowthDivisor-th with each later one.
	baseGrowthDivisor = 1024
	// Followed blocks are synced after each writebackBytes. A job's fsync on the same disk then waits for no more than
	// that, and a slow disk slows the following down.
	writebackBytes = 8 << 20
)

// turnstile lets one caller pass in each busyInterval. The zero value is ready, and safe for concurrent use.
type turnstile struct {
	mutex    sync.Mutex
	passedAt time.Time
}

func (t *turnstile) tryPass() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if time.Since(t.passedAt) < busyInterval {
		return false
	}
	t.passedAt = time.Now()
	return true
}

// linkPacer keeps following from building queues, on any link and without knowing its speed.
// The zero value is ready, and safe for concurrent use.
type linkPacer struct {
	mutex    sync.Mutex
	baseTime time.Duration
}

// recordTransfer takes the duration of one peer's reply with a whole stripe.
func (p *linkPacer) recordTransfer(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.baseTime += p.baseTime / baseGrowthDivisor
	if p.baseTime == 0 || duration < p.baseTime {
		p.baseTime = duration
	}
}

// getPause returns the pause after a copy that took duration.
func (p *linkPacer) getPause(duration time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return min(transferPauseFactor*(duration-usualTransferFactor*p.baseTime), busyInterval)
}

// writeback counts the followed bytes that have not been synced. The zero value is ready, and safe for concurrent use.
type writeback struct {
	mutex     sync.Mutex
	byteCount int
}

func (w *writeback) addBytes(byteCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.byteCount += byteCount
}

func (w *writeback) syncIfDue(disk *cache.Disk) {
	w.mutex.Lock()
	isDue := w.byteCount >= writebackBytes
	if isDue {
		w.byteCount = 0
	}
	w.mutex.Unlock()
	if isDue {
		disk.Sync()
	}
}

// takeTurn reports whether a stripe may be transferred now.
func (f *follower) takeTurn(turns *turnstile) bool {
	if busyTime, isBusy := f.node.activity.getBusyTime(); isBusy {
		return busyTime >= maxBusyTime && turns.tryPass()
	}
	return f.node.config.HasIdleCPU() || turns.tryPass()
}

// copyStripe reports whether the stripe of part is cached, after asking its holder in this host's cell or its owners.
func (f *follower) copyStripe(ctx context.Context, part pack.Extent) bool {
	n := f.node
	if n.config.Disk.Has(part) {
		return true
	}
	for !f.takeTurn(&f.fetchTurns) {
		tick.Sleep(ctx, idlePollInterval)
		if ctx.Err() != nil {
			return false
		}
	}
	defer f.writeback.syncIfDue(n.config.Disk)
	stripe := cache.GetStripe(part)
	start := time.Now()
	err := f.copyFromCell(ctx, stripe)
	if errors.Is(err, errNoHolder) {
		_, err = f.copies.Fetch(ctx, stripe)
	}
	tick.Sleep(ctx, f.pacer.getPause(time.Since(start)))
	return err == nil
}

// errNoHolder says that no other member of the cell takes the request.
var errNoHolder = errors.New("no holder in the cell")

func (f *follower) copyFromCell(ctx context.Context, stripe pack.Extent) error {
	holder := f.node.findHolder(f.node.membership.Load(), stripe, f.shouldSkipSource)
	if holder == nil || holder.link == nil {
		return errNoHolder
	}
	reply := f.askSource(ctx, holder, transport.Request{Kind: transport.KindFollowFromCell, Extent: stripe})
	switch reply.Status {
	case transport.StatusOK:
		f.node.config.Disk.InsertStripe(stripe, reply.Data)
		return nil
	case transport.StatusMiss:
		return errNoCopy
	default:
		return errNoHolder
	}
}

func (f *follower) shouldSkipSource(o *owner) bool {
	return o.noFollowsUntil.isSet() || o.isUnresponsive(f.node.getTakeoverDelay())
}

func (f *follower) askSource(ctx context.Context, source *owner, request transport.Request) transport.Reply {
	start := time.Now()
	timeout := max(f.node.getTakeoverDelay(), minSourceTimeout)
	reply := source.callUntil(ctx, request, timeout, func() bool { return source.isUnresponsive(timeout) })
	if len(reply.Data) == cache.StripeSize {
		f.pacer.recordTransfer(time.Since(start))
	}
	if reply.Status == transport.StatusHot {
		source.noFollowsUntil.set(declineTime)
	}
	f.node.metrics.followedBytes.Add(float64(len(reply.Data)))
	f.writeback.addBytes(len(reply.Data))
	return reply
}

type copyUpstream struct{ *Node }

// Fetch asks the owners that keep extent for their copy.
func (c copyUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	ranked := c.membership.Load().rankOwners(getStripeKey(extent), copyCount+1, func(o *owner) bool {
		return o.link == nil || o.isDead() || c.isJoining(o)
	})
	for _, o := range ranked {
		if c.follower.shouldSkipSource(o) {
			continue
		}
		reply := c.follower.askSource(ctx, o, transport.Request{Kind: transport.KindFollow, Extent: extent})
		if reply.Status == transport.StatusOK {
			return reply.Data, nil
		}
	}
	return nil, newReplyError(extent, transport.StatusMiss)
}

// serveRequest serves KindFollow and KindFollowFromCell.
func (f *follower) serveRequest(ctx context.Context, request transport.Request, reply replyFunc) {
	n := f.node
	extent := request.Extent
	isCached := n.config.Disk.Has(extent)
	if !isCached && request.Kind == transport.KindFollow {
		reply(transport.StatusMiss, nil)
		return
	}
	// A host that follows nothing takes no stripes for its cell.
	if (!isCached && n.config.MaxFollowedBytes == 0) || !f.takeTurn(&f.serveTurns) {
		reply(transport.StatusHot, nil)
		return
	}
	if isCached {
		n.serveCopy(extent, reply)
		return
	}
	reply(transport.StatusAccepted, nil)
	data, err := f.copies.Fetch(ctx, extent)
	if err != nil {
		reply(transport.StatusMiss, nil)
		return
	}
	n.metrics.servedBytes.Add(float64(len(data)))
	reply(transport.StatusOK, data)
	f.writeback.syncIfDue(n.config.Disk)
}
