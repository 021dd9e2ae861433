package store

import (
	"context"
	"errors"
)

// ErrUnconfirmedMiss marks an errcode.Unavailable of a Get for which one endpoint lacks the object, and no second one
// has agreed.
var ErrUnconfirmedMiss = errors.New("one endpoint lacks the object, and no other has confirmed that")

type earlyMissKey struct{}

// WithEarlyMiss returns a context whose Get ends with ErrUnconfirmedMiss instead of retrying failed or late endpoints.
// It is for a caller that has other keys to try.
func WithEarlyMiss(ctx context.Context) context.Context {
	return context.WithValue(ctx, earlyMissKey{}, true)
}

// AllowsEarlyMiss reports whether ctx is from WithEarlyMiss.
func AllowsEarlyMiss(ctx context.Context) bool { return ctx.Value(earlyMissKey{}) != nil }

type confirmedListingKey struct{}

// WithConfirmedListing returns a context whose List is empty only if a second endpoint agrees, where there is one.
// Two endpoints must also agree on any other page, unless only one replies. It is for a caller that acts on the names
// or the absence of objects.
func WithConfirmedListing(ctx context.Context) context.Context {
	return context.WithValue(ctx, confirmedListingKey{}, true)
}

// NeedsConfirmedListing reports whether ctx is from WithConfirmedListing.
func NeedsConfirmedListing(ctx context.Context) bool { return ctx.Value(confirmedListingKey{}) != nil }
