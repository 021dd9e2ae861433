package api

import (
	"cmp"
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/control"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

func (i *interceptor) WrapStreamingHandler(next connect.StreamingHandlerFunc) connect.StreamingHandlerFunc {
	return func(ctx context.Context, stream connect.StreamingHandlerConn) error {
		c := newCall(caller.Identity{}, stream.RequestHeader())
		c.Grant = access.GetGrant(ctx)
		c.Mode = access.Read
		authorized := &authorizedStream{StreamingHandlerConn: stream}
		authorized.authorize = func(message any) (err error) {
			if upload, isUpload := message.(*tinev1.UploadRequest); isUpload {
				upload.RequestId = cmp.Or(upload.GetRequestId(), control.NewRequestID())
			}
			c.Identity, err = i.admit(ctx, message)
			return err
		}
		err := next(context.WithValue(ctx, callKey{}, c), authorized)
		i.recordAudit(ctx, stream.Spec(), authorized.request, authorized.response, err)
		return i.convertError(stream.Spec(), err)
	}
}

// authorizedStream authorizes the first request of a stream, which a handler receives before it does anything else.
type authorizedStream struct {
	connect.StreamingHandlerConn
	authorize func(message any) error
	// request is the first that was received, and response the last that was sent.
	request, response any
}

func (s *authorizedStream) Receive(message any) error {
	if err := s.StreamingHandlerConn.Receive(message); connect.CodeOf(err) == connect.CodeInvalidArgument {
		return errcode.InvalidArgument.Errorf("%w", errors.Unwrap(err))
	} else if err != nil {
		return err
	}
	if s.request != nil {
		return wire.CheckContinuation(message.(proto.Message).ProtoReflect())
	}
	s.request = message
	return s.authorize(message)
}

func (s *authorizedStream) Send(message any) error {
	s.response = message
	return s.StreamingHandlerConn.Send(message)
}
