package api

import (
	"cmp"
	"strings"
	"unicode"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/errcode"
)

const (
	// maxRequestIDLength leaves room for the suffixes that the daemon adds.
	maxRequestIDLength = 80
	// maxStringLength is PATH_MAX, and also the limit of a message. Most fields have a lower one where they are parsed.
	maxStringLength = 4096
	// maxPageTokenLength has room for an encoded path, which in a snapshot may be longer than PATH_MAX.
	maxPageTokenLength = 512 << 10
	maxElementCount    = 1024
	// maxAttributesLength bounds GitSettings.attributes, and fits into a request also in base64.
	maxAttributesLength = 512 << 10
)

// checkFields bounds every field of a request, so that a field that is added later is bounded too.
func checkFields(message protoreflect.Message) (err error) {
	if number, _, length := protowire.ConsumeTag(message.GetUnknown()); length > 0 {
		return errcode.Unsupported.Errorf(
			"this daemon does not know field %d of %s: upgrade it, or leave the field out",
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
			return checkLength("the text of git's global attribute files", len(typed), maxAttributesLength)
		}
		return checkLength(field.Name(), len(typed), maxStringLength)
	case protoreflect.Message:
		duration, isDuration := typed.Interface().(*durationpb.Duration)
		if isDuration && (!duration.IsValid() || duration.AsDuration() < 0 || duration.AsDuration() > catalog.MaxTTL) {
			return errcode.InvalidArgument.Errorf(
				"%s is %s: use a duration from 0 to 100 years", field.Name(), duration.AsDuration())
		}
		return checkFields(typed)
	default:
		return nil
	}
}

func checkString(name protoreflect.Name, value string) error {
	switch {
	case name == requestIDField:
		if err := checkLength("the request id", len(value), maxRequestIDLength); err != nil {
			return err
		}
		if strings.ContainsFunc(value, unicode.IsControl) {
			return errcode.InvalidArgument.Errorf("request id %q has a control character", value)
		}
		return nil
	case name == "page_token":
		return checkLength(name, len(value), maxPageTokenLength)
	case name != messageField && strings.Contains(value, "\x00"):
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
