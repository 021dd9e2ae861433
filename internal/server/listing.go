package server

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/processors"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/server/catalog/catalogv1"
)

// processorsPerScan keeps most processors free for heartbeats, renewals and commits, however many listings wait.
const processorsPerScan = 4

// listings holds the state of the reads whose cost grows with the catalog.
type listings struct {
	// scanSlots admits the queries, in order of arrival.
	scanSlots chan struct{}
	// followerReads holds the listings that wait for runFollowerReads. Admission bounds their number.
	followerReads chan *followerRead
}

func newListings() *listings {
	return &listings{
		scanSlots:     make(chan struct{}, max(processors.GetParallelism()/processorsPerScan, 1)),
		followerReads: make(chan *followerRead, maxConcurrentListings),
	}
}

// scanLatest is readLatest for a large query, on the leader or a follower. It passes query the steady time.
func scanLatest[Result any](
	ctx context.Context, s *server, query func(*catalog.Reader, time.Time) (Result, error),
) (result Result, err error) {
	now, err := s.waitForLatest(ctx)
	if err != nil {
		return result, err
	}
	select {
	case s.listings.scanSlots <- struct{}{}:
	case <-ctx.Done():
		return result, errOverloaded
	}
	defer func() { <-s.listings.scanSlots }()
	return readLocal(ctx, s, func(reader *catalog.Reader) (Result, error) { return query(reader, now) })
}

func (s *server) ListWorkspaces(
	ctx context.Context, request *connect.Request[controlv1.ListWorkspacesRequest],
) (*connect.Response[controlv1.ListWorkspacesResponse], error) {
	page, err := scanLatest(ctx, s, func(r *catalog.Reader, now time.Time) (*controlv1.ListWorkspacesResponse, error) {
		return r.ListWorkspaces(request.Msg, now)
	})
	return connect.NewResponse(page), err
}

func (s *server) ListCheckpoints(
	ctx context.Context, request *connect.Request[controlv1.ListCheckpointsRequest],
) (*connect.Response[controlv1.ListCheckpointsResponse], error) {
	page, err := scanLatest(ctx, s, func(r *catalog.Reader, _ time.Time) (*controlv1.ListCheckpointsResponse, error) {
		return r.ListCheckpoints(request.Msg)
	})
	return connect.NewResponse(page), err
}

func (s *server) ListRetained(
	ctx context.Context, request *connect.Request[controlv1.ListRetainedRequest],
) (*connect.Response[controlv1.ListRetainedResponse], error) {
	page, err := scanLatest(ctx, s, func(r *catalog.Reader, _ time.Time) (*controlv1.ListRetainedResponse, error) {
		return r.ListRetained(request.Msg)
	})
	return connect.NewResponse(page), err
}

// DeleteMatching finds the matches in a read, so the applier only checks and deletes those.
func (s *server) DeleteMatching(
	ctx context.Context, request *connect.Request[controlv1.DeleteMatchingRequest],
) (*connect.Response[controlv1.DeleteMatchingResponse], error) {
	selection, err := scanLatest(ctx, s, func(r *catalog.Reader, now time.Time) (*catalogv1.Selection, error) {
		return r.SelectForDeletion(request.Msg, now)
	})
	if err != nil {
		return nil, newEarlyRejection(request.Header(), err)
	}
	return executeCall[controlv1.DeleteMatchingResponse](ctx, s, request.Header(), &catalogv1.Command{
		Operation: &catalogv1.Command_DeleteMatching{DeleteMatching: request.Msg}, Selection: selection,
	})
}

// runIndexing completes the indexes of a catalog that an earlier release has written. It has one command in flight.
func (s *server) runIndexing(ctx context.Context) {
	s.retryTask(ctx, "index the workspaces", func() error {
		cluster, err := readLatest(ctx, s, (*catalog.Reader).GetCluster)
		// An empty catalog counts as indexed from its first workspace on.
		if err != nil || cluster.GetIsIndexed() || cluster.GetWorkspaceCount() == 0 {
			return err
		}
		for {
			isDone, err := s.proposeCommand(ctx, 0, &catalogv1.Command{
				Operation: &catalogv1.Command_IndexWorkspaces{IndexWorkspaces: &catalogv1.IndexWorkspaces{}},
			})
			if err != nil || isDone == true {
				return err
			}
		}
	})
}
