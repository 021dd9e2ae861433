package peer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/read/peer/transport"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// The miss after maxRangeCount loads the whole pack. A lone job rarely misses a pack more often.
	maxRangeCount = 2
	// maxExtraRangeBytes bounds the ranges read of a pack that is loaded whole too, here or by an unresponsive loader.
	maxExtraRangeBytes = 512 << 10
	// With longQueueLength queued loads the wait is long and the snapshot large, so the bound grows by longQueueFactor
	// until the pack's load starts.
	longQueueLength = 2
	longQueueFactor = 4
	// After a range has taken slowRangeTime, which is about half of a load, no range overtakes a load for slowHoldTime,
	// or until a load takes less than slowLoadTime: a store that is full serves none that fast.
	slowLoadTime  = 500 * time.Millisecond
	slowRangeTime = 75 * time.Millisecond
	slowHoldTime  = 10 * time.Second
	// After staleLoadTime the hosts that wait for a queued load have the same list as this one, and ask its loader too.
	staleLoadTime = 3 * time.Second
	// historyTime is how long a loader remembers its reads of a pack. It loads a pack at most once in that time.
	historyTime       = time.Minute
	historyPackCount  = 8192
	failureMemoryTime = 5 * time.Second
	// minLoaderBytes is the least Disk.GetProtectionLimit at which a loaded pack stays cached until it is handed out.
	minLoaderBytes = 2 * pack.MaxSize
	// A loader runs minLoadCount loads at once, and one more for each successive load that took less than fastLoadTime,
	// up to maxLoadCount and its share of fleetLoadCount. A running load cannot move to another loader, so none should
	// wait in this host's queue for the store.
	fastLoadTime   = 250 * time.Millisecond
	fleetLoadCount = 64
	minLoadCount   = 2
	maxLoadCount   = 8
)

// loader is the role that reads the store. All misses of a pack meet at one loader, which chooses between reading
// their ranges and loading the whole pack into its disk cache, from which the owners then take their stripes.
//
// It loads a pack that is missed repeatedly, if that is resident or the store is under pressure. It loads the other
// resident packs as the fleet's loadGate permits. While ranges are fast, the first reads overtake a load.
type loader struct {
	node *Node
	// ranges reads the store, and merges concurrent misses.
	ranges *cache.Cache
	tasks  sync.WaitGroup
	// hasSlowRanges shows a full store much sooner than Config.Pressure does, since a load hides its queueing.
	hasSlowRanges expiringFlag
	// hasReportedDemand limits the rate of reportDemand.
	hasReportedDemand expiringFlag
	// lastReadTime is the time.Duration of the last read of a whole pack from the store.
	lastReadTime atomic.Int64

	mutex     sync.Mutex
	histories *simplelru.LRU[pack.ID, *packHistory]
	// loads has the queued and the running loads, queue the former, oldest first, and running the latter.
	loads          map[pack.ID]*packLoad
	queue, running []*packLoad
	// isStoreFailing is set while the last load to end has failed.
	isStoreFailing bool
	fastLoadCount  int
}

// packHistory is what a loader has done about one pack since startedAt.
type packHistory struct {
	startedAt  time.Time
	lastMiss   pack.Extent
	missCount  int
	rangeBytes uint32
	// rangeStripes were read mostly by one range, which may not have reached the disk yet. A load skips them.
	rangeStripes cache.StripeSet
	// loadedLength is the length that the last successful load covered.
	loadedLength uint32
	// claimants has the addresses of the first other hosts that have claimed the pack.
	claimants []string
	// failure is the error of the last load, which ended at failedAt.
	failure  error
	failedAt time.Time
}

func newLoader(n *Node) *loader {
	l := &loader{node: n, loads: map[pack.ID]*packLoad{}}
	l.ranges = cache.New(cache.Config{Disk: n.config.Disk, Upstream: rangeUpstream{n.store, l}})
	l.histories, _ = simplelru.NewLRU[pack.ID, *packHistory](historyPackCount, nil) // The size is positive.
	return l
}

// rangeUpstream notes when a read of the store is slow.
type rangeUpstream struct {
	cache.Upstream
	loader *loader
}

func (r rangeUpstream) Fetch(ctx context.Context, extent pack.Extent) ([]byte, error) {
	defer time.AfterFunc(slowRangeTime, func() { r.loader.hasSlowRanges.set(slowHoldTime) }).Stop()
	return r.Upstream.Fetch(ctx, extent)
}

// close needs the Node's context to have ended.
func (l *loader) close() {
	l.mutex.Lock() // No load starts after this.
	l.queue = nil
	l.mutex.Unlock()
	l.tasks.Wait()
	l.ranges.Close()
}

// fetch returns the bytes of extent. kind is KindLoad or one of its variants.
func (l *loader) fetch(ctx context.Context, extent pack.Extent, kind transport.Kind) ([]byte, error) {
	if !l.node.config.Disk.Has(extent) {
		load, err := l.planRead(extent, kind)
		if load != nil {
			err = l.awaitLoad(ctx, load, kind == transport.KindLoad)
		}
		if err != nil {
			return nil, err
		}
	}
	return l.ranges.Fetch(ctx, extent)
}

// planRead returns the load that a miss must wait for, or nil if the miss may read its own range.
func (l *loader) planRead(extent pack.Extent, kind transport.Kind) (*packLoad, error) {
	if l.node.config.Disk.IsStalled() { // The next loader can cache what it reads.
		return nil, fmt.Errorf("read %v: %w", extent, errNoCopy)
	}
	if kind == transport.KindLoadBackup {
		return l.planBackupLoad(extent.Pack)
	}
	n := l.node
	isUnderPressure := n.config.Pressure != nil && n.config.Pressure.IsUnderPressure()
	isForShare := kind == transport.KindLoadResident || kind == transport.KindLoadAwaited
	isResident := isForShare || n.isNeededWhole(extent.Pack)
	if isResident && !isForShare {
		l.reportDemand()
	}
	hasRoom := n.config.Disk.GetProtectionLimit() >= minLoaderBytes
	length := l.getLoadLength(extent.Pack)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	history := l.getHistory(extent.Pack)
	load := l.loads[extent.Pack]
	maxRangeBytes := uint32(maxExtraRangeBytes)
	if len(l.queue) >= longQueueLength && (load == nil || load.state == loadQueued) {
		maxRangeBytes *= longQueueFactor
	}
	mayDuplicate := !l.hasSlowRanges.isSet() && history.rangeBytes+extent.Length <= maxRangeBytes
	hasJustFailed := history.failure != nil && time.Since(history.failedAt) < failureMemoryTime
	switch {
	case kind == transport.KindLoadHedged && load == nil && (isUnderPressure || (isResident && !mayDuplicate)):
		return nil, fmt.Errorf("read %v: %w", extent, errNoCopy)
	case isForShare && hasJustFailed:
		return nil, history.failure
	case kind == transport.KindLoadHedged, hasJustFailed, load != nil, history.loadedLength >= length, !hasRoom:
	case isResident, isUnderPressure && history.missCount >= maxRangeCount:
		load = l.enqueueLoad(extent.Pack)
	}
	if load != nil && kind != transport.KindLoadHedged {
		load.isBackup.Store(false)
		defer l.scheduleLoad(load, history)
	}
	if extent != history.lastMiss && !isForShare {
		history.lastMiss = extent
		history.missCount++
	}
	// One unreadable block fails every load of its pack, and must not fail the reads of the other blocks.
	if load == nil || (!isForShare && (mayDuplicate || history.failure != nil)) {
		history.rangeBytes = min(history.rangeBytes+extent.Length, pack.MaxSize)
		if extent.Length > cache.StripeSize/2 {
			history.rangeStripes = history.rangeStripes.Add(extent.Offset)
		}
		return nil, nil
	}
	if kind != transport.KindLoadResident && !isClosed(load.demanded) {
		close(load.demanded)
	}
	return load, nil
}

// enqueueLoad needs the mutex.
func (l *loader) enqueueLoad(id pack.ID) *packLoad {
	load := newPackLoad(id)
	l.loads[id] = load
	l.queue = append(l.queue, load)
	return load
}

// scheduleLoad admits load if a caller waits for it or jobs keep missing its pack, and otherwise requests a permit.
// It needs the mutex.
func (l *loader) scheduleLoad(load *packLoad, history *packHistory) {
	switch {
	case load.isUrgent.Load(), l.node.ctx.Err() != nil:
	case isClosed(load.demanded), history.missCount > maxRangeCount:
		load.isUrgent.Store(true)
		load.admit()
		l.startLoads()
	case !load.isAdmitted && load.cancelPermit == nil:
		var ctx context.Context
		ctx, load.cancelPermit = context.WithCancel(l.node.ctx)
		l.tasks.Go(func() { l.admitWithPermit(ctx, load) })
	}
}

// getLoadLength returns the pack's resident length, or else that of the largest pack.
func (l *loader) getLoadLength(id pack.ID) uint32 {
	return cmp.Or(l.node.residents.getLength(id), pack.MaxSize)
}

// getHistory needs the mutex.
func (l *loader) getHistory(id pack.ID) *packHistory {
	history, exists := l.histories.Get(id)
	if !exists || time.Since(history.startedAt) >= historyTime {
		history = &packHistory{startedAt: time.Now()}
		l.histories.Add(id, history)
	}
	return history
}

// startLoads starts as many queued loads as the limit allows. It needs the mutex.
func (l *loader) startLoads() {
	ownerCount := max(len(l.node.membership.Load().owners), 1)
	limit := max(min(minLoadCount+l.fastLoadCount, fleetLoadCount/ownerCount, maxLoadCount), minLoadCount)
	for len(l.running) < limit && l.node.ctx.Err() == nil {
		load, isOwn := l.dequeueLoad()
		if load == nil {
			return
		}
		if !isOwn && time.Since(load.queuedAt) >= staleLoadTime {
			l.endLoad(load, fmt.Errorf("load pack %s: %w", load.id, errNoCopy))
			continue
		}
		l.running = append(l.running, load)
		load.state = loadClaiming
		load.startedAt = time.Now()
		load.length = l.getLoadLength(load.id)
		l.tasks.Go(func() { l.finishLoad(load, l.runLoad(l.node.ctx, load)) })
	}
}

// dequeueLoad prefers the packs of which this host is the loader by its own list, which isOwn reports, and among those
// the ones that a read waits for. The first host to return after a restart has the whole snapshot in its queue.
// It returns nil if no queued load is admitted, and needs the mutex.
func (l *loader) dequeueLoad() (load *packLoad, isOwn bool) {
	members := l.node.membership.Load()
	bestIndex := slices.IndexFunc(l.queue, func(queued *packLoad) bool { return queued.isAdmitted })
	if bestIndex < 0 {
		return nil, false
	}
	for index, queued := range l.queue {
		isDemanded := isClosed(queued.demanded)
		if !queued.isAdmitted || (isOwn && !isDemanded) {
			continue
		}
		ranked := members.rankOwners(getLoaderKey(queued.id), 1, l.node.isUnfitLoader)
		if len(ranked) > 0 && ranked[0].link != nil {
			continue
		}
		bestIndex = index
		isOwn = true
		if isDemanded {
			break
		}
	}
	load = l.queue[bestIndex]
	l.queue = slices.Delete(l.queue, bestIndex, bestIndex+1)
	return load, isOwn
}

func (l *loader) finishLoad(load *packLoad, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	defer l.startLoads()
	l.running = slices.DeleteFunc(l.running, func(running *packLoad) bool { return running == load })
	l.endLoad(load, err)
	if errors.Is(err, errNoCopy) {
		return
	}
	history := l.getHistory(load.id)
	history.startedAt = time.Now()
	history.failure = err
	if err == nil {
		history.loadedLength = load.length
	} else {
		history.failedAt = time.Now()
	}
	if err == nil && time.Since(load.startedAt) < slowLoadTime {
		l.hasSlowRanges.set(0)
	}
	l.fastLoadCount++
	if err != nil || time.Since(load.startedAt) >= fastLoadTime {
		l.fastLoadCount = 0
	}
	l.isStoreFailing = err != nil && errcode.Classify(err) != errcode.NotFound
}

// endLoad needs the mutex.
func (l *loader) endLoad(load *packLoad, err error) {
	delete(l.loads, load.id)
	load.err = err
	close(load.done)
}
