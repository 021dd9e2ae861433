package gateway

import (
	"fmt"
	"path/filepath"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/lazyregexp"
	"github.com/nuvola-labs/tine/internal/protocol/access"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
)

// reservedLabelPrefix starts the labels to which the catalog gives a meaning, such as naming.DerivedFromLabel.
const reservedLabelPrefix = "tine/"

var mountIDPattern = lazyregexp.New(`^[A-Z0-9]{26}$`)

// fieldValue is a field of a request that is set.
type fieldValue struct {
	protoreflect.Value
	descriptor protoreflect.FieldDescriptor
	parent     protoreflect.Message
	grant      *controlv1.Grant
	// rules is fieldRules, to which a rule cannot refer without an initialization cycle.
	rules map[protoreflect.Name]messageRules
}

// fieldRule returns nil if the grant allows the field's value. Its result depends on nothing but those two, so a
// denial says nothing about what exists.
type fieldRule func(fieldValue) error

// authorize fails unless each field of request that is set has a rule that allows it.
func authorize(grant *controlv1.Grant, request protoreflect.Message) error {
	return checkNested(fieldValue{Value: protoreflect.ValueOfMessage(request), grant: grant, rules: fieldRules})
}

func checkNested(nested fieldValue) error {
	message := nested.Message()
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		descriptor := fields.Get(index)
		if !message.Has(descriptor) {
			continue
		}
		rule := nested.rules[message.Descriptor().Name()][descriptor.Name()]
		if rule == nil {
			rule = deny("it has no rule")
		}
		field := fieldValue{message.Get(descriptor), descriptor, message, nested.grant, nested.rules}
		if err := rule(field); err != nil {
			return err
		}
	}
	return nil
}

// allow is for a field that names no workspace and nothing of a host.
func allow(fieldValue) error { return nil }

func deny(reason string) fieldRule {
	return func(field fieldValue) error {
		return errcode.PermissionDenied.Errorf("a call through a gateway cannot have %s: %s",
			field.descriptor.Name(), reason)
	}
}

var denyHostPath = deny(pathDenial + "; leave it out, and use the host and the path in the reply")

func checkName(field fieldValue, mode access.Mode, name string) error {
	if err := limits.CheckName(name); err != nil {
		return fmt.Errorf("%s: %w", field.descriptor.Name(), err)
	}
	return access.Check(field.grant, mode, name)
}

func readName(field fieldValue) error  { return checkName(field, access.Read, field.String()) }
func writeName(field fieldValue) error { return checkName(field, access.Write, field.String()) }

// readPatterns allows every pattern with a wildcard, since the servers return only what the token may read.
func readPatterns(field fieldValue) error {
	for index := range field.List().Len() {
		if pattern := field.List().Get(index).String(); access.GetLiteralPrefix(pattern) == pattern {
			if err := checkName(field, access.Read, pattern); err != nil {
				return err
			}
		}
	}
	return nil
}

// readRef allows every digest, which the catalog looks for only in the workspaces that the token may read.
func readRef(field fieldValue) error {
	ref, err := naming.ParseRef(field.String())
	if err != nil || ref.Digest != nil {
		return err
	}
	return access.Check(field.grant, access.Read, ref.Name)
}

// readRefOrOwnCheckpoint also allows "@SEQUENCE", which a host completes with the workspace of the request id's mount.
func readRefOrOwnCheckpoint(field fieldValue) error {
	if strings.HasPrefix(field.String(), "@") {
		return nil
	}
	return readRef(field)
}

func checkMountedRef(field fieldValue) error {
	if field.parent.Interface().(*tinev1.MountWorkspaceRequest).GetReadOnly() {
		return readRef(field)
	}
	return writeName(field)
}

// parseMountID returns nil unless selector is a result of naming.FormatRoutedMountID.
func parseMountID(selector string) *controlv1.Route {
	hostName, mountID, _ := strings.Cut(selector, ":")
	if !mountIDPattern.MatchString(mountID) {
		return nil
	}
	return &controlv1.Route{HostName: hostName, MountId: mountID}
}

// checkMount allows every mount id. The host checks the workspace of the mount that it selects.
func checkMount(field fieldValue, mode access.Mode) error {
	switch {
	case filepath.IsAbs(field.String()):
		return errcode.PermissionDenied.Errorf(
			"a call through a gateway cannot select a mount by a path of a host: give its workspace or its mount_id")
	case parseMountID(field.String()) != nil:
		return nil
	default:
		return checkName(field, mode, field.String())
	}
}

func readMount(field fieldValue) error  { return checkMount(field, access.Read) }
func writeMount(field fieldValue) error { return checkMount(field, access.Write) }

// checkLabels takes a map of labels, or a list of their keys.
func checkLabels(field fieldValue) error {
	var keys []string
	if field.descriptor.IsMap() {
		for key := range field.Map().Range {
			keys = append(keys, key.String())
		}
	} else {
		for index := range field.List().Len() {
			keys = append(keys, field.List().Get(index).String())
		}
	}
	for _, key := range keys {
		if strings.HasPrefix(key, reservedLabelPrefix) {
			return errcode.PermissionDenied.Errorf("label %.100q: a token cannot change a label that starts with %q",
				key, reservedLabelPrefix)
		}
	}
	return nil
}

func checkOwner(field fieldValue) error {
	owner := field.Message().Interface().(*tinev1.Owner)
	if owner.GetUid() != field.grant.GetUid() || owner.GetGid() != field.grant.GetGid() {
		return errcode.PermissionDenied.Errorf("the token's mounts belong to %d:%d, not to %d:%d",
			field.grant.GetUid(), field.grant.GetGid(), owner.GetUid(), owner.GetGid())
	}
	return nil
}

// redactResponse removes what a host's response says of workspaces that grant does not allow, and names the host.
func redactResponse(grant *controlv1.Grant, hostName string, response protoreflect.Message) {
	switch typed := response.Interface().(type) {
	case *tinev1.Checkpoint:
		// A fork's first checkpoint has the path of its origin, which usually ends in that workspace's name.
		origin, _, isFork := strings.Cut(typed.GetForkedFrom(), "@")
		if isFork && !access.IsAllowed(grant, access.Read, origin) {
			typed.ForkedFrom = nil
			typed.MountPath = nil
		}
		return
	case *tinev1.Mount:
		if typed.MountId != nil {
			typed.MountId = new(naming.FormatRoutedMountID(hostName, typed.GetMountId()))
			typed.Host = &hostName
		}
	case *tinev1.WriteFileResponse:
		typed.MountId = naming.FormatRoutedMountID(hostName, typed.GetMountId())
		typed.Host = &hostName
	case *tinev1.GetStatusResponse:
		typed.MountOptions = nil
	default:
		if field := response.Descriptor().Fields().ByName(hostField); field != nil {
			response.Set(field, protoreflect.ValueOfString(hostName))
		}
	}
	for field, value := range response.Range {
		switch {
		case field.Message() == nil, field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				redactResponse(grant, hostName, value.List().Get(index).Message())
			}
		default:
			redactResponse(grant, hostName, value.Message())
		}
	}
}
