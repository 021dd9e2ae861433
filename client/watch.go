package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// minEventInterval batches the events of a busy selection into at most 20 calls a second.
const minEventInterval = 50 * time.Millisecond

// ListEvents returns the events after a cursor, and waits up to 2 s for one. Watch repeats it.
func (c *Client) ListEvents(
	ctx context.Context, request *tinev1.ListEventsRequest,
) (*tinev1.ListEventsResponse, error) {
	return call(ctx, c, c.getBulkService().ListEvents, request, readsOnly)
}

// Watch yields pages of events, each event once and in order, until ctx ends or it has yielded an error.
// A page may be empty, and its cursor still advances. With no cursor in request, the first page is empty and marks the
// present: a listing that starts after it misses nothing that later pages lack.
//
// After its first page, Watch outlasts any outage that is shorter than Config.Timeout. FailedPrecondition means that
// the cursor cannot be continued.
func (c *Client) Watch(
	ctx context.Context, request *tinev1.ListEventsRequest,
) iter.Seq2[*tinev1.ListEventsResponse, error] {
	return func(yield func(*tinev1.ListEventsResponse, error) bool) {
		next := proto.CloneOf(cmp.Or(request, &tinev1.ListEventsRequest{}))
		for retryTimeout := time.Duration(0); ; retryTimeout = c.config.Timeout {
			startTime := time.Now()
			page, err := c.listEventsWithRetries(ctx, next, retryTimeout)
			if ctx.Err() != nil {
				return
			}
			next.Cursor = page.GetCursor()
			hasMore := page.GetHasMore()
			if !yield(page, err) || err != nil {
				return
			}
			if !hasMore {
				sleep(ctx, minEventInterval-time.Since(startTime))
			}
		}
	}
}

func (c *Client) listEventsWithRetries(
	ctx context.Context, request *tinev1.ListEventsRequest, timeout time.Duration,
) (*tinev1.ListEventsResponse, error) {
	for deadline := time.Now().Add(timeout); ; {
		page, err := c.ListEvents(ctx, request)
		if !errors.Is(err, Unavailable) && !errors.Is(err, LimitExceeded) {
			return page, err
		}
		if time.Now().After(deadline) || !sleep(ctx, maxRetryDelay) {
			return nil, err
		}
	}
}
