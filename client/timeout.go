package client

import (
	"context"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
)

const (
	// responseGracePeriod is how long after its own deadline the daemon may take to say how a call ended.
	// That turns most timeouts into a definite Unavailable.
	responseGracePeriod = 500 * time.Millisecond
	// The intervals between GetProgress calls, with and without a ProgressFunc.
	displayInterval = 100 * time.Millisecond
	pollInterval    = time.Second

	deadlineHeader = "Connect-Timeout-Ms"
	// idleTimeoutHeader tells the daemon how long a call without a deadline may wait for any one thing.
	idleTimeoutHeader = "Tine-Idle-Timeout-Ms"
)

type (
	progressKey       struct{}
	daemonDeadlineKey struct{}
	idleTimeoutKey    struct{}
)

// ProgressFunc receives the progress of a long call. It is never called after that call returns.
type ProgressFunc func(*tinev1.GetProgressResponse)

// WithProgress returns a context whose long calls report to receive about ten times a second.
func WithProgress(ctx context.Context, receive ProgressFunc) context.Context {
	return context.WithValue(ctx, progressKey{}, receive)
}

func (c *Client) newTimeoutError() error {
	return fmt.Errorf("no progress for %s: %w", c.config.Timeout, context.DeadlineExceeded)
}

// limitDuration gives the daemon a deadline, and itself a slightly later one.
func (c *Client) limitDuration(ctx context.Context, deadline time.Time) (context.Context, func()) {
	if callerDeadline, exists := ctx.Deadline(); !exists || deadline.Before(callerDeadline) {
		ctx = context.WithValue(ctx, daemonDeadlineKey{}, deadline)
	}
	return context.WithDeadlineCause(ctx, deadline.Add(responseGracePeriod), c.newTimeoutError())
}

// watchProgress returns a context that ends when the call with requestID stops advancing.
func (c *Client) watchProgress(parent context.Context, requestID string) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(context.WithValue(parent, idleTimeoutKey{}, c.config.Timeout))
	timeout := c.config.Timeout + responseGracePeriod
	timer := time.AfterFunc(timeout, func() { cancel(c.newTimeoutError()) })
	interval := pollInterval
	receive, _ := ctx.Value(progressKey{}).(ProgressFunc)
	if receive != nil {
		interval = displayInterval
	}
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		var previous *tinev1.GetProgressResponse
		for sleep(ctx, max(min(interval, c.config.Timeout/4), firstRetryDelay)) {
			request := &tinev1.GetProgressRequest{RequestId: requestID}
			response, err := c.getService().GetProgress(ctx, connect.NewRequest(request))
			if err != nil {
				continue // The call itself reports the failure.
			}
			current := response.Msg
			// The counts start again with a new worker, so any change is progress.
			if current.GetItemCount() != previous.GetItemCount() || current.GetByteCount() != previous.GetByteCount() {
				timer.Reset(timeout)
			}
			previous = current
			if receive != nil {
				receive(current)
			}
		}
	}()
	return ctx, func() {
		cancel(nil)
		<-stopped
		timer.Stop()
	}
}
