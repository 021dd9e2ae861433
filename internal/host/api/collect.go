package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/tick"
)

const collectionPollInterval = 100 * time.Millisecond

// CollectGarbage implements the API.
func (s *Service) CollectGarbage(
	ctx context.Context, request *connect.Request[tinev1.CollectGarbageRequest],
) (*connect.Response[tinev1.CollectGarbageResponse], error) {
	c := getCall(ctx)
	if err := s.Catalog.WaitForSession(ctx, c); err != nil {
		return nil, err
	}
	// The service reports no progress of its own, so the call counts as progressing while lease renewals succeed.
	// The leader ends it if the store stalls.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for tick.Sleep(ctx, collectionPollInterval) {
			if s.Catalog.WaitForSession(ctx, c) != nil {
				cancel()
			}
			c.ReportProgress(1, 0)
		}
	}()
	response, err := s.Catalog.Control.Collect(ctx, &controlv1.CollectRequest{
		DryRun:                  request.Msg.GetDryRun(),
		FullScan:                request.Msg.GetFullScan(),
		StoreTimeoutNanoseconds: int64(c.IdleTimeout),
	})
	return connect.NewResponse(&tinev1.CollectGarbageResponse{
		DeletedPackCount: response.GetDeletedPackCount(), DeletedBytes: response.GetDeletedBytes(),
		DeferredPackCount:     response.GetDeferredPackCount(),
		DamagedWorkspaceCount: response.GetDamagedWorkspaceCount(),
		FailedWorkspaceCount:  response.GetFailedWorkspaceCount(),
		FailedDeletionCount:   response.GetFailedDeletionCount(), FirstFailure: omitZero(response.GetFirstFailure()),
	}), err
}
