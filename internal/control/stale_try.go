package control

import (
	"context"
	"math/rand/v2"
	"strconv"
	"time"
)

// A rejection leaves its request id free for a later call, but no call that was already waiting may take effect.
// The two are told apart by comparing durations, which needs no common clock: the age of the rejection when the leader
// replies, and the age of the call when that reply arrives. The reply's latency can only make a call look too old.

// maxRejectionAgeCount bounds the replies that a call examines for one that was fast enough to prove it newer.
const maxRejectionAgeCount = 8

type startTimeKey struct{}

// WithStartTime returns a context whose calls count as begun at startTime, for a caller that has waited before them.
// An earlier start time in ctx stays.
func WithStartTime(ctx context.Context, startTime time.Time) context.Context {
	if getStartTime(ctx).Before(startTime) {
		return ctx
	}
	return context.WithValue(ctx, startTimeKey{}, startTime)
}

func getStartTime(ctx context.Context) time.Time {
	if startTime, hasStartTime := ctx.Value(startTimeKey{}).(time.Time); hasStartTime {
		return startTime
	}
	return time.Now()
}

func generateID() string { return strconv.FormatUint(rand.Uint64(), 10) }

// prepareStaleRetry reports whether the call goes on after err, which names the rejection at rejectionIndex.
func (c *call) prepareStaleRetry(rejectionIndex string, err error) bool {
	age, parseErr := strconv.ParseInt(getErrorHeader(err, RejectionAgeHeader), 10, 64)
	if parseErr != nil || time.Since(c.startTime) < time.Duration(age) {
		c.rejectionIndex = rejectionIndex
		return true
	}
	// The request id has no result, and no try so far names the rejection, so none of them can commit.
	c.isInDoubt = false
	c.rejectionAgeCount++
	return c.rejectionAgeCount < maxRejectionAgeCount
}
