package host

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
)

const collectionPollInterval = 100 * time.Millisecond

// CollectGarbage implements the API.
func (d *daemon) CollectGarbage(ctx context.Context, request *connect.Request[tinev1.CollectGarbageRequest]) (*connect.Response[tinev1.CollectGarbageResponse], error) {
	if err := d.waitForSession(ctx); err != nil {
		return nil, err
	}
	// The service reports no progress of its own, so the call counts as progressing while that answers renewals.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		for sleep(ctx, collectionPollInterval) {
			if d.waitForSession(ctx) != nil {
				cancel()
			}
			getCall(ctx).reportProgress(1, 0)
		}
	}()
	response, err := d.control.Collect(ctx, &controlv1.CollectRequest{DryRun: request.Msg.GetDryRun(), FullScan: request.Msg.GetFullScan()})
	return connect.NewResponse(&tinev1.CollectGarbageResponse{DeletedPackCount: response.GetDeletedPackCount(), DeletedBytes: response.GetDeletedBytes()}), err
}
