package host

import (
	"context"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// idleTimeoutHeader says how long a call may wait for any one thing, in milliseconds.
	idleTimeoutHeader  = "Tine-Idle-Timeout-Ms"
	defaultIdleTimeout = time.Minute
	// controlTimeout bounds one call of the control service, with its retries. Only an overloaded service takes
	// that long: an outage is reported within a quarter of it.
	controlTimeout = 40 * time.Second
)

// call is the state of one API call, or of one that the daemon makes for itself.
type call struct {
	identity    caller.Identity
	requestID   string
	idleTimeout time.Duration
	// mayHaveCommitted is true while an earlier call with this request id has an outcome that this one has not learned.
	mayHaveCommitted bool

	// totalByteCount is what byteCount is expected to reach, or 0 if that is unknown.
	itemCount, byteCount, totalByteCount atomic.Int64
	isDone                               chan struct{}
}

type callKey struct{}

func newCall(identity caller.Identity, requestID string, header http.Header) *call {
	c := &call{identity: identity, requestID: requestID, idleTimeout: defaultIdleTimeout, isDone: make(chan struct{})}
	if milliseconds, err := strconv.ParseUint(header.Get(idleTimeoutHeader), 10, 32); err == nil && milliseconds > 0 {
		c.idleTimeout = time.Duration(milliseconds) * time.Millisecond
	}
	return c
}

func (c *call) attachTo(ctx context.Context) context.Context {
	return context.WithValue(ctx, callKey{}, c)
}

func getCall(ctx context.Context) *call {
	return ctx.Value(callKey{}).(*call)
}

func (c *call) reportProgress(itemCount, byteCount int64) {
	c.itemCount.Add(itemCount)
	c.byteCount.Add(byteCount)
}

// withIdleTimeout bounds one wait of a call.
func withIdleTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeout(ctx, getCall(ctx).idleTimeout)
}

// callControl bounds one request to the control service.
func callControl[Request, Response any](ctx context.Context, send func(context.Context, Request) (Response, error), request Request) (Response, error) {
	ctx, cancel := context.WithTimeout(ctx, min(getCall(ctx).idleTimeout, controlTimeout))
	defer cancel()
	return send(ctx, request)
}

// callTable holds the running calls that have a request id.
type callTable struct{ calls sync.Map }

// enter waits for any running call with the same request id, so a retry never overtakes the call that it repeats.
func (t *callTable) enter(ctx context.Context, c *call) error {
	for {
		running, isRunning := t.calls.LoadOrStore(c.requestID, c)
		if !isRunning {
			return nil
		}
		select {
		case <-running.(*call).isDone:
		case <-ctx.Done():
			return errcode.OutcomeUnknown.Errorf("an earlier call with this request id is still running")
		}
	}
}

func (t *callTable) leave(c *call) {
	t.calls.Delete(c.requestID)
	close(c.isDone)
}

// GetProgress implements the API.
func (d *daemon) GetProgress(_ context.Context, request *connect.Request[tinev1.GetProgressRequest]) (*connect.Response[tinev1.GetProgressResponse], error) {
	value, _ := d.calls.calls.Load(request.Msg.GetRequestId())
	c, isRunning := value.(*call)
	if !isRunning {
		return nil, errcode.NotFound.Errorf("no call with request id %q is running", request.Msg.GetRequestId())
	}
	return connect.NewResponse(&tinev1.GetProgressResponse{
		ItemCount: uint64(c.itemCount.Load()), ByteCount: uint64(c.byteCount.Load()), TotalByteCount: uint64(c.totalByteCount.Load()),
	}), nil
}
