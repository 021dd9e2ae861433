package profile

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/host/read/lowerfs"
)

const (
	// The delay before a report starts at minReportDelay, and grows by a quarter with each report.
	minReportDelay = 2 * time.Millisecond
	maxReportDelay = 40 * time.Millisecond
	// excludedReportDelay is that of a job that gets no prediction.
	excludedReportDelay = 100 * time.Millisecond
	idleTimeout         = 250 * time.Millisecond
	callTimeout         = time.Second
	// maxLoadBytes bounds the file bytes of a job's predictions, and those of its PrefetchPaths.
	maxLoadBytes = 256 << 20
)

// reporter sends one job's misses to the Coordinator, and starts the loads that the replies call for.
type reporter struct {
	*Service
	job       Job
	startedAt time.Time
	// Only run uses these. evictedCount is the result of warmer.countEvicted, and isIgnored that of a reply.
	header       reportHeader
	populations  populations
	groups       groupProgress
	evictedCount int
	isIgnored    bool
	unreported   []sizedAccess
	reportedAt   time.Time

	unmounted <-chan struct{}
	hasMisses chan struct{}
	// budget is the number of file bytes that predictions may still load.
	budget atomic.Int64
	loads  sync.WaitGroup
	// lastListing is the directory of the latest miss of kind AccessList.
	lastListing atomic.Pointer[lowerfs.Directory]

	mutex     sync.Mutex
	misses    []lowerfs.Access
	missCount int
}

func (s *Service) newReporter(job Job, unmounted <-chan struct{}) *reporter {
	r := &reporter{Service: s, job: job, startedAt: time.Now(), unmounted: unmounted, hasMisses: make(chan struct{}, 1)}
	r.header = reportHeader{
		Source: job.getSource(), Workspace: job.WorkspaceID, JobID: rand.Uint64(),
		IsFirst: true, Owner: job.Owner,
	}
	r.budget.Store(s.getLoadLimit())
	return r
}

func (s *Service) getLoadLimit() int64 { return min(maxLoadBytes, s.config.CacheBytes/2) }

func (r *reporter) addMiss(miss lowerfs.Access) {
	if miss.Kind == lowerfs.AccessList {
		r.lastListing.Store(miss.Directory)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.missCount == maxListLength || miss.Offset >= maxRecordedOffset {
		return
	}
	r.missCount++
	r.misses = append(r.misses, miss)
	if r.missCount >= minHitCount {
		select {
		case r.hasMisses <- struct{}{}:
		default:
		}
	}
}

func (r *reporter) isLastListing(path string) bool {
	listed := r.lastListing.Load()
	return listed != nil && listed.GetPath() == path
}

// run returns once the job's mount and loads have ended, or ctx has.
func (r *reporter) run(ctx context.Context) {
	defer r.loads.Wait()
	defer r.reporters.CompareAndDelete(r.job.Tag, r)
	jobCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	r.warmer.recordJob(r.job)
	if len(r.job.PrefetchPaths) > 0 {
		r.loads.Go(func() { r.loadRequestedPaths(jobCtx, r.job) })
	}
	idle := time.After(idleTimeout) // A job with no miss counts as a fork too.
	delay := minReportDelay
	for {
		select {
		case <-r.hasMisses:
			r.reportMisses(jobCtx, false)
			time.Sleep(delay)
			delay = min(delay+delay/4, maxReportDelay)
			idle = time.After(idleTimeout)
		case <-r.populations.waitForCheck():
			r.reportMisses(jobCtx, false)
			time.Sleep(delay)
		case <-idle:
			// A job that waits for the store has not ended, and must not confirm a profile that is as incomplete.
			if !r.header.IsFirst && r.config.Lower.HasPendingRequests() {
				idle = time.After(idleTimeout)
				continue
			}
			idle = nil
			r.reportMisses(jobCtx, true)
		case <-r.unmounted:
			cancel()
			if idle != nil || len(r.hasMisses) > 0 || len(r.unreported) > 0 {
				r.reportMisses(ctx, true)
			}
			return
		case <-ctx.Done():
			return
		}
	}
}

func (r *reporter) reportMisses(ctx context.Context, isIdle bool) {
	misses := r.takeMisses(ctx)
	r.evictedCount = r.warmer.countEvicted(r.job, r.startedAt, misses, r.evictedCount)
	if !isIdle {
		r.startLoad(ctx, reasonMatched, r.warmer.takeMatchedGroups(r.job, &r.groups, misses))
	}
	if r.isIgnored {
		return
	}
	r.unreported = append(append(r.unreported, misses...), r.takeUsed(r.job, &r.populations, isIdle)...)
	if !r.isReportDue(isIdle) {
		return
	}
	request := report{r.header, r.unreported}
	request.IsIdle = isIdle
	r.unreported = nil
	r.reportedAt = time.Now()
	response := r.sendReport(ctx, request)
	r.header.IsFirst = false
	r.header.IsExcluded = r.header.IsExcluded || response.IsExcluded
	if response.IsIgnored {
		r.isIgnored = true
		r.populations = populations{}
	}
	if response.IsTrunk {
		r.offerHead(r.job)
	}
	r.startLoad(ctx, reasonPredicted, r.warmer.removeLoaded(r.job, &r.groups, response.predicted))
}

func (r *reporter) isReportDue(isIdle bool) bool {
	switch {
	case len(r.unreported) == 0:
		return isIdle && !r.header.IsExcluded
	case r.header.IsExcluded:
		return isIdle || time.Since(r.reportedAt) >= excludedReportDelay
	default:
		return true
	}
}

// startLoad loads accesses beside the job, which is expected to make them in their order.
func (r *reporter) startLoad(ctx context.Context, reason string, accesses []access) {
	if len(accesses) == 0 {
		return
	}
	l := r.newLoader(r.job.Root, &r.job.Owner, reason, &r.budget)
	l.isLastListing = r.isLastListing
	r.loads.Go(func() { l.load(ctx, accesses) })
}

// sendReport returns IsIgnored after any failure, since more reports would only add to an overload.
func (s *Service) sendReport(ctx context.Context, request report) reply {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	var response reply
	payload, err := s.config.Call(ctx, request.Source, request.encode())
	if err == nil {
		response, err = decodeReply(payload)
	}
	if err != nil {
		s.metrics.failedReports.Inc()
		return reply{replyHeader: replyHeader{IsExcluded: true, IsIgnored: true}}
	}
	s.metrics.reports.Inc()
	return response
}

// takeMisses returns the misses since its last call.
func (r *reporter) takeMisses(ctx context.Context) []sizedAccess {
	r.mutex.Lock()
	misses := r.misses
	r.misses = nil
	r.mutex.Unlock()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return r.convertMisses(ctx, misses)
}
