package gc

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

// idleReadTimeout leaves the S3 client the time to repeat a stuck GET once.
const idleReadTimeout = 15 * time.Second

var errIdleRead = errcode.Unavailable.Errorf("the store has sent no byte of the object for %v", idleReadTimeout)

// readWithTimeout calls read. In a scheduled cycle it fails with errIdleRead once no byte has moved for
// idleReadTimeout, not counting a wait for the limit on requests. The next cycle tries again.
func readWithTimeout(ctx context.Context, read func(context.Context) ([]byte, error)) ([]byte, error) {
	if !isScheduled(ctx) {
		return read(ctx)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(idleReadTimeout, func() { cancel(errIdleRead) })
	defer timer.Stop()
	data, err := read(store.WithTrace(ctx, func(event store.Event) {
		if event == store.EventQueued {
			timer.Stop()
		} else if event != store.EventFailed {
			timer.Reset(idleReadTimeout)
		}
	}))
	if err != nil && errors.Is(context.Cause(ctx), errIdleRead) {
		return nil, errIdleRead
	}
	return data, err
}
