package gateway

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// leafMessages have no field that could name a workspace, or have one rule for the whole message.
var leafMessages = []protoreflect.Name{"Duration", "Timestamp", "Owner"}

// visitMessages calls visit for message and each message type below it.
func visitMessages(message protoreflect.MessageDescriptor, visit func(protoreflect.MessageDescriptor)) {
	if slices.Contains(leafMessages, message.Name()) || message.IsMapEntry() {
		return
	}
	visit(message)
	for index := range message.Fields().Len() {
		if nested := message.Fields().Get(index).Message(); nested != nil {
			visitMessages(nested, visit)
		}
	}
}

func TestEveryMethodAndFieldHasARule(t *testing.T) {
	unusedMessages := maps.Clone(fieldRules)
	for index := range getServiceMethods().Len() {
		method := getServiceMethods().Get(index)
		rule := methodRules[method.Name()]
		require.True(t, (rule.route == nil) != (rule.denial == ""),
			"give %s either a route or a denial in methodRules", method.Name())
		if rule.route == nil {
			continue
		}
		visitMessages(method.Input(), func(message protoreflect.MessageDescriptor) {
			var names []protoreflect.Name
			for index := range message.Fields().Len() {
				names = append(names, message.Fields().Get(index).Name())
			}
			require.ElementsMatch(t, names, slices.Collect(maps.Keys(fieldRules[message.Name()])),
				"give each field of %s a rule in fieldRules", message.Name())
			delete(unusedMessages, message.Name())
		})
	}
	require.Len(t, methodRules, getServiceMethods().Len())
	require.Empty(t, unusedMessages)
}

func TestFieldWithoutARuleIsDenied(t *testing.T) {
	request := (&tinev1.UpgradeRequest{BinaryPath: "/bin/true"}).ProtoReflect()
	require.ErrorIs(t, authorize(&controlv1.Grant{WritePatterns: []string{"*"}}, request), errcode.PermissionDenied)
}

// A field whose name suggests a workspace or a path must not have the rule allow, at any depth.
func TestFieldsThatNameAWorkspaceOrAPathAreChecked(t *testing.T) {
	sensitiveValues := map[protoreflect.Name]string{
		"ref": "other", "old_ref": "other@1", "new_ref": "other", "base": "other", "advance_to": "other@git:abcd",
		"name": "other", "workspace": "other", "mount": "other", "path": "/tmp", "control_socket": "/tmp/socket",
	}
	grant := &controlv1.Grant{WritePatterns: []string{"own*"}}
	checkedCount := 0
	for messageName := range fieldRules {
		descriptor := tinev1.File_tine_v1_host_proto.Messages().ByName(messageName)
		messageType, err := protoregistry.GlobalTypes.FindMessageByName(descriptor.FullName())
		require.NoError(t, err)
		for name, value := range sensitiveValues {
			if field := descriptor.Fields().ByName(name); field != nil && field.Cardinality() != protoreflect.Repeated {
				message := messageType.New()
				message.Set(field, protoreflect.ValueOfString(value))
				require.ErrorIs(t, authorize(grant, message), errcode.PermissionDenied, field.FullName())
				checkedCount++
			}
		}
	}
	require.Greater(t, checkedCount, len(sensitiveValues))
}

func TestGeneratedNameMatchesAWritePattern(t *testing.T) {
	for pattern, expected := range map[string]string{"*": "^main-", "ci-*": "^ci-", "*-dev*": "-dev$"} {
		name, err := generateName(&controlv1.Grant{WritePatterns: []string{"fixed", pattern}}, "main", "id")
		require.NoError(t, err)
		require.Regexp(t, expected, name)
	}
	_, err := generateName(&controlv1.Grant{WritePatterns: []string{"fixed"}}, "main", "id")
	require.ErrorIs(t, err, errcode.PermissionDenied)
}
