package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"path"
	"strconv"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/readstat"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

// authorizeFunc returns the user for whom a request runs. It may reject the request, or rewrite it to what that user
// may do.
type authorizeFunc func(ctx context.Context, message any) (caller.Identity, error)

type (
	connectionKey struct{}
	socketKey     struct{}
	callKey       struct{}
)

func newCall(identity caller.Identity, header http.Header) *call.Call {
	c := call.New(identity)
	milliseconds, err := strconv.ParseUint(header.Get(wire.IdleTimeoutHeader), 10, 32)
	if err == nil && milliseconds > 0 {
		c.IdleTimeout = time.Duration(milliseconds) * time.Millisecond
	}
	return c
}

// getCall returns the call that the interceptor made. A handler passes it on as a parameter.
func getCall(ctx context.Context) *call.Call { return ctx.Value(callKey{}).(*call.Call) }

// newSocketServer returns a server of HTTP/1.1 and, for gRPC, HTTP/2, which knows the user of each connection.
func newSocketServer(handler http.Handler) *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Handler: handler, Protocols: &protocols, ReadHeaderTimeout: 10 * time.Second, MaxHeaderBytes: 64 << 10,
		HTTP2: &http.HTTP2Config{MaxConcurrentStreams: 64},
		ConnContext: func(ctx context.Context, connection net.Conn) context.Context {
			if unixConnection, isUnix := connection.(*net.UnixConn); isUnix {
				ctx = context.WithValue(ctx, socketKey{}, unixConnection)
				if peer, err := caller.NewPeer(unixConnection); err == nil {
					return context.WithValue(ctx, connectionKey{}, peer)
				}
			}
			return ctx
		},
	}
}

func (s *Service) newAPIHandler(i interceptor) (string, http.Handler) {
	i.service = s
	prefix, handler := tinev1connect.NewHostServiceHandler(s, wire.WithRequestDecoding(), connect.WithInterceptors(&i))
	return prefix, wire.LimitRequestBytes(handler, wire.MaxRequestBytes)
}

// authorizeOperators admits root and the members of a group, which is not root's.
func (s *Service) authorizeOperators(gid uint32) authorizeFunc {
	return func(ctx context.Context, message any) (caller.Identity, error) {
		sender, isKnown := ctx.Value(connectionKey{}).(caller.Peer)
		identity := sender.Identity
		if !isKnown || (!identity.IsRoot() && (gid == 0 || !identity.IsMember(gid))) {
			return identity, errcode.PermissionDenied.Errorf(
				"the caller is neither root nor in the host's operator group")
		}
		// The daemon could not resolve this caller's paths, protect its jobs or pause their writes.
		if sender.ProcessID == 0 {
			return identity, errcode.Unsupported.Errorf("the daemon's PID namespace does not contain the caller: " +
				"start the daemon in the machine's PID namespace, as with `docker run --pid=host`")
		}
		return identity, s.translatePaths(ctx, message.(proto.Message).ProtoReflect())
	}
}

// interceptor checks and authorizes each request, runs a mutating one at most once, and converts its error.
type interceptor struct {
	service   *Service
	requests  *requestlog.Log
	authorize authorizeFunc
	// jobWorkspace is empty except on a control socket.
	jobWorkspace string
}

func (i *interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start := time.Now()
		response, err := i.runUnary(ctx, request, next)
		i.service.observeCall(path.Base(request.Spec().Procedure), err, time.Since(start))
		var reply any
		if err == nil {
			reply = response.Any()
		}
		i.recordAudit(ctx, request.Spec(), request.Any(), reply, err)
		return response, i.convertError(request.Spec(), err)
	}
}

func (i *interceptor) runUnary(
	ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc,
) (_ connect.AnyResponse, err error) {
	message := request.Any().(proto.Message).ProtoReflect()
	field := message.Descriptor().Fields().ByName(requestIDField)
	hasRequestID := field != nil && request.Spec().Procedure != tinev1connect.HostServiceGetProgressProcedure
	// callerID lacks the suffix that authorize may add, so it is what a repeated request must carry.
	var callerID string
	hasGeneratedID := request.Header().Get(wire.GeneratedIDHeader) != ""
	if hasRequestID {
		hasGeneratedID = hasGeneratedID || !message.Has(field)
		callerID = cmp.Or(message.Get(field).String(), control.NewRequestID())
		message.Set(field, protoreflect.ValueOfString(callerID))
	}
	identity, err := i.admit(ctx, request.Any())
	if err != nil {
		return nil, err
	}
	c := newCall(identity, request.Header())
	c.Peer, _ = ctx.Value(connectionKey{}).(caller.Peer)
	c.HasGeneratedID = hasGeneratedID
	c.Grant = access.GetGrant(ctx)
	c.Mode = access.Read
	if audit.IsChange(message.Interface()) {
		c.Mode = access.Write
	}
	reads := &readstat.Meter{}
	ctx = context.WithValue(ctx, readstat.Key{}, reads)
	defer func() { i.service.reportSteps(c, request, reads, err) }()
	run := func() (connect.AnyResponse, error) { return next(context.WithValue(ctx, callKey{}, c), request) }
	if !hasRequestID {
		return run()
	}
	c.RequestID = message.Get(field).String()
	if err := i.service.calls.Enter(ctx, c); err != nil {
		return nil, err
	}
	defer i.service.calls.Leave(c)
	if err := checkCallerConnected(ctx); err != nil {
		return nil, err
	}
	switch request.Spec().Procedure {
	case tinev1connect.HostServiceVerifyProcedure, tinev1connect.HostServiceWarmTrunkProcedure,
		tinev1connect.HostServiceBuildSearchIndexProcedure:
		return run() // They change nothing, and have their ids only for GetProgress.
	}
	response, err := i.runOnce(ctx, c, request, run)
	if code := errcode.Classify(err); code == errcode.OutcomeUnknown ||
		(code == errcode.Unavailable && c.MayHaveCommitted) {
		return nil, errcode.OutcomeUnknown.Errorf(
			"request %q may have been committed; repeat it with that request id to find out: %w", callerID, err)
	}
	if err != nil && c.Request != nil && c.Request.IsRepeated() {
		err = classifyRepetitionError(err, i.service.Keeper.GetStatus().Err)
	}
	return response, err
}

// classifyRepetitionError returns err, unless that only says that the host may no longer ask for the outcome of an
// earlier try, because it is removed or a clone has replaced it. hostErr is lease.Status.Err.
func classifyRepetitionError(err, hostErr error) error {
	isExcluded := errors.Is(hostErr, errcode.Fenced) || errors.Is(hostErr, contract.ErrHostRemoved)
	if errors.Is(err, contract.ErrHostRemoved) || (isExcluded && errcode.Classify(err) == errcode.Fenced) {
		return errcode.OutcomeUnknown.Errorf(
			"an earlier try may have been committed; run `tine log` on another host, or repeat a checkpoint, "+
				"restore or advance there with the workspace's name: %s", err.Error())
	}
	return err
}

// admit checks a request's fields before any other code reads them, and then authorizes it.
func (i *interceptor) admit(ctx context.Context, message any) (caller.Identity, error) {
	if err := wire.CheckFields(message.(proto.Message).ProtoReflect()); err != nil {
		return caller.Identity{}, err
	}
	if request, hasID := message.(interface{ GetRequestId() string }); hasID {
		if err := checkIssueTime(request.GetRequestId()); err != nil {
			return caller.Identity{}, err
		}
	}
	return i.authorize(ctx, message)
}

// maxIssueTimeLead bounds how far ahead a request id may be dated, because the catalog keeps its result until then.
const maxIssueTimeLead = 24 * time.Hour

func checkIssueTime(requestID string) error {
	if issueTime := time.Unix(0, naming.ParseIssueTime(requestID)); time.Until(issueTime) > maxIssueTimeLead {
		return errcode.InvalidArgument.Errorf("request id %.100q is dated %s, more than %s ahead of the host: "+
			"correct the caller's clock", requestID, issueTime.UTC().Format(time.RFC3339), maxIssueTimeLead)
	}
	return nil
}

func (*interceptor) WrapStreamingClient(next connect.StreamingClientFunc) connect.StreamingClientFunc {
	return next
}

func (i *interceptor) convertError(spec connect.Spec, err error) error {
	if err == nil {
		return nil
	}
	if code := errcode.Classify(err); (code == errcode.Internal || code == errcode.Corrupt) &&
		!errors.Is(err, context.Canceled) {
		i.service.Logger.Error("call failed", "method", path.Base(spec.Procedure), "error", err)
	}
	return errcode.ToConnect(err)
}
