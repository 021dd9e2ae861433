package control

import (
	"cmp"
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"net/http/httptrace"
	"strconv"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
)

const (
	// leaderSearchDelay is the wait for a response after which the client asks the other servers for a newer leader.
	// It is below the election timeout, so it adds nothing to a failover.
	leaderSearchDelay = 150 * time.Millisecond
	// maxCallDuration ends a call that an overloaded leader keeps rejecting.
	maxCallDuration = time.Minute
	minRetryDelay   = 5 * time.Millisecond
	maxRetryDelay   = 2 * time.Second
	// overloadedTryDuration covers an overloaded leader's queue and the commit. A rejected call with less time left is
	// not retried.
	overloadedTryDuration = 1500 * time.Millisecond
)

// policy says how a method is called.
type policy struct {
	name       string
	isMutating bool
	isPriority bool
	// sendsGrant makes the call act for the token of its context, if that has one.
	sendsGrant bool
	// isLongRunning lets the leader take as long as the caller's context allows.
	isLongRunning bool
	// hasLargeReply lets a try go on for as long as its reply keeps arriving.
	hasLargeReply bool
	// isRemoval makes not_found a success if an earlier try may have done the removal.
	isRemoval bool
	// startsMount selects Client.mountWindow.
	startsMount bool
	// isSelection selects Client.selectionWindow.
	isSelection bool
	// prefersFollower sends the first try of a read to a follower.
	prefersFollower bool
	// hasPrivateID sends PrivateIDHeader.
	hasPrivateID bool
}

type method[Request, Response any] = func(
	service, context.Context, *connect.Request[Request],
) (*connect.Response[Response], error)

// call is the state of one method call over all of its tries.
type call struct {
	*Client
	policy
	id        string
	isInDoubt bool
	// outageDeadline ends the call. It moves whenever a leader shows that it is alive.
	outageDeadline time.Time
	retryDelay     time.Duration
	lastError      error
	// hasLeaderReplied describes the last try.
	hasLeaderReplied bool
}

func invoke[Request, Response any](
	ctx context.Context, client *Client, p policy, send method[Request, Response], message *Request,
) (*Response, error) {
	if err := checkEncodable(message); err != nil {
		return nil, err
	}
	start := time.Now()
	c := &call{
		Client:         client,
		policy:         p,
		id:             strconv.FormatUint(rand.Uint64(), 10),
		outageDeadline: start.Add(client.config.OutageTimeout),
	}
	response := new(Response)
	err := c.runInWindow(ctx, func(ctx context.Context, leader service) error {
		request := connect.NewRequest(message)
		client.GetCatalogVersion().WriteHeader(request.Header())
		if p.sendsGrant {
			if err := access.WriteHeader(request.Header(), access.GetGrant(ctx)); err != nil {
				return err
			}
		}
		request.Header().Set(ProtocolVersionHeader, strconv.Itoa(protocolVersion))
		if p.isMutating {
			request.Header().Set(CallIDHeader, c.id)
			if c.isInDoubt {
				request.Header().Set(InDoubtHeader, "1")
			}
		}
		if p.hasPrivateID {
			request.Header().Set(PrivateIDHeader, "1")
		}
		reply, err := send(leader, ctx, request)
		if err == nil {
			client.recordCatalogVersion(reply.Header())
			client.recordMembers(reply.Header())
			response = reply.Msg
		}
		return err
	})
	if err != nil {
		client.callSeconds.WithLabelValues(p.name, string(errcode.Classify(err))).Observe(time.Since(start).Seconds())
		return nil, err
	}
	client.callSeconds.WithLabelValues(p.name, "ok").Observe(time.Since(start).Seconds())
	return response, nil
}

// checkEncodable is needed because Connect sends an empty request in place of one that it cannot encode,
// and the call would then look as if it might have committed.
func checkEncodable(request any) error {
	message, _ := request.(proto.Message)
	encoded, err := proto.Marshal(message)
	switch {
	case err != nil:
		return errcode.InvalidArgument.Errorf("names, labels, patterns and messages must be UTF-8: %w", err)
	case len(encoded) > MaxMessageBytes:
		return errcode.LimitExceeded.Errorf(
			"the request has %d bytes, and the limit is %d", len(encoded), MaxMessageBytes,
		)
	}
	return nil
}

func (p policy) usesWindow() bool { return p.isMutating && !p.isPriority && !p.isLongRunning }

func (c *call) getWindow() *window {
	if c.startsMount {
		return c.mountWindow
	}
	if c.isSelection {
		return c.selectionWindow
	}
	return c.window
}

// runInWindow leaves at least half of the caller's time for the tries, because one that is interrupted has an unknown
// outcome.
func (c *call) runInWindow(ctx context.Context, send func(context.Context, service) error) error {
	if c.prefersFollower && c.tryFollower(ctx, send) {
		return nil
	}
	if !c.usesWindow() {
		return c.run(ctx, send)
	}
	if !c.getWindow().acquireSlot(ctx, min(maxCallDuration, getRemainingTime(ctx)/2)) {
		c.lastError = errors.New("it is overloaded or down, and this call waited behind earlier ones")
		return c.newFailureError(ctx)
	}
	c.outageDeadline = time.Now().Add(c.config.OutageTimeout)
	err := c.run(ctx, send)
	if err != nil && !time.Now().Before(c.outageDeadline) {
		c.getWindow().rejectWaiters()
	}
	c.getWindow().releaseSlot(err == nil)
	return err
}

func getRemainingTime(ctx context.Context) time.Duration {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return time.Until(deadline)
	}
	return math.MaxInt64
}

func (c *call) run(ctx context.Context, send func(context.Context, service) error) error {
	c.retryBudget.Deposit()
	deadline := time.Now().Add(maxCallDuration)
	for ctx.Err() == nil && c.lifetime.Err() == nil && time.Now().Before(c.outageDeadline) {
		r := c.getRoute()
		if r.leader == nil {
			searchCtx, cancel := context.WithDeadline(ctx, c.outageDeadline)
			c.lastError = cmp.Or(c.watchRoute(searchCtx, r), c.lastError)
			cancel()
			continue
		}
		if c.retryDelay != 0 {
			c.retryCount.Inc()
		}
		wasSent, err := c.sendTry(ctx, r, send)
		if err == nil {
			return nil
		}
		if getErrorHeader(err, StoreFailureHeader) != "" && !c.isInDoubt {
			return errcode.FromConnect(err)
		}
		if rejection := findFinalRejection(err); rejection != nil {
			if c.isRemoval && c.isInDoubt && errors.Is(rejection, errcode.NotFound) {
				return nil
			}
			return rejection
		}
		if !c.prepareRetry(ctx, r, wasSent, err) || (!c.isLongRunning && time.Now().After(deadline)) {
			break
		}
	}
	return c.newFailureError(ctx)
}

// sendTry makes one try, which ends early if the route is replaced. wasSent is false only if no byte left the process.
func (c *call) sendTry(
	ctx context.Context, r *route, send func(context.Context, service) error,
) (wasSent bool, err error) {
	var cancel context.CancelFunc
	switch {
	case c.isLongRunning:
		ctx, cancel = context.WithCancel(ctx)
	case c.hasLargeReply:
		ctx, cancel = WithIdleTimeout(ctx, c.config.OutageTimeout)
	default:
		// The server learns the deadline, and drops a request that is still queued then.
		ctx, cancel = context.WithTimeout(ctx, c.config.OutageTimeout)
	}
	defer cancel()
	defer context.AfterFunc(r.lifetime, cancel)()
	// The try reports its own error.
	defer time.AfterFunc(leaderSearchDelay, func() { _ = c.watchRoute(ctx, r) }).Stop()
	var hasConnection atomic.Bool
	trace := &httptrace.ClientTrace{GotConn: func(httptrace.GotConnInfo) { hasConnection.Store(true) }}
	leader := r.leader.service
	if c.isPriority {
		leader = r.leader.priorityService
	}
	err = send(httptrace.WithClientTrace(ctx, trace), leader)
	if c.hasLargeReply && err != nil && errcode.FromConnect(err) == nil &&
		errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		err = connect.NewError(connect.CodeDeadlineExceeded, err) // Connect may report a cancellation.
	}
	return hasConnection.Load(), err
}

// findFinalRejection returns the error for the caller if no further try can change the outcome, or else nil.
// It trusts only a handler's complete response: Connect reports a not_found whose body was truncated as unimplemented.
func findFinalRejection(err error) error {
	reply := errcode.FromConnect(err)
	if code := errcode.Classify(reply); code == errcode.Unavailable || code == errcode.OutcomeUnknown {
		return nil
	}
	if getErrorHeader(err, HostRemovedHeader) != "" && reply != nil {
		return hostRemovedError{reply}
	}
	return reply
}

// hostRemovedError is a server's rejection that also matches contract.ErrHostRemoved.
type hostRemovedError struct{ error }

func (e hostRemovedError) Unwrap() []error { return []error{e.error, contract.ErrHostRemoved} }

// prepareRetry records a failed try, waits for its retry delay, and reports whether another is allowed.
func (c *call) prepareRetry(ctx context.Context, r *route, wasSent bool, err error) bool {
	reply := errcode.FromConnect(err)
	isRejected := reply != nil && errcode.Classify(reply) == errcode.Unavailable
	c.hasLeaderReplied = reply != nil && !isNotLeader(err)
	c.isInDoubt = c.isInDoubt || (c.isMutating && wasSent && !isRejected)
	c.lastError = cmp.Or(reply, err)
	if ctx.Err() != nil {
		return false
	}
	if c.isLongRunning && wasSent && reply == nil {
		c.outageDeadline = time.Now().Add(c.config.OutageTimeout) // The leader was making progress until now.
	}
	if retryAfter := getRetryAfter(err); retryAfter > 0 {
		if c.usesWindow() {
			c.getWindow().halveSize()
		}
		c.retryDelay = max(retryAfter, min(2*c.retryDelay, maxRetryDelay))
		isTooLate := c.isMutating && getRemainingTime(ctx) < 2*c.retryDelay+overloadedTryDuration
		// Nothing keeps a renewal from being sent, or an unknown outcome from being resolved.
		if !c.isPriority && !c.isInDoubt && (isTooLate || !c.retryBudget.Withdraw()) {
			return false
		}
		sleepWithJitter(ctx, c.retryDelay)
		c.outageDeadline = time.Now().Add(c.config.OutageTimeout)
		return true
	}
	c.retryDelay = max(minRetryDelay, min(2*c.retryDelay, maxPollDelay))
	if r.lifetime.Err() == nil {
		// One call's timeout or rejection is no reason to abort the other calls to a leader that may be healthy.
		if isNotLeader(err) || (reply == nil && connect.CodeOf(err) != connect.CodeDeadlineExceeded) {
			c.replaceRoute(r, nil, 0)
		}
		sleepWithJitter(ctx, c.retryDelay)
	}
	return true
}

func getErrorHeader(err error, name string) string {
	if connectError, isConnectError := errors.AsType[*connect.Error](err); isConnectError {
		return connectError.Meta().Get(name)
	}
	return ""
}

func isNotLeader(err error) bool { return getErrorHeader(err, NotLeaderHeader) != "" }

func getRetryAfter(err error) time.Duration {
	milliseconds, _ := strconv.ParseUint(getErrorHeader(err, RetryAfterHeader), 10, 16) // An absent header gives 0.
	return time.Duration(milliseconds) * time.Millisecond
}

func (c *call) newFailureError(ctx context.Context) error {
	cause := cmp.Or(c.lastError, ctx.Err(), errors.New("no server responded")).Error()
	if c.isInDoubt {
		return errcode.OutcomeUnknown.Errorf(
			"the control service may have committed the %s call; repeat it with the same request id: %s", c.name, cause,
		)
	}
	err := errcode.Unavailable.Errorf(
		"the control service is unavailable, and the %s call changed nothing; "+
			"check `tine cluster status` and retry: %s",
		c.name, cause,
	)
	if ctx.Err() == nil && !c.hasLeaderReplied && !time.Now().Before(c.outageDeadline) {
		return outageError{err}
	}
	return err
}

// ErrOutage marks an errcode.Unavailable of a call to which no leader has replied for Config.OutageTimeout.
var ErrOutage = errors.New("no leader of the control service replies")

// outageError also matches ErrOutage.
type outageError struct{ error }

func (e outageError) Unwrap() []error { return []error{e.error, ErrOutage} }
