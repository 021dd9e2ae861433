package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

const (
	dialTimeout = 3 * time.Second
	// responseGracePeriod is how long after the caller's deadline a host may take to say how the call ended.
	// It is below the Go client's own.
	responseGracePeriod = 300 * time.Millisecond
	deadlineHeader      = "Connect-Timeout-Ms"

	// These bound the wait for each message of an upload.
	defaultUploadIdleTimeout = time.Minute
	maxUploadIdleTimeout     = 10 * time.Minute
)

// connectionError is a try that got no response from its host.
type connectionError struct {
	hostName string
	// wasSent is false only if no byte of the request left this process.
	wasSent bool
	cause   error
}

func (e *connectionError) Error() string {
	return fmt.Sprintf("no response from host %q: %v", e.hostName, e.cause)
}

func (e *connectionError) Unwrap() []error { return []error{errcode.Unavailable, e.cause} }

// hostClient calls hosts, over one HTTP/2 connection to each.
type hostClient struct {
	transport *http.Transport
	methods   map[protoreflect.Name]*connect.Client[envelope, envelope]
}

func newHostClient(credentials *pki.Credentials) *hostClient {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	dialer := &net.Dialer{Timeout: dialTimeout}
	h := &hostClient{methods: map[protoreflect.Name]*connect.Client[envelope, envelope]{}, transport: &http.Transport{
		DialTLSContext: pki.NewHTTP2Dialer(dialer.DialContext, credentials.NewClientConfig(pki.RoleHost), dialTimeout),
		// Without a limit, every call that finds no connection dials its own.
		Protocols: protocols, MaxConnsPerHost: 2, DisableCompression: true, IdleConnTimeout: idleTimeout,
		HTTP2: wire.NewHTTP2Config(0, wire.PingDelay),
	}}
	for index := range getServiceMethods().Len() {
		method := getServiceMethods().Get(index)
		h.methods[method.Name()] = connect.NewClient[envelope, envelope](h, "https://host"+getProcedure(method),
			connect.WithSchema(method), connect.WithResponseInitializer(initializeEnvelope),
			connect.WithAcceptCompression("gzip", nil, nil))
	}
	return h
}

// try is one request to one host. It travels in the request's context, from Connect's client to hostClient.Do.
type try struct {
	call   *call
	target *host
	// deadline is the caller's, or zero.
	deadline      time.Time
	hasConnection atomic.Bool
}

type tryKey struct{}

// startTry returns a context that outlasts the caller's deadline by responseGracePeriod, but not its disconnection.
func startTry(parent context.Context, c *call, target *host) (context.Context, *try, context.CancelFunc) {
	t := &try{call: c, target: target}
	ctx := httptrace.WithClientTrace(context.WithValue(parent, tryKey{}, t), &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { t.hasConnection.Store(true) },
	})
	var hasDeadline bool
	if t.deadline, hasDeadline = parent.Deadline(); !hasDeadline {
		ctx, cancel := context.WithCancel(ctx)
		return ctx, t, cancel
	}
	ctx, cancel := context.WithDeadline(context.WithoutCancel(ctx), t.deadline.Add(responseGracePeriod))
	context.AfterFunc(parent, func() {
		if errors.Is(parent.Err(), context.Canceled) {
			cancel()
		}
	})
	return ctx, t, cancel
}

// Do implements connect.HTTPClient. No header of the caller's but its timeouts reaches a host.
func (h *hostClient) Do(request *http.Request) (*http.Response, error) {
	t := request.Context().Value(tryKey{}).(*try)
	request = request.Clone(request.Context())
	request.URL.Host = t.target.address
	request.Header.Set(wire.HostHeader, t.target.name)
	if timeout := t.call.header.Get(wire.IdleTimeoutHeader); timeout != "" {
		request.Header.Set(wire.IdleTimeoutHeader, timeout)
	}
	if !t.deadline.IsZero() {
		request.Header.Set(deadlineHeader, strconv.FormatInt(max(time.Until(t.deadline).Milliseconds(), 1), 10))
	}
	if err := access.WriteHeader(request.Header, t.call.grant); err != nil {
		return nil, err
	}
	return h.transport.RoundTrip(request)
}

// convertError returns the host's own error, or else a *connectionError.
func (t *try) convertError(err error) error {
	if reply := errcode.FromConnect(err); reply != nil || err == nil {
		return reply
	}
	if connect.CodeOf(err) == connect.CodeUnimplemented {
		return errcode.Unsupported.Errorf("host %q does not have this call: upgrade it", t.target.name)
	}
	return &connectionError{hostName: t.target.name, wasSent: t.hasConnection.Load(), cause: err}
}

func (h *hostClient) exchangeUnary(ctx context.Context, c *call, target *host) error {
	ctx, t, cancel := startTry(ctx, c, target)
	defer cancel()
	response, err := h.methods[c.method.Name()].CallUnary(ctx, connect.NewRequest(&envelope{c.request}))
	if err == nil {
		c.response = response.Msg.Message
	}
	return t.convertError(err)
}

// receiveStream passes each response of a server stream to deliver, and stops at its first error.
func (h *hostClient) receiveStream(
	ctx context.Context, c *call, target *host, deliver func(proto.Message) error,
) error {
	ctx, t, cancel := startTry(ctx, c, target)
	defer cancel()
	stream, err := h.methods[c.method.Name()].CallServerStream(ctx, connect.NewRequest(&envelope{c.request}))
	if err != nil {
		return t.convertError(err)
	}
	defer func() {
		cancel() // Close would read the rest of an unfinished stream.
		_ = stream.Close()
	}()
	for stream.Receive() {
		if err := deliver(stream.Msg().Message); err != nil {
			return err
		}
	}
	return t.convertError(stream.Err())
}

func getUploadIdleTimeout(header http.Header) time.Duration {
	milliseconds, err := strconv.ParseUint(header.Get(wire.IdleTimeoutHeader), 10, 32)
	if err != nil || milliseconds == 0 {
		return defaultUploadIdleTimeout
	}
	return min(time.Duration(milliseconds)*time.Millisecond, maxUploadIdleTimeout)
}

// sendStream sends c.request and then the results of receiveNext, up to a nil one. After an error of receiveNext the
// host sees a broken stream, not its end.
func (h *hostClient) sendStream(
	ctx context.Context, c *call, target *host, receiveNext func() (proto.Message, error),
) error {
	ctx, t, cancel := startTry(ctx, c, target)
	defer cancel()
	stream := h.methods[c.method.Name()].CallClientStream(ctx)
	timeout := getUploadIdleTimeout(c.header)
	for next := c.request; next != nil; {
		err := stream.Send(&envelope{next})
		if errors.Is(err, io.EOF) {
			break // CloseAndReceive has the reason.
		} else if err != nil {
			return t.convertError(err)
		}
		// The host has reserved space that other tokens' uploads need, and frees it when its stream breaks.
		timer := time.AfterFunc(timeout, cancel)
		next, err = receiveNext()
		if !timer.Stop() && err == nil {
			err = errcode.Unavailable.Errorf("the upload has sent nothing for %s", timeout)
		}
		if err != nil {
			return err
		}
	}
	response, err := stream.CloseAndReceive()
	if err == nil {
		c.response = response.Msg.Message
	}
	return t.convertError(err)
}

// getStatus is the one call that a gateway makes with no grant.
func (h *hostClient) getStatus(ctx context.Context, target *host) (*tinev1.GetHostStatusResponse, error) {
	c := &call{method: getServiceMethods().ByName("GetHostStatus"), request: &tinev1.GetHostStatusRequest{}}
	err := h.exchangeUnary(ctx, c, target)
	status, _ := c.response.(*tinev1.GetHostStatusResponse)
	return status, err
}
