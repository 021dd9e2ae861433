package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"connectrpc.com/connect"
	"github.com/google/uuid"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

const (
	// retryWindow bounds the retries after a broken connection. A killed worker is replaced well within it.
	retryWindow = 5 * time.Second
	// maxWindowCount is how many replacements of the worker a long call outlasts. The call may be what kills it.
	maxWindowCount = 3
	// listenerWaitWindow bounds the wait for a socket that has no listener, as during a restart of the daemon.
	listenerWaitWindow = 2 * time.Second
	firstRetryDelay    = 5 * time.Millisecond
	maxRetryDelay      = 250 * time.Millisecond
	// generatedIDHeader tells a daemon that no other host can have seen the request id.
	generatedIDHeader = "Tine-Generated-Id"
)

// traits say how a call may be timed and repeated.
type traits int

const (
	// readsOnly calls change nothing, so their outcome is never unknown.
	readsOnly traits = 0
	mutates   traits = 1 << iota
	// reportsProgress calls run for as long as GetProgress advances. The daemon gives the others a deadline.
	reportsProgress
)

// NewRequestID returns a random request id. A program that must resolve a call after its own crash
// stores one before the call, and repeats the call with it afterwards.
// It is a UUIDv7, so the service can reject it once the result has expired, instead of running the call again.
func NewRequestID() string { return uuid.Must(uuid.NewV7()).String() }

// ensureRequestID returns the request with its id, which is empty if it has no such field.
// It leaves the original unchanged, because a caller that used it again would get the first call's result.
func ensureRequestID[Request proto.Message](request Request) (Request, string) {
	field := request.ProtoReflect().Descriptor().Fields().ByName("request_id")
	if field == nil {
		return request, ""
	}
	if !request.ProtoReflect().Has(field) {
		request = proto.CloneOf(request)
		request.ProtoReflect().Set(field, protoreflect.ValueOfString(NewRequestID()))
	}
	return request, request.ProtoReflect().Get(field).String()
}

type messagePointer[Message any] interface {
	*Message
	proto.Message
}

type unaryMethod[Request, Response any] func(
	context.Context, *connect.Request[Request],
) (*connect.Response[Response], error)

func call[Request, Response any, Pointer messagePointer[Request]](
	ctx context.Context, c *Client, method unaryMethod[Request, Response], request Pointer, kind traits,
) (*Response, error) {
	if request == nil {
		request = new(Request)
	}
	if _, err := proto.Marshal(request); err != nil {
		return nil, &Error{
			Code:    InvalidArgument,
			Message: fmt.Sprintf("names, paths and messages in a request must be UTF-8: %v", err),
		}
	}
	if fork, isFork := any(request).(*tinev1.ForkRequest); isFork && mayImport(fork) {
		kind |= reportsProgress
	}
	identified, requestID := ensureRequestID(request)
	var response *connect.Response[Response]
	failure := c.sendWithTimeout(ctx, kind, requestID, func(ctx context.Context) (err error) {
		sent := connect.NewRequest((*Request)(identified))
		if identified != request {
			sent.Header().Set(generatedIDHeader, "1")
		}
		response, err = method(ctx, sent)
		return err
	})
	if failure == nil {
		return response.Msg, nil
	}
	if failure.Code == OutcomeUnknown {
		failure.RequestID = requestID
	}
	return nil, failure
}

// mayImport reports whether the host may have to import a commit, or to advance to one, before it forks.
func mayImport(fork *tinev1.ForkRequest) bool {
	return fork.GetAdvanceTo() != "" || strings.Contains(fork.GetRef(), "@git:")
}

// sendWithTimeout is send under the timeout that kind selects. A call that the daemon's deadline ends while it advances
// is repeated, until Config.Timeout after its last progress.
func (c *Client) sendWithTimeout(
	ctx context.Context, kind traits, requestID string, attempt func(context.Context) error,
) *Error {
	if kind&reportsProgress != 0 {
		ctx, stop := c.watchProgress(ctx, requestID)
		defer stop()
		return c.send(ctx, kind&mutates != 0, requestID, attempt)
	}
	var unknownOutcome *Error
	for deadline := time.Now().Add(c.config.Timeout); ; {
		var lastReply error
		limitedCtx, stop := c.limitDuration(ctx, deadline)
		failure := c.send(limitedCtx, kind&mutates != 0, requestID, func(ctx context.Context) error {
			err := attempt(ctx)
			if reply := errcode.FromConnect(err); reply != nil {
				lastReply = reply
			}
			return err
		})
		stop()
		switch {
		case failure == nil:
			return nil
		case failure.Code == OutcomeUnknown && requestID != "":
			unknownOutcome = failure
		case failure.Code != Unavailable:
			return failure
		}
		var isExtended bool
		deadline, isExtended = errcode.FindExtendedDeadline(lastReply, c.config.Timeout)
		if callerDeadline, exists := ctx.Deadline(); !isExtended || ctx.Err() != nil || errcode.IsInterrupted(ctx) ||
			(exists && time.Until(callerDeadline) < c.config.Timeout/10) {
			// An Unavailable of a later attempt says nothing about an earlier one.
			return cmp.Or(unknownOutcome, failure)
		}
	}
}

// send makes attempts until the daemon gives a final response, or there is no point in another.
func (c *Client) send(
	ctx context.Context, isMutating bool, requestID string, attempt func(context.Context) error,
) *Error {
	if c.configError != nil {
		return new(*c.configError)
	}
	var hasConnected atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) { hasConnected.Store(true) },
	})
	var firstFailureTime time.Time
	windowCount := 0
	mayHaveRun := false
	wasConnectionRefused := false
	for delay := firstRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		startTime := time.Now()
		err := attempt(ctx)
		if err == nil {
			return nil
		}
		failure := decodeDaemonError(err)
		// A rejection of a later attempt says nothing about an earlier one that got no response.
		if failure != nil && (!mayHaveRun || isFinalRejection(failure, err)) {
			return failure
		}
		isBroken := failure == nil
		if isBroken {
			mayHaveRun = hasConnected.Load()
			failure = c.newTransportError(cmp.Or(context.Cause(ctx), err))
		}
		if windowCount == 0 || (windowCount < maxWindowCount && time.Since(startTime) > maxRetryDelay && isBroken) {
			firstFailureTime = time.Now()
			windowCount++
		}
		wasConnectionRefused = wasConnectionRefused || errors.Is(err, syscall.ECONNREFUSED) || c.hasOtherGateway()
		var window time.Duration
		switch isRepeatable := !isMutating || requestID != ""; {
		case mayHaveRun && isRepeatable, !mayHaveRun && errors.Is(err, syscall.EAGAIN): // EAGAIN is a full backlog.
			window = retryWindow
		case !mayHaveRun && wasConnectionRefused:
			window = listenerWaitWindow
		}
		if time.Since(firstFailureTime) < window && sleep(ctx, delay) {
			continue
		}
		if mayHaveRun && isMutating {
			failure.Code = OutcomeUnknown
			failure.Message = "the request may have taken effect: " + failure.Message
		}
		return failure
	}
}

// isFinalRejection reports whether failure, which is the decoded err, also holds for earlier attempts.
func isFinalRejection(failure *Error, err error) bool {
	// A gateway rejects these by the token, before it reads the request.
	isUnadmitted := connect.CodeOf(err) == connect.CodeUnauthenticated ||
		(connect.CodeOf(err) == connect.CodeResourceExhausted && failure.Code == LimitExceeded)
	return failure.Code != Unavailable && !isUnadmitted
}

// sleep reports whether the whole duration passed before ctx ended.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return true
	}
}
