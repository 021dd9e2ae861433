package wire

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// visitOversized calls visit once for each way to make a field of message, or of one below it, too large.
func visitOversized(message protoreflect.Message, visit func(field protoreflect.FieldDescriptor)) {
	long := protoreflect.ValueOfString(strings.Repeat("a", maxPageTokenLength+1))
	short := protoreflect.ValueOfString("a")
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		var changes []func()
		switch {
		case field.IsMap():
			changes = append(changes,
				func() { message.Mutable(field).Map().Set(long.MapKey(), short) },
				func() { message.Mutable(field).Map().Set(short.MapKey(), long) })
		case field.IsList() && field.Kind() == protoreflect.BytesKind:
			changes = append(changes, func() {
				message.Mutable(field).List().Append(protoreflect.ValueOfBytes([]byte(long.String())))
			})
		case field.IsList() && field.Message() != nil:
			list := message.Mutable(field).List()
			visitOversized(list.AppendMutable().Message(), visit)
			changes = append(changes, func() {
				for range maxElementCount {
					list.AppendMutable()
				}
			})
		case field.IsList():
			changes = append(changes, func() { message.Mutable(field).List().Append(long) }, func() {
				for range maxElementCount + 1 {
					message.Mutable(field).List().Append(short)
				}
			})
		case field.Kind() == protoreflect.StringKind:
			changes = append(changes, func() { message.Set(field, long) })
		case field.Message() != nil && field.Message().Name() == "Duration":
			changes = append(changes,
				func() { message.Set(field, protoreflect.ValueOf(durationpb.New(-1).ProtoReflect())) })
		case field.Message() != nil:
			visitOversized(message.Mutable(field).Message(), visit)
		}
		for _, change := range changes {
			change()
			visit(field)
			message.Clear(field)
		}
	}
}

func TestEveryFieldOfEveryRequestIsBounded(t *testing.T) {
	methods := tinev1.File_tine_v1_host_proto.Services().Get(0).Methods()
	caseCount := 0
	for index := range methods.Len() {
		messageType, err := protoregistry.GlobalTypes.FindMessageByName(methods.Get(index).Input().FullName())
		require.NoError(t, err)
		request := messageType.New()
		visitOversized(request, func(field protoreflect.FieldDescriptor) {
			caseCount++
			err := CheckFields(request)
			require.ErrorIs(t, err, errcode.InvalidArgument, field.FullName())
			require.Less(t, len(err.Error()), 200)
		})
		require.NoError(t, CheckFields(request))
	}
	require.Greater(t, caseCount, 2*methods.Len())
}
