package api

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/requestlog"
	"github.com/nuvola-labs/tine/internal/linux/caller"
)

func requireBinding(t *testing.T, request proto.Message) requestlog.Binding {
	binding, err := newBinding(request, caller.Identity{})
	require.NoError(t, err)
	return binding
}

// setField gives field a value other than its default.
func setField(message protoreflect.Message, field protoreflect.FieldDescriptor) {
	switch {
	case field.IsMap():
		entries := message.Mutable(field).Map()
		entries.Set(field.MapKey().Default().MapKey(), entries.NewValue())
	case field.IsList():
		list := message.Mutable(field).List()
		list.Append(list.NewElement())
	case field.Message() != nil:
		message.Mutable(field)
	default:
		message.Set(field, protoreflect.ValueOf(map[protoreflect.Kind]any{
			protoreflect.BoolKind: true, protoreflect.StringKind: "value", protoreflect.BytesKind: []byte("value"),
			protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1), protoreflect.Int64Kind: int64(1),
		}[field.Kind()]))
	}
}

func TestEveryRequestFieldIsBoundToTheRequestID(t *testing.T) {
	t.Parallel()
	var unbound []string
	methods := (&tinev1.ForkRequest{}).ProtoReflect().Descriptor().ParentFile().Services().Get(0).Methods()
	for methodIndex := range methods.Len() {
		descriptor := methods.Get(methodIndex).Input()
		fields := descriptor.Fields()
		if fields.ByName(requestIDField) == nil {
			continue
		}
		for fieldIndex := range fields.Len() {
			field := fields.Get(fieldIndex)
			request := dynamicpb.NewMessage(descriptor)
			emptyBinding := requireBinding(t, request)
			setField(request, field)
			if requireBinding(t, request) == emptyBinding && field.Name() != requestIDField {
				unbound = append(unbound, string(field.FullName()))
			}
		}
	}
	require.ElementsMatch(t, []string{
		"tine.v1.UnmountRequest.discard_excluded", "tine.v1.ForkRequest.owner_pid", "tine.v1.ForkRequest.git_settings",
		"tine.v1.AdvanceRequest.git_settings", "tine.v1.UploadRequest.data",
	}, unbound)
}

// Request logs and catalogs store fingerprints. These are from release 0.3.0.
func TestStoredFingerprintsStillMatch(t *testing.T) {
	t.Parallel()
	settings := &tinev1.GitSettings{}
	for _, test := range []struct {
		request  proto.Message
		expected uint64
	}{
		{&tinev1.RestoreRequest{RequestId: "id", Mount: "job", Ref: "job@1", Message: "text"}, 0xada8930d9fb5d87e},
		{&tinev1.UnmountRequest{Mount: "job", Checkpoint: true, DiscardExcluded: true}, 0xa85437b8ef174f04},
		{&tinev1.AdvanceRequest{Mount: "job", Ref: "main", Force: true, GitSettings: settings}, 0xad148fa194402c29},
		{&tinev1.ForkRequest{Ref: "main", Name: "job", OwnerPid: 1, GitSettings: settings}, 0xfee3d99031fa824e},
	} {
		assert.Equal(t, test.expected, requireBinding(t, test.request).Fingerprint, "%T", test.request)
	}
}
