package errcode

import (
	"errors"
	"strconv"
	"strings"
	"time"

	"connectrpc.com/connect"
)

// Header is the response header or trailer that carries the Code of a failed call.
const Header = "Tine-Error-Code"

var connectCodes = map[Code]connect.Code{
	Internal:         connect.CodeInternal,
	NotFound:         connect.CodeNotFound,
	AlreadyExists:    connect.CodeAlreadyExists,
	PermissionDenied: connect.CodePermissionDenied,
	Corrupt:          connect.CodeDataLoss,
	LimitExceeded:    connect.CodeOutOfRange,
	NoSpace:          connect.CodeResourceExhausted,
	Unsupported:      connect.CodeUnimplemented,
	InvalidArgument:  connect.CodeInvalidArgument,
	Unavailable:      connect.CodeUnavailable,
	Fenced:           connect.CodeAborted,
	LeaseHeld:        connect.CodeAborted,
	OutcomeUnknown:   connect.CodeUnknown,
}

// ToConnect converts a handler's error to the form that FromConnect decodes.
func ToConnect(err error) *connect.Error {
	code := Classify(err)
	connectCode, isMapped := connectCodes[code]
	if !isMapped {
		connectCode = connect.CodeFailedPrecondition
	}
	// A message may quote a file name, and protobuf strings must be UTF-8.
	converted := connect.NewError(connectCode, errors.New(strings.ToValidUTF8(err.Error(), "\uFFFD")))
	converted.Meta().Set(Header, string(code))
	if progress, hasProgress := errors.AsType[*ProgressError](err); hasProgress {
		converted.Meta().Set(progressAgeHeader, strconv.FormatInt(time.Since(progress.AdvancedAt).Milliseconds(), 10))
	}
	return converted
}

// FromConnect returns the classified error that a handler sent, or nil if err is not a handler's response.
// In that case the transport failed, and only the caller knows whether its request may have taken effect.
func FromConnect(err error) error {
	var connectError *connect.Error
	if !errors.As(err, &connectError) {
		return nil
	}
	code := Code(connectError.Meta().Get(Header))
	if code == "" {
		return nil
	}
	classified := code.Errorf("%s", connectError.Message())
	if age, err := strconv.ParseUint(connectError.Meta().Get(progressAgeHeader), 10, 32); err == nil {
		return &ProgressError{Err: classified, AdvancedAt: time.Now().Add(-time.Duration(age) * time.Millisecond)}
	}
	return classified
}
