package control

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// minWindowLimit lets the backlogs of 1,000 hosts fit into the leader's queue together.
	minWindowLimit = 4
	// The hosts of a smaller fleet share fleetCommandCount, up to maxWindowLimit each.
	fleetCommandCount = 1024
	maxWindowLimit    = 16
)

// window limits a client's concurrent commands by additive increase and multiplicative decrease.
//
// A rejection costs the leader almost as much CPU as a commit. So the excess of an overload waits and expires here,
// where that is free and its outcome is certain.
type window struct {
	mutex       sync.Mutex
	size, limit float64
	activeCount int
	// waiters holds a chan bool for each waiting call, in order of arrival. It receives whether a slot was granted.
	waiters list.List
}

func newWindow() *window { return &window{size: minWindowLimit, limit: minWindowLimit} }

func (w *window) setHostCount(hostCount int) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	isAtLimit := w.size == w.limit
	w.limit = float64(min(max(fleetCommandCount/max(hostCount, 1), minWindowLimit), maxWindowLimit))
	if isAtLimit || w.size > w.limit {
		w.size = w.limit
	}
}

// acquireSlot reports whether a slot became free within timeout, and before ctx ended or rejectWaiters was called.
func (w *window) acquireSlot(ctx context.Context, timeout time.Duration) bool {
	w.mutex.Lock()
	if w.activeCount < int(w.size) {
		w.activeCount++
		w.mutex.Unlock()
		return true
	}
	isGranted := make(chan bool, 1)
	waiter := w.waiters.PushBack(isGranted)
	w.mutex.Unlock()
	select {
	case result := <-isGranted:
		return result
	case <-time.After(timeout):
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.waiters.Remove(waiter)
	return len(isGranted) > 0 && <-isGranted
}

// releaseSlot grows the window by one slot for each window of calls that succeeded.
func (w *window) releaseSlot(hasSucceeded bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.activeCount--
	if hasSucceeded {
		w.size = min(w.size+1/w.size, w.limit)
	}
	for w.activeCount < int(w.size) && w.waiters.Len() > 0 {
		w.wakeFirstWaiter(true)
		w.activeCount++
	}
}

// rejectWaiters follows a call that found no leader, so that an outage is reported as fast as without a backlog.
func (w *window) rejectWaiters() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for w.waiters.Len() > 0 {
		w.wakeFirstWaiter(false)
	}
}

func (w *window) wakeFirstWaiter(result bool) {
	isGranted, _ := w.waiters.Remove(w.waiters.Front()).(chan bool)
	isGranted <- result
}

// halveSize follows a rejection for overload.
func (w *window) halveSize() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.size = max(min(w.size, float64(w.activeCount))/2, 1)
}
