package host

import (
	"context"
	"slices"
	"strings"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/exclude"
)

// maxPageSize is the control service's limit.
const maxPageSize = 1000

func (d *daemon) resolve(ctx context.Context, ref string) (*controlv1.Checkpoint, error) {
	response, err := callControl(ctx, d.control.Resolve, &controlv1.ResolveRequest{Ref: ref})
	return response.GetCheckpoint(), err
}

// ListCheckpoints implements the API.
func (d *daemon) ListCheckpoints(ctx context.Context, request *connect.Request[tinev1.ListCheckpointsRequest]) (*connect.Response[tinev1.ListCheckpointsResponse], error) {
	page, err := callControl(ctx, d.control.ListCheckpoints, &controlv1.ListCheckpointsRequest{
		Name: request.Msg.GetName(), PageSize: request.Msg.GetPageSize(), PageToken: request.Msg.GetPageToken(),
	})
	response := &tinev1.ListCheckpointsResponse{NextPageToken: page.GetNextPageToken()}
	for _, checkpoint := range page.GetCheckpoints() {
		response.Checkpoints = append(response.Checkpoints, convertCheckpoint(checkpoint))
	}
	return connect.NewResponse(response), err
}

// ListWorkspaces implements the API.
func (d *daemon) ListWorkspaces(ctx context.Context, request *connect.Request[tinev1.ListWorkspacesRequest]) (*connect.Response[tinev1.ListWorkspacesResponse], error) {
	message := request.Msg
	if message.GetLocal() {
		if message.GetSelector() != "" || message.GetOlderThan().AsDuration() != 0 {
			return nil, errcode.InvalidArgument.Errorf("a local listing takes no selector or age")
		}
		return connect.NewResponse(&tinev1.ListWorkspacesResponse{Workspaces: d.listLocal()}), nil
	}
	page, err := callControl(ctx, d.control.ListWorkspaces, &controlv1.ListWorkspacesRequest{
		Filter:   &controlv1.WorkspaceFilter{Selector: message.GetSelector(), OlderThan: message.GetOlderThan()},
		PageSize: message.GetPageSize(), PageToken: message.GetPageToken(),
	})
	response := &tinev1.ListWorkspacesResponse{NextPageToken: page.GetNextPageToken()}
	for _, workspace := range page.GetWorkspaces() {
		response.Workspaces = append(response.Workspaces, convertWorkspace(workspace))
	}
	return connect.NewResponse(response), err
}

// listLocal needs no control service, and no paging: Config.MaxMountCount bounds it.
func (d *daemon) listLocal() []*tinev1.Workspace {
	workspaces := d.listUnrecovered()
	for _, m := range d.mounts.list() {
		state := m.lease.GetState()
		workspace := convertWorkspace(&controlv1.Workspace{Name: m.getName(), Head: state.Head, Options: state.Options})
		workspace.Path, workspace.State = new(m.record.Path), new(m.getState())
		workspaces = append(workspaces, workspace)
	}
	slices.SortFunc(workspaces, func(a, b *tinev1.Workspace) int {
		return strings.Compare(a.GetName()+"\x00"+a.GetPath(), b.GetName()+"\x00"+b.GetPath())
	})
	return workspaces
}

// Delete implements the API.
func (d *daemon) Delete(ctx context.Context, request *connect.Request[tinev1.DeleteRequest]) (*connect.Response[tinev1.DeleteResponse], error) {
	message := request.Msg
	if hasFilter := message.GetSelector() != "" || message.GetOlderThan().AsDuration() != 0; hasFilter == (message.GetName() != "") {
		return nil, errcode.InvalidArgument.Errorf("give either a workspace name, or a selector or age")
	}
	if err := d.requests.Add(message.GetRequestId()); err != nil {
		return nil, err
	}
	if message.GetName() != "" {
		_, err := callControl(ctx, d.control.DeleteWorkspace, &controlv1.DeleteWorkspaceRequest{RequestId: message.GetRequestId(), Name: message.GetName()})
		return connect.NewResponse(&tinev1.DeleteResponse{DeletedCount: 1}), err
	}
	response := &tinev1.DeleteResponse{}
	matching := &controlv1.DeleteMatchingRequest{
		RequestId: message.GetRequestId(), Filter: &controlv1.WorkspaceFilter{Selector: message.GetSelector(), OlderThan: message.GetOlderThan()},
	}
	for {
		page, err := callControl(ctx, d.control.DeleteMatching, matching)
		response.DeletedCount += uint64(len(page.GetDeletedNames()))
		response.SkippedCount += uint64(len(page.GetSkippedNames()))
		if matching.PageToken = page.GetNextPageToken(); matching.GetPageToken() == "" {
			return connect.NewResponse(response), err
		}
		c := getCall(ctx)
		c.mayHaveCommitted = true
		c.reportProgress(maxPageSize, 0)
	}
}

// UpdateWorkspace implements the API.
func (d *daemon) UpdateWorkspace(ctx context.Context, request *connect.Request[tinev1.UpdateWorkspaceRequest]) (*connect.Response[tinev1.UpdateWorkspaceResponse], error) {
	message := request.Msg
	if _, err := exclude.Compile(message.GetExclude()); err != nil {
		return nil, err
	}
	if err := d.requests.Add(message.GetRequestId()); err != nil {
		return nil, err
	}
	response, err := callControl(ctx, d.control.SetOptions, &controlv1.SetOptionsRequest{
		RequestId: message.GetRequestId(), Name: message.GetName(), SetLabels: message.GetLabels(), RemoveLabels: message.GetRemoveLabels(),
		KeepLast: message.KeepLast, Ttl: message.GetTtl(), Protect: message.Protected,
		ClearExcludePatterns: message.GetReplaceExclude(), AddExcludePatterns: message.GetExclude(),
	})
	return connect.NewResponse(&tinev1.UpdateWorkspaceResponse{Workspace: convertWorkspace(response.GetWorkspace())}), err
}
