package client

import (
	"errors"
	"fmt"
	"io/fs"
	"net"
	"syscall"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// Code is the class of an error. It is an error itself, so errors.Is(err, client.Fenced) tests the class.
type Code = errcode.Code

// Codes of errors that a retry does not cure. The message names the cause and the remediation.
const (
	Internal           = errcode.Internal
	NotFound           = errcode.NotFound
	AlreadyExists      = errcode.AlreadyExists
	PermissionDenied   = errcode.PermissionDenied
	Corrupt            = errcode.Corrupt
	FailedPrecondition = errcode.FailedPrecondition
	LimitExceeded      = errcode.LimitExceeded
	NoSpace            = errcode.NoSpace
	Unsupported        = errcode.Unsupported
	InvalidArgument    = errcode.InvalidArgument
)

// Codes that a program usually handles.
const (
	// Unavailable means that the call changed nothing, and may be retried. If Restore, Advance or Unmount has first
	// saved unsaved changes, that checkpoint stays.
	Unavailable = errcode.Unavailable
	// OutcomeUnknown means that the call may have been committed. Repeat it with Error.RequestID to find out.
	OutcomeUnknown = errcode.OutcomeUnknown
	// Fenced means that another writer took the workspace. Rescue or Discard the mount.
	Fenced = errcode.Fenced
	// LeaseHeld means that the workspace is mounted elsewhere.
	LeaseHeld = errcode.LeaseHeld
	// UnsavedChanges means that the mount needs a checkpoint or a discard first.
	UnsavedChanges = errcode.UnsavedChanges
	// Busy means that a process or container still uses the mount.
	Busy = errcode.Busy
)

// Error is a failed call.
type Error struct {
	Code    Code
	Message string
	// RequestID is set if Code is OutcomeUnknown and the request has such a field.
	RequestID string

	cause error
}

func (e *Error) Error() string { return e.Message }

// Unwrap returns the code, and the transport's or the context's error if there was one.
func (e *Error) Unwrap() []error {
	if e.cause == nil {
		return []error{e.Code}
	}
	return []error{e.Code, e.cause}
}

// decodeDaemonError returns the error that the daemon sent, or nil if err came from the transport.
func decodeDaemonError(err error) *Error {
	if daemonErr := errcode.FromConnect(err); daemonErr != nil {
		return &Error{Code: errcode.Classify(daemonErr), Message: daemonErr.Error()}
	}
	// These come from the daemon's HTTP layer, before any handler ran.
	switch connect.CodeOf(err) {
	case connect.CodeUnimplemented:
		return &Error{
			Code:    Unsupported,
			Message: fmt.Sprintf("the daemon does not offer this call on this socket: %v", err),
		}
	case connect.CodeInvalidArgument:
		return &Error{
			Code:    Unsupported,
			Message: fmt.Sprintf("the daemon is older than this client, and rejects the request: upgrade it: %v", err),
		}
	case connect.CodePermissionDenied, connect.CodeUnauthenticated:
		return &Error{Code: PermissionDenied, Message: err.Error()}
	case connect.CodeResourceExhausted:
		return &Error{Code: LimitExceeded, Message: err.Error()}
	default:
		return nil
	}
}

// newTransportError classifies the failure of a call that is known to have changed nothing.
func (c *Client) newTransportError(err error) *Error {
	if c.UsesGateway() {
		return c.newGatewayError(err)
	}
	failure := &Error{
		Code:    Unavailable,
		cause:   err,
		Message: fmt.Sprintf("no response from the host daemon at %s: %v", c.config.Socket, err),
	}
	dialError, isNetworkError := errors.AsType[*net.OpError](err)
	if !isNetworkError || dialError.Op != "dial" {
		return failure
	}
	remediation := "start one with `tine host` or `tine dev up`, or name its socket with --socket or TINE_SOCKET"
	switch {
	case errors.Is(err, fs.ErrPermission):
		failure.Code = PermissionDenied
		remediation = "run as root or as a member of the socket's group"
	case errors.Is(err, syscall.EINVAL):
		failure.Code = InvalidArgument
		remediation = "a socket's path is limited to 107 bytes"
	}
	failure.Message = fmt.Sprintf(
		"cannot reach a host daemon at %s: %v; %s", c.config.Socket, dialError.Err, remediation,
	)
	return failure
}
