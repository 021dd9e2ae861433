package server

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/consensus"
)

// collectedCatalog implements gc.Catalog.
type collectedCatalog struct{ server *server }

func (c collectedCatalog) OpenView(ctx context.Context) (*consensus.View, error) {
	cluster, err := readLatest(ctx, c.server, (*catalog.Reader).GetCluster)
	if err != nil {
		return nil, err
	}
	c.server.store.SetStoreID(cluster.GetStoreId()) // followStoreID may lag behind a restore.
	return c.server.node.OpenView()
}

func (c collectedCatalog) ReadClock() catalog.ClockReading { return c.server.readClock() }

func (c collectedCatalog) Execute(ctx context.Context, command *catalogv1.Command) (any, error) {
	return c.server.proposeCommand(ctx, 0, command)
}

func (s *server) Collect(
	ctx context.Context, request *connect.Request[controlv1.CollectRequest],
) (*connect.Response[controlv1.CollectResponse], error) {
	if err := s.checkCaller(ctx); err != nil {
		return nil, err
	}
	response, err := s.collector.Collect(ctx, request.Msg)
	return connect.NewResponse(response), err
}

func (s *server) runCollection(ctx context.Context) {
	defer s.collector.ClearCorruption() // The next leader reports it.
	if s.config.CollectionInterval < 0 {
		<-ctx.Done()
	}
	s.repeatTask(ctx, "collect garbage", s.config.CollectionInterval, func() error {
		// Suspension is a state, which has its own metric.
		err := s.collector.CollectDue(ctx, s.config.CollectionInterval)
		if !errors.Is(err, catalog.ErrCollectionSuspended) {
			return err
		}
		return nil
	})
}
