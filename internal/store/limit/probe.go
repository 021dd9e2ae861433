package limit

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// overtakeDelay is how long a Get must have been without a byte when a probe starts, for the probe to overtake it.
	overtakeDelay = 2 * time.Second
	// The next requests in the queue may hang too, so two replace each overtaken one, up to maxReplacementCount.
	maxReplacementCount = 32
)

// sendProbe sends c at once. If the store replies, the Gets that c has overtaken leave the window: they hang on their
// objects, and would otherwise block the requests for all others until those time out.
func (l *Limiter) sendProbe(ctx context.Context, c call) error {
	idleSince := time.Now().Add(-overtakeDelay)
	_, err := c.send(ctx)
	if err != nil && !errors.Is(err, errcode.NotFound) {
		return err
	}
	now := time.Now()
	l.probedAt.Store(&now)
	if l.progressAt.Load().After(idleSince) {
		return err
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.decayWindow(now)
	overtakenCount := 0
	for r := range l.counted {
		if r.operation == store.OperationGet && !r.sentAt.After(idleSince) {
			l.removeFromWindow(r)
			overtakenCount++
		}
	}
	for range min(2*overtakenCount, maxReplacementCount) {
		if r := l.queue.pop(func(class store.Class) bool { return class <= store.ClassSmallUpload }); r != nil {
			l.admit(r, now)
		}
	}
	l.dispatch(now)
	return err
}
