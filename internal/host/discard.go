package host

import (
	"context"
	"errors"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/failpoint"
)

// Discard implements the API.
func (d *daemon) Discard(ctx context.Context, request *connect.Request[tinev1.DiscardRequest]) (*connect.Response[tinev1.DiscardResponse], error) {
	m, err := d.findMountToRemove(ctx, request.Msg.GetMount(), anyPhase)
	if unrecovered, isUnrecovered := errors.AsType[*unrecoveredMount](err); isUnrecovered {
		err = d.discardUnrecovered(ctx, unrecovered)
	} else if m != nil && err == nil {
		// From here on the discard must finish, and every operation ends promptly once it is cancelled.
		m.isDiscarding.Store(true)
		m.cancel()
		m.operationLock <- struct{}{}
		defer m.unlock()
		if !m.isRemoved.Load() {
			failpoint.Reach("discard-before-removal")
			err = d.removeMount(ctx, m)
		}
	}
	if err != nil {
		return nil, err
	}
	return connect.NewResponse(&tinev1.DiscardResponse{}), nil
}
