package gateway

import (
	"context"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
)

// The fields that have one meaning in every message.
const (
	requestIDField protoreflect.Name = "request_id"
	mountField     protoreflect.Name = "mount"
	hostField      protoreflect.Name = "host"
)

// getServiceMethods is not a variable, because the first call decodes the schema, which most commands never need.
func getServiceMethods() protoreflect.MethodDescriptors {
	return tinev1.File_tine_v1_host_proto.Services().Get(0).Methods()
}

func getProcedure(method protoreflect.MethodDescriptor) string {
	return "/" + string(method.Parent().FullName()) + "/" + string(method.Name())
}

// envelope holds a message of any method, so that one type of handler and of client serves all.
type envelope struct{ proto.Message }

// initializeEnvelope gives an envelope that Connect is about to fill the generated type of its method.
func initializeEnvelope(spec connect.Spec, message any) error {
	method := spec.Schema.(protoreflect.MethodDescriptor)
	descriptor := method.Input()
	if spec.IsClient {
		descriptor = method.Output()
	}
	messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
	if err == nil {
		message.(*envelope).Message = messageType.New().Interface()
	}
	return err
}

// call is the state of one call, or of one step of a move. It belongs to one goroutine.
type call struct {
	method protoreflect.MethodDescriptor
	grant  *controlv1.Grant
	header http.Header
	// progressID is the scoped request id for which the caller polls, or "".
	progressID string
	// request is what hosts get. Routing rewrites it.
	request proto.Message
	// exchange makes one try on a host. It sets response, or copies a stream.
	exchange func(ctx context.Context, c *call, target *host) error

	// hostName is that of the last try.
	hostName string
	response proto.Message
	// hasStreamed is true once a stream has passed on data that another try could not repeat.
	hasStreamed bool
	// mayBeRepetition is true for a change whose request id an earlier call may have used.
	mayBeRepetition bool
	// isInDoubt is true once a try of a change may have reached its host, and got no response.
	isInDoubt bool
}

// newStep returns a unary call that c makes for its own purpose.
func (g *Gateway) newStep(c *call, method protoreflect.Name, request proto.Message) *call {
	return &call{
		method: getServiceMethods().ByName(method), grant: c.grant, header: c.header, progressID: c.progressID,
		request: request, exchange: g.hosts.exchangeUnary,
	}
}

func (c *call) isChange() bool { return audit.IsChange(c.request) }

// getString returns "" if the request has no such field.
func (c *call) getString(name protoreflect.Name) string {
	field := c.method.Input().Fields().ByName(name)
	if field == nil {
		return ""
	}
	return c.request.ProtoReflect().Get(field).String()
}

func (c *call) setString(name protoreflect.Name, value string) {
	c.request.ProtoReflect().Set(c.method.Input().Fields().ByName(name), protoreflect.ValueOfString(value))
}
