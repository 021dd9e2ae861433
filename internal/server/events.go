package server

import (
	"context"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/server/catalog"
)

// eventCatalog implements eventlog.Catalog.
type eventCatalog struct{ *server }

func (c eventCatalog) ReadLatest(ctx context.Context, query func(*catalog.Reader) error) error {
	if _, err := c.node.ReadBarrier(ctx); err != nil {
		return err
	}
	return c.ReadLocal(ctx, query)
}

func (c eventCatalog) ReadLocal(ctx context.Context, query func(*catalog.Reader) error) error {
	_, err := readLocal(ctx, c.server, func(reader *catalog.Reader) (struct{}, error) {
		return struct{}{}, query(reader)
	})
	return err
}

func (s *server) ListEvents(
	ctx context.Context, request *connect.Request[controlv1.ListEventsRequest],
) (*connect.Response[controlv1.ListEventsResponse], error) {
	response, err := s.events.List(ctx, request.Msg)
	return connect.NewResponse(response), err
}
