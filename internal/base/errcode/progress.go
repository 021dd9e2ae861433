package errcode

import (
	"context"
	"errors"
	"time"
)

// progressAgeHeader has the milliseconds since ProgressError.AdvancedAt.
const progressAgeHeader = "Tine-Progress-Age-Ms"

// ProgressError is an Unavailable or OutcomeUnknown of a call whose wait had advanced before it ended. A caller whose
// timeout counts from the last progress repeats the call.
type ProgressError struct {
	Err        error
	AdvancedAt time.Time
}

func (e *ProgressError) Error() string { return e.Err.Error() }

func (e *ProgressError) Unwrap() error { return e.Err }

// FindExtendedDeadline returns the time at which idleTimeout ends after the progress that err reports. isFound is false
// if err reports none, or if less than a tenth of idleTimeout remains, which may not suffice for a definite result.
func FindExtendedDeadline(err error, idleTimeout time.Duration) (deadline time.Time, isFound bool) {
	progress, hasProgress := errors.AsType[*ProgressError](err)
	if code := Classify(err); !hasProgress || (code != Unavailable && code != OutcomeUnknown) {
		return time.Time{}, false
	}
	deadline = progress.AdvancedAt.Add(idleTimeout)
	return deadline, time.Until(deadline) > idleTimeout/10
}

type interruptKey struct{}

// WithInterrupt returns a context whose calls are not repeated after a ProgressError once interrupt is closed.
// Unlike a cancellation, that lets the running attempt report its outcome.
func WithInterrupt(ctx context.Context, interrupt <-chan struct{}) context.Context {
	return context.WithValue(ctx, interruptKey{}, interrupt)
}

// IsInterrupted reports whether the interrupt that WithInterrupt has added to ctx is closed.
func IsInterrupted(ctx context.Context) bool {
	interrupt, _ := ctx.Value(interruptKey{}).(<-chan struct{})
	select {
	case <-interrupt:
		return true
	default:
		return false
	}
}
