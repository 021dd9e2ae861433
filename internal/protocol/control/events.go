package control

import (
	"context"

	"github.com/nuvola-labs/tine/api/controlv1"
)

// ListEvents returns the events after a cursor, and waits a moment for one.
func (c *Client) ListEvents(
	ctx context.Context, request *controlv1.ListEventsRequest,
) (*controlv1.ListEventsResponse, error) {
	return invoke(ctx, c, policy{name: "ListEvents", sendsGrant: true}, service.ListEvents, request)
}
