package peer

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/cache"
	"github.com/nuvola-labs/tine/internal/store/limit"
)

const (
	maxCopyAttemptCount = 3
	// A load is hung if it has run for hungLoadTime, and had no byte for storeStallTimeout.
	hungLoadTime = 10 * time.Second
)

type loadState int

const (
	loadQueued loadState = iota
	loadClaiming
	loadCopying
	loadReading
)

// packLoad puts all of one pack into the loader's disk cache. loader.mutex guards state, the admission, and the
// closing of demanded.
//
//	queued -> claiming <-> copying -> reading
//	                  \--------------/
//
// A load stays queued until it is admitted: because jobs need its pack, or else by a permit of the fleet's loadGate.
//
// Hosts whose lists of peers differ choose different loaders. So a load first claims the pack, and copies it from a
// host that has loaded it, is reading it, or is claiming it too and has a lower hash. It reads the store only for what
// is still missing then. A queued or copying load supplies no claimant, so waits have no cycle.
type packLoad struct {
	id       pack.ID
	state    loadState
	queuedAt time.Time
	// isBackup is set while only requests of KindLoadBackup have asked for the load.
	isBackup atomic.Bool
	// isUrgent is set once the load needs no permit.
	isUrgent atomic.Bool
	// isAdmitted is set once the load may leave the queue. cancelPermit ends its wait for a permit, and may be nil.
	isAdmitted   bool
	cancelPermit context.CancelFunc
	// activeAt is when the load's request was sent or last moved a byte. It is nil before that.
	activeAt atomic.Pointer[time.Time]
	// timePerMiB is that of the load's read of the store, unless that was short. It is final once done is closed.
	timePerMiB time.Duration
	// length and startedAt are set when the load leaves the queue.
	length    uint32
	startedAt time.Time
	// demanded is closed once a read waits for the load, and done once err is set.
	demanded, done chan struct{}
	err            error
}

func newPackLoad(id pack.ID) *packLoad {
	return &packLoad{id: id, queuedAt: time.Now(), demanded: make(chan struct{}), done: make(chan struct{})}
}

// admit needs loader.mutex.
func (p *packLoad) admit() {
	p.isAdmitted = true
	if p.cancelPermit != nil {
		p.cancelPermit()
	}
}

// awaitLoad returns the error of load, or errNoCopy once the disk, to which load writes, is stalled. It never returns
// the error of another load: in an outage it fails at its own timeout, wherever load is in the queue.
// If canReadRange is set, it returns nil once load is queued behind hung ones, and the store replies to probes.
func (l *loader) awaitLoad(ctx context.Context, load *packLoad, canReadRange bool) error {
	n := l.node
	start := time.Now()
	for !n.config.Disk.IsStalled() {
		if canReadRange && l.isBehindHungLoads(load) && n.store.repliesWithin(hungLoadTime/stallLatencyFactor) {
			return nil
		}
		idleTime := min(time.Since(start), n.config.GetStoreIdleTime())
		if idleTime >= storeStallTimeout {
			n.store.refreshProbe() // A probe that starts now does not prolong an outage.
		}
		if idleTime >= limit.ReadStallTimeout && !n.store.checkReachable(ctx) {
			return errcode.Unavailable.Errorf("load pack %s: the object store has served no request for %v",
				load.id, limit.ReadStallTimeout)
		}
		select {
		case <-load.done:
			return load.err
		case <-time.After(maxPollInterval):
		case <-ctx.Done():
			return errcode.Unavailable.Errorf("load pack %s: %w", load.id, ctx.Err())
		}
	}
	return fmt.Errorf("load pack %s: %w", load.id, errNoCopy)
}

// isBehindHungLoads reports whether load is queued, and each running load is hung.
func (l *loader) isBehindHungLoads(load *packLoad) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if load.state != loadQueued || len(l.running) == 0 {
		return false
	}
	return !slices.ContainsFunc(l.running, func(running *packLoad) bool {
		activeAt := running.activeAt.Load()
		return activeAt == nil || time.Since(*activeAt) < storeStallTimeout ||
			time.Since(running.startedAt) < hungLoadTime
	})
}

func (l *loader) runLoad(ctx context.Context, load *packLoad) error {
	// A copy is interrupted when its source stops being an owner. The next claim finds that host by a referral.
	outcome := copyInterrupted
	for count := 0; count < maxCopyAttemptCount && outcome == copyInterrupted; count++ {
		l.setState(load, loadClaiming)
		outcome = l.copyFromPeer(ctx, load)
	}
	if outcome == copyUnneeded {
		return fmt.Errorf("load pack %s: %w", load.id, errNoCopy)
	}
	l.setState(load, loadReading)
	ctx = store.WithTrace(ctx, func(event store.Event) {
		if event == store.EventActive {
			load.activeAt.Store(new(time.Now()))
		}
	})
	ctx = store.WithPromotion(store.WithClass(ctx, store.ClassCacheLoad), load.demanded)
	for _, extent := range pack.Coalesce(l.listMissingStripes(load), 0) {
		start := time.Now()
		l.node.activity.recordWork(loadHoldTime)
		data, err := l.node.store.Fetch(ctx, extent)
		if err != nil {
			return err
		}
		l.node.metrics.packLoads.Inc()
		if len(data) >= minSampleBytes {
			l.lastReadTime.Store(int64(time.Since(start)))
			load.timePerMiB = time.Since(start) << 20 / time.Duration(len(data))
		}
		for stripe := range cache.SplitExtent(extent) {
			offset := int(stripe.Offset - extent.Offset)
			if offset > len(data) {
				return nil
			}
			l.node.config.Disk.InsertStripe(stripe, data[offset:])
		}
	}
	return nil
}

func (l *loader) setState(load *packLoad, state loadState) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	load.state = state
}

func (l *loader) listMissingStripes(load *packLoad) (missing []pack.Extent) {
	l.mutex.Lock()
	rangeStripes := l.getHistory(load.id).rangeStripes
	l.mutex.Unlock()
	for part := range cache.SplitExtent(pack.Extent{Pack: load.id, Length: load.length}) {
		stripe := cache.GetStripe(part)
		if !rangeStripes.Contains(stripe.Offset) && !l.node.config.Disk.Has(stripe) {
			missing = append(missing, stripe)
		}
	}
	return missing
}

// copyPack copies stripes from source until the pack ends, source lacks one or is overloaded, or the link fails.
func (l *loader) copyPack(ctx context.Context, load *packLoad, source *owner) copyOutcome {
	isPastEnd := false
	for _, stripe := range l.listMissingStripes(load) {
		var data []byte
		if !isPastEnd {
			if l.node.isOverloaded(source) {
				return copyInterrupted
			}
			reply := l.requestCopy(ctx, source, stripe)
			if reply.Status == transport.StatusFailed {
				return copyInterrupted
			}
			if reply.Status != transport.StatusOK {
				return copyEnded
			}
			data = reply.Data
		}
		l.node.config.Disk.InsertStripe(stripe, data)
		isPastEnd = len(data) < cache.StripeSize
	}
	return copyEnded
}

// requestCopy waits for source's load of the pack, until ctx ends or source is dead or bypassed.
func (l *loader) requestCopy(ctx context.Context, source *owner, extent pack.Extent) transport.Reply {
	return source.callUntil(ctx, transport.Request{Kind: transport.KindCopy, Extent: extent}, maxPollInterval,
		func() bool { return source.isDead() || l.node.shouldBypassLoader(source) })
}

// waitForLoad returns once this host is not claiming, copying or reading the pack, its disk is stalled, or ctx ends.
func (l *loader) waitForLoad(ctx context.Context, id pack.ID) {
	l.mutex.Lock()
	load := l.loads[id]
	isRunning := load != nil && load.state != loadQueued
	l.mutex.Unlock()
	if isRunning {
		_ = l.awaitLoad(ctx, load, false) // After a failure the caller finds no copy.
	}
}
