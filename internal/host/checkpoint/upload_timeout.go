package checkpoint

import (
	"context"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/store"
)

// failureCheckCount is how often in one timeout a failureTimeout checks its upload.
const failureCheckCount = 10

// failureTimeout ends an upload once its publication has had only failed attempts for timeout. The store's progress
// cannot show that, since the bytes of an attempt count as progress before it fails.
//
// A wait in a queue that the store serves does not count, and an attempt continues while its bytes move in each tenth
// of timeout. So one failure ends no upload in an overload, or on a slow link.
type failureTimeout struct {
	uploads *uploadState
	timeout time.Duration
	cancel  context.CancelFunc

	// mutex guards the fields below.
	mutex    sync.Mutex
	activeAt time.Time
	isQueued bool
}

// startFailureTimeout returns the context for one upload. The caller must call stop.
func startFailureTimeout(
	parent context.Context, uploads *uploadState, timeout time.Duration,
) (context.Context, *failureTimeout) {
	ctx, cancel := context.WithCancel(parent)
	f := &failureTimeout{uploads: uploads, timeout: timeout, cancel: cancel, activeAt: time.Now()}
	go func() {
		for {
			select {
			case <-time.After(f.checkIdleAttempt()):
			case <-ctx.Done():
				return
			}
		}
	}()
	return store.WithTrace(ctx, f.handleEvent), f
}

func (f *failureTimeout) stop() { f.cancel() }

// getRemainingTime returns f.timeout while no attempt has failed.
func (f *failureTimeout) getRemainingTime() time.Duration {
	if since := f.uploads.failingSince.Load(); since != nil {
		return f.timeout - time.Since(*since)
	}
	return f.timeout
}

func (f *failureTimeout) handleEvent(event store.Event) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	switch event {
	case store.EventQueued, store.EventActive:
		f.activeAt = time.Now()
		f.isQueued = event == store.EventQueued
	case store.EventQueueServed:
		if since := f.uploads.failingSince.Load(); since != nil {
			failedTime := max(f.activeAt.Sub(*since), 0)
			f.uploads.failingSince.CompareAndSwap(since, new(time.Now().Add(-failedTime)))
		}
	case store.EventServed:
		f.uploads.failingSince.Store(nil)
	case store.EventFailed:
		f.uploads.failingSince.CompareAndSwap(nil, new(f.activeAt))
		if f.getRemainingTime() <= 0 {
			f.cancel()
		}
	}
}

// checkIdleAttempt cancels the upload if it is due, and returns the delay until the next check.
func (f *failureTimeout) checkIdleAttempt() time.Duration {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	interval := max(f.timeout/failureCheckCount, time.Millisecond)
	delay := max(f.getRemainingTime(), interval-time.Since(f.activeAt))
	if f.isQueued {
		return interval
	} else if delay <= 0 {
		f.cancel()
		return interval
	}
	return min(delay, interval)
}
