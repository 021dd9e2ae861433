package server

import (
	"context"
	"errors"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
	"github.com/nuvola-labs/tine/internal/server/consensus"
)

const (
	// The pause between two scheduled cycles is at least the collection interval divided by minPauseDivisor.
	minPauseDivisor = 10
	// storeProbeInterval is the pause between two reads of the store's marker while a Collect call runs or waits.
	storeProbeInterval = time.Second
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
	ctx, cancel := context.WithCancelCause(ctx)
	var monitor sync.WaitGroup
	defer monitor.Wait()
	defer cancel(nil)
	if timeout := time.Duration(request.Msg.GetStoreTimeoutNanoseconds()); timeout > 0 {
		monitor.Go(func() { cancel(s.waitForStoreOutage(ctx, timeout)) })
	}
	response, err := s.collector.Collect(ctx, request.Msg)
	if cause := context.Cause(ctx); err != nil && errors.Is(cause, errStoreFailure) {
		err = cause
	}
	return connect.NewResponse(response), err
}

// waitForStoreOutage returns errStoreFailure once no read of the store's marker has succeeded for timeout, or nil once
// ctx has ended.
func (s *server) waitForStoreOutage(ctx context.Context, timeout time.Duration) error {
	for tick.Sleep(ctx, storeProbeInterval) {
		probeCtx, cancel := context.WithTimeout(ctx, timeout)
		err := s.store.Verify(probeCtx)
		for err != nil && tick.Sleep(probeCtx, storeProbeInterval) {
			err = s.store.Verify(probeCtx)
		}
		cancel()
		if err != nil && ctx.Err() == nil {
			return errcode.Unavailable.Errorf("the collection has stopped, because %w for %s: %s",
				errStoreFailure, timeout, err.Error())
		}
	}
	return nil
}

func (s *server) runCollection(ctx context.Context) {
	defer s.collector.ClearCorruption() // The next leader reports it.
	if s.config.CollectionInterval < 0 {
		<-ctx.Done()
		return
	}
	// Garbage that has waited under an earlier leader does not wait for another interval.
	backlogAge, _ := s.collector.GetBacklogAge(ctx) // The first cycle reports a lasting error.
	for pause := s.config.CollectionInterval - backlogAge; tick.Sleep(ctx, pause); {
		startTime := time.Now()
		err := s.collector.CollectDue(ctx, s.config.CollectionInterval)
		// A full pause after a long cycle would make the next one longer still.
		pause = max(s.config.CollectionInterval-time.Since(startTime), s.config.CollectionInterval/minPauseDivisor)
		// Suspension is a state, which has its own metric.
		if err == nil || errors.Is(err, catalog.ErrCollectionSuspended) {
			continue
		}
		if ctx.Err() == nil {
			s.config.Logger.Warn("collection failed, and will be repeated", "error", err)
		}
	}
}
