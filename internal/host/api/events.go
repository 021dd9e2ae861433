package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
)

// maxEventCallCount leaves half of the streams of the connection to the leader to this host's commands.
// Further calls wait for their turn.
const maxEventCallCount = 500

// ListEvents implements the API.
func (s *Service) ListEvents(
	ctx context.Context, request *connect.Request[tinev1.ListEventsRequest],
) (*connect.Response[tinev1.ListEventsResponse], error) {
	// A call that only waits must not delay the replacement of the worker.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.serving, cancel)()
	if err := s.eventCalls.Acquire(ctx, 1); err != nil {
		return nil, errcode.Unavailable.Errorf("wait behind this host's other readers of events: %w", err)
	}
	defer s.eventCalls.Release(1)
	page, err := call.Control(ctx, getCall(ctx), s.Catalog.Control.ListEvents, &controlv1.ListEventsRequest{
		Cursor: request.Msg.GetCursor(), NamePatterns: request.Msg.GetNamePatterns(),
		Selector: request.Msg.GetSelector(),
	})
	response := &tinev1.ListEventsResponse{Cursor: page.GetCursor(), HasMore: page.GetHasMore()}
	for _, event := range page.GetEvents() {
		response.Events = append(response.Events, &tinev1.Event{
			Kind: event.GetKind(), Cursor: event.GetCursor(), Time: event.GetTime(), Workspace: event.GetWorkspace(),
			WorkspaceLabels: event.GetLabels(), Checkpoint: convertCheckpoint(event.GetCheckpoint()),
			Holder: omitZero(event.GetHolder()),
		})
	}
	return connect.NewResponse(response), err
}
