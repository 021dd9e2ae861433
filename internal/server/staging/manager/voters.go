package manager

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/hedge"
)

// minSpareVoterDelay is the least wait for a voter's reply, after which another voter is asked too.
const minSpareVoterDelay = 250 * time.Millisecond

// voterHistory keeps a voter that is down from delaying every check of the store, and a store that is slow for all
// from getting each check more often than a majority needs. It is safe for concurrent use.
type voterHistory struct {
	latency hedge.Estimator

	mutex sync.Mutex
	// failedAt is when each voter last failed a check, or was too late for it.
	failedAt map[string]time.Time
}

func newVoterHistory() *voterHistory {
	h := &voterHistory{failedAt: map[string]time.Time{}}
	h.latency.Observe(time.Millisecond) // The first voter that a new leader asks may be its unresponsive predecessor.
	return h
}

// sortNames puts first the voters whose last failure is the oldest.
func (h *voterHistory) sortNames(names []string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	slices.SortStableFunc(names, func(a, b string) int { return h.failedAt[a].Compare(h.failedAt[b]) })
}

func (h *voterHistory) recordFailure(name string) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.failedAt[name] = time.Now()
}

// checkVoters returns nil once check has succeeded for requiredCount of names. It asks a further voter for each one
// that fails or is late.
func (h *voterHistory) checkVoters(
	ctx context.Context, names []string, requiredCount int, check func(ctx context.Context, name string) error,
) error {
	if len(names) < requiredCount {
		return errcode.Unavailable.Errorf("the cluster has %d other voters, expected %d", len(names), requiredCount)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	h.sortNames(names)
	spareNames := make(chan string, len(names))
	for _, name := range names[requiredCount:] {
		spareNames <- name
	}
	close(spareNames)
	results := make(chan error, len(names))
	var askVoter func(name string)
	askVoter = func(name string) {
		askSpare := sync.OnceFunc(func() {
			if ctx.Err() != nil {
				return
			}
			h.recordFailure(name)
			if spareName, exists := <-spareNames; exists {
				go askVoter(spareName)
			}
		})
		startedAt := time.Now()
		lateTimer := time.AfterFunc(h.latency.GetDelay(minSpareVoterDelay, followerAccessTimeout), askSpare)
		err := check(ctx, name)
		lateTimer.Stop()
		if err == nil {
			h.latency.Observe(time.Since(startedAt))
		} else {
			askSpare()
		}
		results <- err
	}
	for _, name := range names[:requiredCount] {
		go askVoter(name)
	}
	return collectResults(ctx, results, len(names), requiredCount)
}

// collectResults returns the first error unless requiredCount of at most resultCount results are nil.
func collectResults(ctx context.Context, results <-chan error, resultCount, requiredCount int) (failure error) {
	for ; requiredCount > 0; resultCount-- {
		if resultCount < requiredCount {
			return failure
		}
		select {
		case err := <-results:
			failure = cmp.Or(failure, err)
			if err == nil {
				requiredCount--
			}
		case <-ctx.Done():
			return cmp.Or(failure, errcode.Unavailable.Errorf("wait for the other servers: %w", ctx.Err()))
		}
	}
	return nil
}
