package lowerfs

import (
	"context"
	"strconv"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/host/read/lowerfs/procstat"
)

// maintenanceInterval is about how long a killed job can stay blocked on a request.
const maintenanceInterval = 250 * time.Millisecond

// request is the context of a FUSE request that may wait for the store.
type request struct {
	context.Context //nolint:containedctx // It is the context.
	cancel          context.CancelFunc
	threadID        uint32
	// meter may be nil.
	meter *readstat.Meter
	// isOld is set by the first check that sees the request.
	isOld bool
}

// callers cancels the requests of killed jobs, which the kernel blocks uninterruptibly until they are served.
//
// FUSE_INTERRUPT cannot do that. It is sent once, for the first signal of any kind. Obeying it would give EINTR or
// SIGBUS to a job that only handles signals, and ignoring it misses the SIGKILL that follows.
type callers struct {
	mutex     sync.Mutex
	requests  map[*request]struct{}
	isStopped bool
}

func (c *callers) begin(threadID uint32, meter *readstat.Meter) *request {
	r := &request{threadID: threadID, meter: meter}
	r.Context, r.cancel = context.WithCancel(context.Background())
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.requests[r] = struct{}{}
	if c.isStopped {
		r.cancel()
	}
	return r
}

func (c *callers) end(r *request) {
	r.cancel()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.requests, r)
}

func (c *callers) count() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.requests)
}

// HasPendingRequests reports whether a request that may wait for the store is being served.
func (f *Filesystem) HasPendingRequests() bool { return f.callers.count() > 0 }

// stop cancels every request, now and later.
func (c *callers) stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isStopped = true
	for r := range c.requests {
		r.cancel()
	}
}

func (c *callers) cancelKilled() {
	var old []*request
	c.mutex.Lock()
	for r := range c.requests {
		if r.isOld {
			old = append(old, r)
		}
		r.isOld = true
	}
	c.mutex.Unlock()
	for _, r := range old {
		thread, err := procstat.ReadThread("/proc/" + strconv.FormatUint(uint64(r.threadID), 10))
		if err == nil && thread.IsKilled {
			r.cancel()
		}
	}
}

func (f *Filesystem) runMaintenance(ctx context.Context, stopped <-chan struct{}) {
	for {
		select {
		case <-tick.After(maintenanceInterval):
			f.callers.cancelKilled()
			f.sweepLimit.Do(f.sweepRetained)
			count, peakCount := f.inodes.GetUsage()
			f.metrics.recordUsage(count, peakCount, f.callers.count())
		case <-stopped:
			return
		case <-ctx.Done():
			return
		}
	}
}
