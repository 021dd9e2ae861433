package staging

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// windowBytes bounds the parts that are granted and have not arrived, and so the queue of the link. A part that
	// finds no room in diskQueueBytes keeps its share of the window until it is synced.
	windowBytes = partBytes
	// smallWindowBytes replaces it for small packs. It keeps a link full if a host takes 20 ms to use a grant.
	smallWindowBytes = 2 << 20
	diskQueueBytes   = 3 << 20
	// grantTimeout frees the share of a host that sends nothing. A later pack counts as one without a grant.
	grantTimeout = 50 * time.Millisecond
	// An urgent reservation waits for at most maxQueueDuration, behind at most the bytes of its class. A large pack
	// waits once for each part, so the queue of those is short enough that none of them times out.
	maxQueueDuration    = time.Second
	maxQueuedSmallBytes = 128 << 20
	maxQueuedLargeBytes = 16 << 20
	// optionalBytesPerSecond is the share of a link for packs whose store is healthy.
	optionalBytesPerSecond = 64 << 20
	optionalBurstBytes     = 4 << 20
	// busyDuration is how long a server reports that it is busy, and how long its callers then reserve.
	busyDuration = time.Second
	// maxUnreservedBytes bounds the memory of packs that have arrived without a grant.
	maxUnreservedBytes = 2 * fleetOrdinaryBytes
	// Hosts have a backlog while the urgent packs that wait for a grant, or whose grant expires, exceed this rate.
	backlogBytesPerSecond = 4 << 20
	backlogBurstBytes     = 4 << 20
)

var errBusy = errcode.LimitExceeded.Errorf("the server is busy with other staged packs")

// urgency is what a reservation does if the window is full.
type urgency int

const (
	// optional fails.
	optional urgency = iota
	// urgent waits if the queue has room.
	urgent
	// continued always waits, since it is for a later part of a pack.
	continued
)

// window admits the packs of one size class that a server receives. It is safe for concurrent use.
type window struct {
	grantedBytes, diskBytes, unreservedBytes *semaphore.Weighted
	queuedBytes                              atomic.Int64
	maxQueuedBytes                           int64
	optionalRate, delayedRate                *rate.Limiter

	// mutex guards the fields below.
	mutex        sync.Mutex
	grants       map[uint64]grant
	lastGrantID  uint64
	busyUntil    time.Time
	backlogUntil time.Time
}

type grant struct {
	size   int64
	expiry *time.Timer
}

func newWindow(sizeBytes, maxQueuedBytes int64) *window {
	return &window{
		grantedBytes: semaphore.NewWeighted(sizeBytes), unreservedBytes: semaphore.NewWeighted(maxUnreservedBytes),
		diskBytes:    semaphore.NewWeighted(diskQueueBytes),
		optionalRate: rate.NewLimiter(optionalBytesPerSecond, optionalBurstBytes), grants: map[uint64]grant{},
		delayedRate: rate.NewLimiter(backlogBytesPerSecond, backlogBurstBytes), maxQueuedBytes: maxQueuedBytes,
	}
}

// createGrant returns the id of a grant for a pack of size, or errBusy.
func (w *window) createGrant(ctx context.Context, size int64, level urgency) (uint64, error) {
	isUrgent := level != optional
	if err := w.checkOptionalRate(size, isUrgent); err != nil {
		return 0, err
	}
	if !w.grantedBytes.TryAcquire(size) {
		w.markBusy()
		if !isUrgent || !w.waitInQueue(ctx, size, level) {
			return 0, errBusy
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.lastGrantID++
	grantID := w.lastGrantID
	w.grants[grantID] = grant{size: size, expiry: time.AfterFunc(grantTimeout, func() {
		expiredSize := w.takeGrant(grantID)
		w.grantedBytes.Release(expiredSize)
		if isUrgent && expiredSize > 0 {
			w.recordDelay(expiredSize) // On a slow link the packs queue in the network, and not for grants.
		}
	})}
	return grantID, nil
}

func (w *window) checkOptionalRate(size int64, isUrgent bool) error {
	if isUrgent || w.optionalRate.AllowN(time.Now(), int(size)) {
		return nil
	}
	w.markBusy()
	return errBusy
}

func (w *window) waitInQueue(ctx context.Context, size int64, level urgency) bool {
	w.recordDelay(size)
	defer w.queuedBytes.Add(-size)
	if w.queuedBytes.Add(size) > w.maxQueuedBytes && level != continued {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, maxQueueDuration)
	defer cancel()
	return w.grantedBytes.Acquire(ctx, size) == nil
}

// takeGrant returns the bytes of grantID, which the caller must release, or 0 if there is no such grant.
func (w *window) takeGrant(grantID uint64) int64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	taken, isFound := w.grants[grantID]
	if isFound {
		taken.expiry.Stop()
		delete(w.grants, grantID)
	}
	return taken.size
}

// admitPack accounts for a pack that has arrived, until the caller calls release.
func (w *window) admitPack(grantID uint64, size int64, isUrgent bool) (release func(), err error) {
	grantedSize := w.takeGrant(grantID)
	if grantedSize < size {
		w.grantedBytes.Release(grantedSize)
		grantedSize = 0
		if err := w.checkOptionalRate(size, isUrgent || grantID != 0); err != nil {
			return nil, err
		}
	}
	if w.diskBytes.TryAcquire(size) {
		w.grantedBytes.Release(grantedSize)
		return func() { w.diskBytes.Release(size) }, nil
	}
	if grantedSize > 0 {
		return func() { w.grantedBytes.Release(grantedSize) }, nil
	}
	if w.grantedBytes.TryAcquire(size) {
		return func() { w.grantedBytes.Release(size) }, nil
	}
	w.markBusy()
	// The pack has crossed the link, so a rejection would only make it cross again.
	if w.unreservedBytes.TryAcquire(size) {
		return func() { w.unreservedBytes.Release(size) }, nil
	}
	return nil, errBusy
}

func (w *window) recordDelay(size int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if now := time.Now(); !w.delayedRate.AllowN(now, int(size)) {
		w.backlogUntil = now.Add(busyDuration)
	}
}

func (w *window) hasBacklog() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Now().Before(w.backlogUntil)
}

func (w *window) markBusy() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.busyUntil = time.Now().Add(busyDuration)
}

func (w *window) isBusy() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Now().Before(w.busyUntil)
}
