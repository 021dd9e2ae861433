package staging

import (
	"context"
	"slices"
	"sync"
)

// share is a weighted semaphore that serves its newest waiter first. A host's PUTs go oldest first, so in a backlog
// the store and the servers take different packs, and their rates add up. It is safe for concurrent use.
type share struct {
	mutex     sync.Mutex
	available int64
	waiters   []*shareWaiter
}

type shareWaiter struct {
	weight  int64
	granted chan struct{}
}

func (s *share) tryAcquire(weight int64) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.available < weight {
		return false
	}
	s.available -= weight
	return true
}

// acquire reports whether it took weight before ctx ended.
func (s *share) acquire(ctx context.Context, weight int64) bool {
	waiter := &shareWaiter{weight: weight, granted: make(chan struct{})}
	s.mutex.Lock()
	s.waiters = append(s.waiters, waiter)
	s.grantWaiters()
	s.mutex.Unlock()
	select {
	case <-waiter.granted:
		return true
	case <-ctx.Done():
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	index := slices.Index(s.waiters, waiter)
	if index < 0 {
		return true
	}
	s.waiters = slices.Delete(s.waiters, index, index+1)
	s.grantWaiters()
	return false
}

func (s *share) release(weight int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.available += weight
	s.grantWaiters()
}

// grantWaiters requires s.mutex.
func (s *share) grantWaiters() {
	for index := len(s.waiters) - 1; index >= 0 && s.waiters[index].weight <= s.available; index-- {
		s.available -= s.waiters[index].weight
		close(s.waiters[index].granted)
		s.waiters = slices.Delete(s.waiters, index, index+1)
	}
}
