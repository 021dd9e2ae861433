package api

import (
	"context"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/protocol/audit"
	"github.com/nuvola-labs/tine/internal/snapshot/exclude"
)

// ListCheckpoints implements the API.
func (s *Service) ListCheckpoints(
	ctx context.Context, request *connect.Request[tinev1.ListCheckpointsRequest],
) (*connect.Response[tinev1.ListCheckpointsResponse], error) {
	c := getCall(ctx)
	page, err := call.Control(ctx, c, s.Catalog.Control.ListCheckpoints, &controlv1.ListCheckpointsRequest{
		Name: request.Msg.GetName(), PageSize: request.Msg.GetPageSize(), PageToken: request.Msg.GetPageToken(),
		Selector: request.Msg.GetSelector(),
	})
	response := &tinev1.ListCheckpointsResponse{NextPageToken: page.GetNextPageToken()}
	for _, checkpoint := range page.GetCheckpoints() {
		response.Checkpoints = append(response.Checkpoints, convertCheckpoint(checkpoint))
	}
	return connect.NewResponse(response), err
}

// ListWorkspaces implements the API.
func (s *Service) ListWorkspaces(
	ctx context.Context, request *connect.Request[tinev1.ListWorkspacesRequest],
) (*connect.Response[tinev1.ListWorkspacesResponse], error) {
	c := getCall(ctx)
	message := request.Msg
	if message.GetLocal() {
		if message.GetSelector() != "" || message.GetOlderThan().AsDuration() != 0 {
			return nil, errcode.InvalidArgument.Errorf("a local listing takes no selector or age")
		}
		return connect.NewResponse(&tinev1.ListWorkspacesResponse{Workspaces: convertLocalMounts(s.Mounts.List())}), nil
	}
	page, err := call.Control(ctx, c, s.Catalog.Control.ListWorkspaces, &controlv1.ListWorkspacesRequest{
		Filter:   &controlv1.WorkspaceFilter{Selector: message.GetSelector(), OlderThan: message.GetOlderThan()},
		PageSize: message.GetPageSize(), PageToken: message.GetPageToken(),
	})
	response := &tinev1.ListWorkspacesResponse{NextPageToken: page.GetNextPageToken()}
	for _, workspace := range page.GetWorkspaces() {
		converted := convertWorkspace(workspace)
		converted.StoredBytes = workspace.StoredBytes
		response.Workspaces = append(response.Workspaces, converted)
	}
	return connect.NewResponse(response), err
}

// Delete implements the API.
func (s *Service) Delete(
	ctx context.Context, request *connect.Request[tinev1.DeleteRequest],
) (*connect.Response[tinev1.DeleteResponse], error) {
	c := getCall(ctx)
	message := request.Msg
	hasFilter := message.GetSelector() != "" || message.GetOlderThan().AsDuration() != 0
	if hasFilter == (message.GetName() != "") {
		return nil, errcode.InvalidArgument.Errorf("give either a workspace name, or a selector or age")
	}
	if err := c.Request.RecordIntent(); err != nil {
		return nil, err
	}
	if message.GetName() != "" {
		_, err := call.Control(ctx, c, s.Catalog.Control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{
			RequestId: message.GetRequestId(), Name: message.GetName(),
		})
		return connect.NewResponse(&tinev1.DeleteResponse{DeletedCount: 1}), err
	}
	response := &tinev1.DeleteResponse{}
	matching := &controlv1.DeleteMatchingRequest{
		RequestId: message.GetRequestId(), Filter: &controlv1.WorkspaceFilter{
			Selector: message.GetSelector(), OlderThan: message.GetOlderThan(),
		},
	}
	for {
		page, err := call.Control(ctx, c, s.Catalog.Control.DeleteMatching, matching)
		if names := page.GetDeletedNames(); len(names) > 0 {
			s.Audit.Record(audit.Call{
				Method: "Delete", Caller: describeCaller(ctx), Request: message, DeletedNames: names,
			})
		}
		response.DeletedCount += uint64(len(page.GetDeletedNames()))
		response.SkippedCount += uint64(len(page.GetSkippedNames()))
		matching.PageToken = page.GetNextPageToken()
		if matching.GetPageToken() == "" {
			return connect.NewResponse(response), err
		}
		c.MayHaveCommitted = true
		c.ReportProgress(checkpoint.MaxPageSize, 0)
	}
}

// UpdateWorkspace implements the API.
func (s *Service) UpdateWorkspace(
	ctx context.Context, request *connect.Request[tinev1.UpdateWorkspaceRequest],
) (*connect.Response[tinev1.UpdateWorkspaceResponse], error) {
	c := getCall(ctx)
	message := request.Msg
	if err := exclude.CheckPatterns(message.GetExclude()); err != nil {
		return nil, err
	}
	if err := c.Request.RecordIntent(); err != nil {
		return nil, err
	}
	response, err := call.Control(ctx, c, s.Catalog.Control.SetOptions, &controlv1.SetOptionsRequest{
		RequestId: message.GetRequestId(), Name: message.GetName(), SetLabels: message.GetLabels(),
		RemoveLabels: message.GetRemoveLabels(),
		KeepLast:     message.KeepLast, Ttl: message.GetTtl(), Protect: message.Protected,
		ClearExcludePatterns: message.GetReplaceExclude(),
		AddExcludePatterns:   exclude.TrimLineEnds(message.GetExclude()),
	})
	updated := convertWorkspace(response.GetWorkspace())
	return connect.NewResponse(&tinev1.UpdateWorkspaceResponse{Workspace: updated}), err
}
