package staging

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/store"
)

var errPutAbandoned = errcode.Unavailable.Errorf("the PUT of a staged pack was canceled")

// putWatch decides when a PUT whose pack is staged is canceled. A store under overload must not lose work that it has
// done, so a PUT that has been sent also gets its read-back and its confirmation, however long those queue. Only a
// request to which the store is silent for backgroundTimeout ends it. It is safe for concurrent use.
type putWatch struct {
	ctx    context.Context
	cancel context.CancelCauseFunc

	mutex            sync.Mutex
	isQueued, isSent bool
	// timeout is nil until enterBackground.
	timeout *time.Timer
}

// newPutWatch returns the context of the PUT. The caller must call stop.
func newPutWatch(ctx context.Context) (context.Context, *putWatch) {
	w := &putWatch{}
	w.ctx, w.cancel = context.WithCancelCause(ctx)
	return store.WithTrace(w.ctx, w.handleEvent), w
}

func (w *putWatch) handleEvent(event store.Event) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	switch event {
	case store.EventQueued:
		w.isQueued = true
	case store.EventActive:
		w.isQueued = false
		w.isSent = true
	default:
		return
	}
	if w.timeout != nil && w.isSent {
		w.restartTimeout()
	}
}

// restartTimeout requires w.mutex.
func (w *putWatch) restartTimeout() {
	if w.isQueued && w.isSent {
		w.timeout.Stop()
	} else {
		w.timeout.Reset(backgroundTimeout)
	}
}

// enterBackground follows the staging of the pack. If that has a bundle, a PUT that still waits for its turn is
// canceled at once, since the servers are about to write the pack.
func (w *putWatch) enterBackground(hasBundle bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if hasBundle && w.isQueued && !w.isSent {
		w.abandon()
	}
	if w.ctx.Err() == nil {
		w.timeout = time.AfterFunc(backgroundTimeout, w.abandon)
		w.restartTimeout()
	}
}

func (w *putWatch) abandon() { w.cancel(errPutAbandoned) }

func (w *putWatch) stop() {
	w.cancel(nil)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.timeout != nil {
		w.timeout.Stop()
	}
}

// explainError returns the error of a PUT that has returned err. That of an abandoned one counts as an outage.
func (w *putWatch) explainError(err error) error {
	if err != nil && errors.Is(context.Cause(w.ctx), errPutAbandoned) {
		return errPutAbandoned
	}
	return err
}
