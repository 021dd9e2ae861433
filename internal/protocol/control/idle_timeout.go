package control

import (
	"context"
	"io"
	"net/http"
	"time"
)

// idleTimerKey is the context key of the function that restarts the timers of WithIdleTimeout.
type idleTimerKey struct{}

// WithIdleTimeout returns a context that ends, with the cause context.DeadlineExceeded, once no call that uses it has
// received bytes of a successful reply for timeout. Renewals do not count.
func WithIdleTimeout(parent context.Context, timeout time.Duration) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(timeout, func() { cancel(context.DeadlineExceeded) })
	restartParent, _ := parent.Value(idleTimerKey{}).(func())
	restart := func() {
		timer.Reset(timeout)
		if restartParent != nil {
			restartParent()
		}
	}
	return context.WithValue(ctx, idleTimerKey{}, restart), func() {
		timer.Stop()
		cancel(nil)
	}
}

// progressTransport restarts the timers of WithIdleTimeout.
type progressTransport struct{ base http.RoundTripper }

func (t progressTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.base.RoundTrip(request)
	restart, hasTimer := request.Context().Value(idleTimerKey{}).(func())
	if err == nil && hasTimer && response.StatusCode == http.StatusOK {
		response.Body = progressBody{ReadCloser: response.Body, reportProgress: restart}
	}
	return response, err
}

type progressBody struct {
	io.ReadCloser
	reportProgress func()
}

func (b progressBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if count > 0 {
		b.reportProgress()
	}
	return count, err
}
