package gateway

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

// maxSmallRequestBytes puts a larger request into transferClass, which bounds the memory of one token's calls.
const maxSmallRequestBytes = 64 << 10

type credentialKey struct{}

func getCredential(ctx context.Context) *credential { return ctx.Value(credentialKey{}).(*credential) }

// methodHandler serves one method of the API.
type methodHandler struct {
	*Gateway
	method protoreflect.MethodDescriptor
	rule   methodRule
	// decoder decodes an admitted request, and calls one of the serve methods.
	decoder http.Handler
}

func (g *Gateway) newHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /healthz", g.ServeHealth)
	for index := range getServiceMethods().Len() {
		h := &methodHandler{Gateway: g, method: getServiceMethods().Get(index)}
		h.rule = methodRules[h.method.Name()]
		procedure := getProcedure(h.method)
		options := connect.WithHandlerOptions(wire.WithRequestDecoding(), connect.WithSchema(h.method),
			connect.WithRequestInitializer(initializeEnvelope))
		switch {
		case h.method.IsStreamingClient():
			h.decoder = connect.NewClientStreamHandler(procedure, h.serveClientStream, options)
		case h.method.IsStreamingServer():
			h.decoder = connect.NewServerStreamHandler(procedure, h.serveServerStream, options)
		default:
			h.decoder = connect.NewUnaryHandler(procedure, h.serveUnary, options)
		}
		h.decoder = wire.LimitRequestBytes(h.decoder, wire.MaxRequestBytes)
		mux.Handle(procedure, h)
	}
	return mux
}

// ServeHTTP admits a call before it reads the body.
func (h *methodHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	startTime := time.Now()
	class := h.rule.class
	if request.ContentLength > maxSmallRequestBytes {
		class = transferClass
	}
	caller, err := h.admission.admit(request, class)
	var isLarge bool
	if err == nil {
		defer caller.limits.classes[class].leave()
		if request.ContentLength < 0 && class != transferClass { // gRPC states no length.
			isLarge, err = measureBody(request)
		}
	}
	if isLarge {
		transfers := caller.limits.classes[transferClass]
		if err = transfers.enter(request.Context()); err == nil {
			defer transfers.leave()
		}
	}
	if err != nil {
		h.recordRejection(caller, request.RemoteAddr, err)
		h.observeCall(err, startTime)
		// The caller may be gone.
		_ = connect.NewErrorWriter().Write(writer, request, convertRejection(writer.Header(), err))
		return
	}
	ctx := context.WithValue(access.WithGrant(request.Context(), caller.grant), credentialKey{}, caller)
	h.decoder.ServeHTTP(writer, request.WithContext(ctx))
}

// measureBody reports whether the body of request exceeds maxSmallRequestBytes. It puts back what it has read.
func measureBody(request *http.Request) (isLarge bool, err error) {
	body := request.Body
	start, err := io.ReadAll(io.LimitReader(body, maxSmallRequestBytes+1))
	if err != nil {
		return false, errcode.Unavailable.Errorf("receive the request: %w", err)
	}
	request.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(bytes.NewReader(start), body), body}
	return len(start) > maxSmallRequestBytes, nil
}

func (h *methodHandler) recordRejection(caller *credential, address string, err error) {
	record := audit.Call{Method: string(h.method.Name()), Caller: audit.Caller{Address: address}, Err: err}
	sampler := h.admission.rejections
	if caller != nil {
		record.Caller.TokenID = caller.grant.GetTokenId()
		record.Caller.TokenName = caller.grant.GetTokenName()
		sampler = caller.limits.rejections
	}
	var isRecorded bool
	if record.OmittedCount, isRecorded = sampler.sample(); isRecorded {
		h.audit.Record(record)
	}
}

func (h *methodHandler) observeCall(err error, startTime time.Time) {
	code := "ok"
	if err != nil {
		code = string(errcode.Classify(err))
	}
	h.callSeconds.WithLabelValues(string(h.method.Name()), code).Observe(time.Since(startTime).Seconds())
}

// runCall authorizes and routes c, which has its request, header and exchange. Its error is ready for the caller.
func (h *methodHandler) runCall(ctx context.Context, c *call, peer connect.Peer) error {
	startTime := time.Now()
	c.method = h.method
	c.grant = access.GetGrant(ctx)
	err := h.checkCall(c)
	if c.isChange() && c.method.Input().Fields().ByName(requestIDField) != nil {
		c.mayBeRepetition = c.getString(requestIDField) != "" && c.header.Get(wire.GeneratedIDHeader) == ""
		c.setString(requestIDField, cmp.Or(c.getString(requestIDField), control.NewRequestID()))
		c.progressID = access.ScopeRequestID(c.grant, c.getString(requestIDField))
	}
	original := c.request
	if err == nil {
		c.request = proto.Clone(original)
		err = c.classifyFailure(h.routeWhileValid(ctx, c))
	}
	if err == nil && c.response != nil {
		redactResponse(c.grant, c.hostName, c.response.ProtoReflect())
		h.rememberMount(c)
	}
	h.audit.RecordIfAudited(audit.Call{
		Method: string(h.method.Name()), Request: original, Response: c.response, Host: c.hostName, Err: err,
		Caller: audit.Caller{TokenID: c.grant.GetTokenId(), TokenName: c.grant.GetTokenName(), Address: peer.Addr},
	})
	h.observeCall(err, startTime)
	if err == nil {
		return nil
	}
	converted := errcode.ToConnect(err)
	if c.hostName != "" {
		converted.Meta().Set(wire.HostHeader, c.hostName)
	}
	if _, isBroken := errors.AsType[*connectionError](err); isBroken && c.hasStreamed && !c.isChange() {
		// Without a code the error is no host's final reply, so a client resumes the stream.
		converted.Meta().Del(errcode.Header)
	}
	return converted
}

func (h *methodHandler) checkCall(c *call) error {
	if h.rule.route == nil {
		return errcode.PermissionDenied.Errorf("a token cannot call %s: %s",
			h.method.Name(), cmp.Or(h.rule.denial, "it has no rule"))
	}
	if err := wire.CheckFields(c.request.ProtoReflect()); err != nil {
		return err
	}
	return authorize(c.grant, c.request.ProtoReflect())
}

func (c *call) newResponse() *connect.Response[envelope] {
	response := connect.NewResponse(&envelope{c.response})
	response.Header().Set(wire.HostHeader, c.hostName)
	return response
}

func (h *methodHandler) serveUnary(
	ctx context.Context, request *connect.Request[envelope],
) (*connect.Response[envelope], error) {
	c := &call{request: request.Msg.Message, header: request.Header(), exchange: h.hosts.exchangeUnary}
	if h.rule.class == eventClass {
		// An event may have come after the end of the token.
		c.exchange = func(ctx context.Context, c *call, target *host) error {
			if err := h.hosts.exchangeUnary(ctx, c, target); err != nil {
				return err
			}
			return h.admission.confirmValid(ctx, getCredential(ctx), contactTimeout)
		}
	}
	if err := h.runCall(ctx, c, request.Peer()); err != nil {
		return nil, err
	}
	return c.newResponse(), nil
}

func (h *methodHandler) serveServerStream(
	ctx context.Context, request *connect.Request[envelope], stream *connect.ServerStream[envelope],
) error {
	exchange := func(ctx context.Context, c *call, target *host) error {
		return h.hosts.receiveStream(ctx, c, target, func(response proto.Message) error {
			if err := h.admission.confirmValid(ctx, getCredential(ctx), maxFleetAge); err != nil {
				return err
			}
			if !c.hasStreamed {
				stream.ResponseHeader().Set(wire.HostHeader, target.name)
			}
			c.hasStreamed = true
			redactResponse(c.grant, target.name, response.ProtoReflect())
			return stream.Send(&envelope{response})
		})
	}
	return h.runCall(ctx, &call{request: request.Msg.Message, header: request.Header(), exchange: exchange},
		request.Peer())
}

func (h *methodHandler) serveClientStream(
	ctx context.Context, stream *connect.ClientStream[envelope],
) (*connect.Response[envelope], error) {
	if !stream.Receive() {
		return nil, errcode.ToConnect(
			cmp.Or(classifyReceiveError(stream.Err()), errcode.InvalidArgument.Errorf("the stream has no message")))
	}
	c := &call{request: stream.Msg().Message, header: stream.RequestHeader()}
	receiveNext := func() (proto.Message, error) {
		c.hasStreamed = true
		hasNext := stream.Receive()
		// The end of the stream needs the check too, since it makes the host commit.
		err := h.admission.confirmValid(ctx, getCredential(ctx), maxFleetAge)
		if err != nil || !hasNext {
			return nil, cmp.Or(err, classifyReceiveError(stream.Err()))
		}
		next := stream.Msg().Message
		return next, wire.CheckContinuation(next.ProtoReflect())
	}
	c.exchange = func(ctx context.Context, c *call, target *host) error {
		return h.hosts.sendStream(ctx, c, target, receiveNext)
	}
	if err := h.runCall(ctx, c, stream.Peer()); err != nil {
		return nil, err
	}
	return c.newResponse(), nil
}

// classifyReceiveError tells a caller's malformed or oversized message from the loss of its connection.
func classifyReceiveError(err error) error {
	switch code := connect.CodeOf(err); {
	case err == nil:
		return nil
	case code == connect.CodeInvalidArgument, code == connect.CodeResourceExhausted:
		return errcode.InvalidArgument.Errorf("%w", errors.Unwrap(err))
	default:
		return errcode.Unavailable.Errorf("receive the stream: %w", err)
	}
}
