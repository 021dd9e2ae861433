// Package wire decodes and bounds the requests of the public API, for host daemons and gateways alike.
package wire

import (
	"cmp"
	"strings"
	"time"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

const (
	// MaxRequestBytes bounds one request message.
	MaxRequestBytes = 1 << 20
	// IdleTimeoutHeader says how long a call may wait for any one thing, in milliseconds.
	IdleTimeoutHeader = "Tine-Idle-Timeout-Ms"
	// GeneratedIDHeader is present if the client has made the request id for this call.
	GeneratedIDHeader = "Tine-Generated-Id"
	// HostHeader names the host for which a gateway's request is meant, and in its response the host that ran it.
	HostHeader = "Tine-Host"
	// streamWindowBytes and connectionWindowBytes are the HTTP/2 windows of a connection that callers share. With Go's
	// default of 1 MiB for both, one request whose body is not being read would stop all others.
	streamWindowBytes     = 512 << 10
	connectionWindowBytes = 1 << 30
	// PingDelay is how long a connection over the network may be silent before HTTP/2 tests it.
	PingDelay = 3 * time.Second

	// maxRequestIDLength leaves room for the suffixes that the daemon adds.
	maxRequestIDLength = 80
	// maxStringLength is PATH_MAX, and also the limit of a message. Most fields have a lower one where they are parsed.
	maxStringLength = 4096
	// maxPageTokenLength has room for an encoded path, which in a snapshot may be longer than PATH_MAX.
	maxPageTokenLength = 512 << 10
	maxElementCount    = 1024
	// MaxDataBytes bounds GitSettings.attributes and a field "data", and fits into a request also in base64.
	MaxDataBytes = 512 << 10
)

// CheckFields bounds every field of a request, so that a field that is added later is bounded too.
func CheckFields(message protoreflect.Message) (err error) {
	if number, _, length := protowire.ConsumeTag(message.GetUnknown()); length > 0 {
		return errcode.Unsupported.Errorf(
			"this release does not know field %d of %s: upgrade it, or leave the field out",
			number, message.Descriptor().Name())
	}
	message.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		err = checkField(field, value)
		return err == nil
	})
	return err
}

func checkField(field protoreflect.FieldDescriptor, value protoreflect.Value) (err error) {
	switch {
	case field.IsList():
		err = checkElementCount(field, value.List().Len())
		for index := 0; index < value.List().Len() && err == nil; index++ {
			err = checkValue(field, value.List().Get(index))
		}
	case field.IsMap():
		err = checkElementCount(field, value.Map().Len())
		value.Map().Range(func(key protoreflect.MapKey, element protoreflect.Value) bool {
			err = cmp.Or(err, checkValue(field, key.Value()), checkValue(field, element))
			return err == nil
		})
	default:
		err = checkValue(field, value)
	}
	return err
}

func checkElementCount(field protoreflect.FieldDescriptor, count int) error {
	if count > maxElementCount {
		return errcode.InvalidArgument.Errorf("%s has %d elements; the limit is %d",
			field.Name(), count, maxElementCount)
	}
	return nil
}

func checkValue(field protoreflect.FieldDescriptor, value protoreflect.Value) error {
	switch typed := value.Interface().(type) {
	case string:
		return checkString(field.Name(), typed)
	case []byte:
		if field.Name() == "attributes" {
			return checkLength("the text of git's global attribute files", len(typed), MaxDataBytes)
		}
		if field.Name() == "data" {
			return checkLength(field.Name(), len(typed), MaxDataBytes)
		}
		return checkLength(field.Name(), len(typed), maxStringLength)
	case protoreflect.Message:
		duration, isDuration := typed.Interface().(*durationpb.Duration)
		if isDuration && (!duration.IsValid() || duration.AsDuration() < 0 || duration.AsDuration() > limits.MaxTTL) {
			return errcode.InvalidArgument.Errorf(
				"%s is %s: use a duration from 0 to 100 years", field.Name(), duration.AsDuration())
		}
		return CheckFields(typed)
	default:
		return nil
	}
}

func checkString(name protoreflect.Name, value string) error {
	switch {
	case name == "request_id":
		if err := checkLength("the request id", len(value), maxRequestIDLength); err != nil {
			return err
		}
		if strings.ContainsFunc(value, unicode.IsControl) {
			return errcode.InvalidArgument.Errorf("request id %q has a control character", value)
		}
		return nil
	case name == "page_token":
		return checkLength(name, len(value), maxPageTokenLength)
	case name != "message" && strings.Contains(value, "\x00"):
		return errcode.InvalidArgument.Errorf("%s %.100q contains a NUL byte", name, value)
	default:
		return checkLength(name, len(value), maxStringLength)
	}
}

func checkLength(name protoreflect.Name, length, limit int) error {
	if length > limit {
		return errcode.InvalidArgument.Errorf("%s has %d bytes; the limit is %d", name, length, limit)
	}
	return nil
}

// CheckContinuation is CheckFields for a stream's request after the first, which may have only the field "data".
func CheckContinuation(message protoreflect.Message) error {
	for field := range message.Range {
		if field.Name() != "data" {
			return errcode.InvalidArgument.Errorf("only the first message of a stream may have %s", field.Name())
		}
	}
	return CheckFields(message)
}
