// Package errcode classifies errors with the codes that the CLI and the API report.
package errcode

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"syscall"
)

// Code is the class of an error. A Code is itself an error, so errors.Is(err, NotFound) tests the class.
type Code string

// The codes are part of the public interface: add to them, never rename them.
const (
	Internal           Code = "internal"
	NotFound           Code = "not_found"
	AlreadyExists      Code = "already_exists"
	PermissionDenied   Code = "permission_denied"
	Corrupt            Code = "corrupt"
	FailedPrecondition Code = "failed_precondition"
	LimitExceeded      Code = "limit_exceeded"
	NoSpace            Code = "no_space"
	Unsupported        Code = "unsupported"
	InvalidArgument    Code = "invalid_argument"
	// Unavailable means that the call was rejected and changed nothing.
	Unavailable Code = "unavailable"
	Fenced      Code = "fenced"
	LeaseHeld   Code = "lease_held"
	// OutcomeUnknown means that the call may have been committed.
	OutcomeUnknown Code = "outcome_unknown"
	UnsavedChanges Code = "unsaved_changes"
	Busy           Code = "busy"
	// StaleSession rejects a host's call that was sent before its latest reconciliation. Clients never see it.
	StaleSession Code = "stale_session"
	// SourceGone rejects a publication whose source checkpoint is no longer retained. Clients never see it.
	SourceGone Code = "source_gone"
	// NotStored rejects a call that would build on a checkpoint with staged packs. Clients never see it.
	NotStored Code = "not_stored"
	// StaleReceipt rejects a publication whose staged pack has too few current receipts. Clients never see it.
	StaleReceipt Code = "stale_receipt"
)

// ErrWriteInDoubt marks a failed write to the object store that may still take effect. Its key must never be written
// again or referenced; the same data may be written under a new key. It is not a class: such an error has a Code too.
var ErrWriteInDoubt = errors.New("the store may still apply this write")

func (c Code) Error() string { return string(c) }

// ExitStatus returns the process exit status that reports c.
func (c Code) ExitStatus() int {
	switch c {
	case InvalidArgument:
		return 2
	case Unavailable:
		return 3
	case Fenced, LeaseHeld:
		return 4
	case OutcomeUnknown:
		return 5
	case UnsavedChanges, Busy:
		return 6
	default:
		return 1
	}
}

type classifiedError struct {
	code  Code
	cause error
}

func (e *classifiedError) Error() string   { return e.cause.Error() }
func (e *classifiedError) Unwrap() []error { return []error{e.code, e.cause} }

// Errorf formats an error of class c. The code does not appear in the message.
func (c Code) Errorf(format string, arguments ...any) error {
	return &classifiedError{code: c, cause: fmt.Errorf(format, arguments...)}
}

// Classify returns the outermost code in err's chain, or else the code that matches its operating system error.
func Classify(err error) Code {
	var code Code
	switch {
	case errors.As(err, &code):
		return code
	case errors.Is(err, fs.ErrNotExist):
		return NotFound
	case errors.Is(err, fs.ErrExist):
		return AlreadyExists
	case errors.Is(err, fs.ErrPermission):
		return PermissionDenied
	case errors.Is(err, syscall.ENOSPC), errors.Is(err, syscall.EDQUOT):
		return NoSpace
	case errors.Is(err, syscall.EBUSY):
		return Busy
	case errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		return Unavailable
	default:
		return Internal
	}
}
