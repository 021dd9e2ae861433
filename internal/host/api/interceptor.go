package api

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"path"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/tinev1/tinev1connect"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/control"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/requestlog"
)

const (
	// idleTimeoutHeader says how long a call may wait for any one thing, in milliseconds.
	idleTimeoutHeader = "Tine-Idle-Timeout-Ms"
	// directoriesHeader has the elements of caller.Peer.DirectoryIDs, separated by spaces.
	directoriesHeader = "Tine-Directories"
	maxRequestBytes   = 1 << 20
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
	if milliseconds, err := strconv.ParseUint(header.Get(idleTimeoutHeader), 10, 32); err == nil && milliseconds > 0 {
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

func (s *Service) newAPIHandler(requests *requestlog.Log, authorize authorizeFunc) (string, http.Handler) {
	// Compressing for a local socket costs more than it saves.
	prefix, handler := tinev1connect.NewHostServiceHandler(s, limitDecompressedBytes(maxRequestBytes),
		connect.WithCompressMinBytes(1<<30),
		connect.WithCodec(jsonCodec("json")), connect.WithCodec(jsonCodec("json; charset=utf-8")),
		connect.WithInterceptors(&interceptor{service: s, requests: requests, authorize: authorize}))
	return prefix, limitRequestBytes(handler, maxRequestBytes)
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
		return identity, s.translatePaths(ctx, message.(proto.Message).ProtoReflect())
	}
}

// interceptor checks and authorizes each request, runs a mutating one at most once, and converts its error.
type interceptor struct {
	service   *Service
	requests  *requestlog.Log
	authorize authorizeFunc
}

func (i *interceptor) WrapUnary(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		start := time.Now()
		response, err := i.runUnary(ctx, request, next)
		i.service.observeCall(path.Base(request.Spec().Procedure), err, time.Since(start))
		return response, i.convertError(request.Spec(), err)
	}
}

func (i *interceptor) runUnary(
	ctx context.Context, request connect.AnyRequest, next connect.UnaryFunc,
) (connect.AnyResponse, error) {
	ctx = control.WithStartTime(ctx, getSendTime(request.Header()))
	message := request.Any().(proto.Message).ProtoReflect()
	field := message.Descriptor().Fields().ByName(requestIDField)
	hasRequestID := field != nil && request.Spec().Procedure != tinev1connect.HostServiceGetProgressProcedure
	// callerID lacks the suffix that authorize may add, so it is what a repeated request must carry.
	var callerID string
	if hasRequestID {
		callerID = cmp.Or(message.Get(field).String(), control.NewRequestID())
		message.Set(field, protoreflect.ValueOfString(callerID))
	}
	if peer, isKnown := ctx.Value(connectionKey{}).(caller.Peer); isKnown {
		peer.DirectoryIDs = strings.Fields(request.Header().Get(directoriesHeader))
		ctx = context.WithValue(ctx, connectionKey{}, peer)
	}
	identity, err := i.admit(ctx, request.Any())
	if err != nil {
		return nil, err
	}
	c := newCall(identity, request.Header())
	c.Peer, _ = ctx.Value(connectionKey{}).(caller.Peer)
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
	if request.Spec().Procedure == tinev1connect.HostServiceVerifyProcedure {
		return run() // It changes nothing, and has its id only for GetProgress.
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
	isExcluded := errors.Is(hostErr, errcode.Fenced) || errors.Is(hostErr, catalog.ErrHostRemoved)
	if errors.Is(err, catalog.ErrHostRemoved) || (isExcluded && errcode.Classify(err) == errcode.Fenced) {
		return errcode.OutcomeUnknown.Errorf(
			"an earlier try may have been committed; run `tine log` on another host, or repeat a checkpoint, "+
				"restore or advance there with the workspace's name: %s", err.Error())
	}
	return err
}

// admit checks a request's fields before any other code reads them, and then authorizes it.
func (i *interceptor) admit(ctx context.Context, message any) (caller.Identity, error) {
	if err := checkFields(message.(proto.Message).ProtoReflect()); err != nil {
		return caller.Identity{}, err
	}
	return i.authorize(ctx, message)
}

func (i *interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		c := newCall(caller.Identity{}, stream.RequestHeader())
		authorized := &authorizedStream{StreamingHandlerConn: stream}
		authorized.authorize = func(message any) (err error) {
			c.Identity, err = i.admit(ctx, message)
			return err
		}
		err := next(context.WithValue(ctx, callKey{}, c), authorized)
		return i.convertError(stream.Spec(), err)
	}
}

// authorizedStream authorizes the one request of a server stream, which Connect receives before it calls the handler.
type authorizedStream struct {
	connect.StreamingHandlerConn
	authorize func(message any) error
}

func (s *authorizedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); connect.CodeOf(err) == connect.CodeInvalidArgument {
		return errcode.InvalidArgument.Errorf("%w", errors.Unwrap(err))
	} else if err != nil {
		return err
	}
	return s.authorize(message)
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
