package client

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// Import saves a directory or a git commit as the next checkpoint of a workspace, which it creates if needed.
// Through a gateway the path is still one of this machine, and the client uploads the source.
func (c *Client) Import(ctx context.Context, request *tinev1.ImportRequest) (*tinev1.ImportResponse, error) {
	if c.UsesGateway() {
		return c.importThroughGateway(ctx, request)
	}
	return call(ctx, c, c.getService().Import, request, mutates|reportsProgress)
}

// Fork creates a workspace from a snapshot and mounts it. With Wait, the ref has Config.Timeout to appear.
func (c *Client) Fork(ctx context.Context, request *tinev1.ForkRequest) (*tinev1.ForkResponse, error) {
	return call(ctx, c, c.getService().Fork, request, mutates)
}

// MountWorkspace mounts an existing workspace at its head, or any snapshot read-only.
func (c *Client) MountWorkspace(
	ctx context.Context, request *tinev1.MountWorkspaceRequest,
) (*tinev1.MountWorkspaceResponse, error) {
	return call(ctx, c, c.getService().MountWorkspace, request, mutates|reportsProgress)
}

// CreateCheckpoint saves a mount durably. With no changes it confirms the lease and returns the head.
func (c *Client) CreateCheckpoint(
	ctx context.Context, request *tinev1.CreateCheckpointRequest,
) (*tinev1.CreateCheckpointResponse, error) {
	return call(ctx, c, c.getService().CreateCheckpoint, request, mutates|reportsProgress)
}

// GetStatus reports a mount's state and one page of its unsaved changes, also during an outage.
func (c *Client) GetStatus(ctx context.Context, request *tinev1.GetStatusRequest) (*tinev1.GetStatusResponse, error) {
	return call(ctx, c, c.getBulkService().GetStatus, request, readsOnly)
}

// Unmount removes a mount and releases its lease. It fails with UnsavedChanges or Busy rather than lose a write.
func (c *Client) Unmount(ctx context.Context, request *tinev1.UnmountRequest) (*tinev1.UnmountResponse, error) {
	return call(ctx, c, c.getService().Unmount, request, mutates|reportsProgress)
}

// MoveWorkspace saves and unmounts a workspace, and mounts it on another host. It needs a gateway.
func (c *Client) MoveWorkspace(
	ctx context.Context, request *tinev1.MoveWorkspaceRequest,
) (*tinev1.MoveWorkspaceResponse, error) {
	return call(ctx, c, c.getService().MoveWorkspace, request, mutates|reportsProgress)
}

// WriteFile writes or appends at most 512 KiB to a file in a mount.
func (c *Client) WriteFile(ctx context.Context, request *tinev1.WriteFileRequest) (*tinev1.WriteFileResponse, error) {
	return call(ctx, c, c.getService().WriteFile, request, mutates)
}

// GetProgress reports on the running call that has a request id. WithProgress does so for a call of this client.
func (c *Client) GetProgress(
	ctx context.Context, request *tinev1.GetProgressRequest,
) (*tinev1.GetProgressResponse, error) {
	return call(ctx, c, c.getService().GetProgress, request, readsOnly)
}

// Discard removes a mount and deletes its unsaved changes, also during an outage.
func (c *Client) Discard(ctx context.Context, request *tinev1.DiscardRequest) (*tinev1.DiscardResponse, error) {
	return call(ctx, c, c.getService().Discard, request, mutates)
}

// Rescue saves a fenced mount's contents as a new workspace.
func (c *Client) Rescue(ctx context.Context, request *tinev1.RescueRequest) (*tinev1.RescueResponse, error) {
	return call(ctx, c, c.getService().Rescue, request, mutates|reportsProgress)
}

// Restore saves a mount, then sets it to a snapshot in place, as a new checkpoint.
func (c *Client) Restore(ctx context.Context, request *tinev1.RestoreRequest) (*tinev1.RestoreResponse, error) {
	return call(ctx, c, c.getService().Restore, request, mutates|reportsProgress)
}

// Advance saves a mount, then moves its tracked files to another commit in place, as a new checkpoint.
func (c *Client) Advance(ctx context.Context, request *tinev1.AdvanceRequest) (*tinev1.AdvanceResponse, error) {
	return call(ctx, c, c.getService().Advance, request, mutates|reportsProgress)
}

// ListCheckpoints returns one page of a workspace's history, newest first.
func (c *Client) ListCheckpoints(
	ctx context.Context, request *tinev1.ListCheckpointsRequest,
) (*tinev1.ListCheckpointsResponse, error) {
	return call(ctx, c, c.getBulkService().ListCheckpoints, request, readsOnly)
}

// ListWorkspaces returns one page of workspaces, ordered by name.
func (c *Client) ListWorkspaces(
	ctx context.Context, request *tinev1.ListWorkspacesRequest,
) (*tinev1.ListWorkspacesResponse, error) {
	return call(ctx, c, c.getBulkService().ListWorkspaces, request, readsOnly)
}

// Diff returns one page of the paths that differ between two snapshots.
func (c *Client) Diff(ctx context.Context, request *tinev1.DiffRequest) (*tinev1.DiffResponse, error) {
	return call(ctx, c, c.getBulkService().Diff, request, readsOnly)
}

// Export writes a snapshot to an empty or new directory.
func (c *Client) Export(ctx context.Context, request *tinev1.ExportRequest) (*tinev1.ExportResponse, error) {
	return call(ctx, c, c.getService().Export, request, mutates|reportsProgress)
}

// Delete removes unmounted workspaces and their history.
func (c *Client) Delete(ctx context.Context, request *tinev1.DeleteRequest) (*tinev1.DeleteResponse, error) {
	return call(ctx, c, c.getService().Delete, request, mutates|reportsProgress)
}

// UpdateWorkspace changes a workspace's labels and retention.
func (c *Client) UpdateWorkspace(
	ctx context.Context, request *tinev1.UpdateWorkspaceRequest,
) (*tinev1.UpdateWorkspaceResponse, error) {
	return call(ctx, c, c.getService().UpdateWorkspace, request, mutates)
}

// Verify reads every object of a snapshot from the store and checks it. Corruption is in the response, not an error.
func (c *Client) Verify(ctx context.Context, request *tinev1.VerifyRequest) (*tinev1.VerifyResponse, error) {
	return call(ctx, c, c.getService().Verify, request, readsOnly|reportsProgress)
}

// CollectGarbage runs one garbage collection.
func (c *Client) CollectGarbage(
	ctx context.Context, request *tinev1.CollectGarbageRequest,
) (*tinev1.CollectGarbageResponse, error) {
	return call(ctx, c, c.getService().CollectGarbage, request, mutates|reportsProgress)
}

// GetHostStatus describes the host.
func (c *Client) GetHostStatus(
	ctx context.Context, request *tinev1.GetHostStatusRequest,
) (*tinev1.GetHostStatusResponse, error) {
	return call(ctx, c, c.getService().GetHostStatus, request, readsOnly)
}

// WarmTrunk waits until the host has loaded what the jobs of a trunk read.
func (c *Client) WarmTrunk(ctx context.Context, request *tinev1.WarmTrunkRequest) (*tinev1.WarmTrunkResponse, error) {
	return call(ctx, c, c.getService().WarmTrunk, request, readsOnly|reportsProgress)
}

// ForgetTrunk deletes what the cluster has learned of the jobs of a trunk.
func (c *Client) ForgetTrunk(
	ctx context.Context, request *tinev1.ForgetTrunkRequest,
) (*tinev1.ForgetTrunkResponse, error) {
	return call(ctx, c, c.getService().ForgetTrunk, request, mutates)
}

// FindSearchCandidates lists the files of a mount that can match a search. After any error, search everything.
func (c *Client) FindSearchCandidates(
	ctx context.Context, request *tinev1.FindSearchCandidatesRequest,
) (*tinev1.FindSearchCandidatesResponse, error) {
	return call(ctx, c, c.getBulkService().FindSearchCandidates, request, readsOnly)
}

// BuildSearchIndex waits until the host has a search index of a snapshot.
func (c *Client) BuildSearchIndex(
	ctx context.Context, request *tinev1.BuildSearchIndexRequest,
) (*tinev1.BuildSearchIndexResponse, error) {
	return call(ctx, c, c.getService().BuildSearchIndex, request, readsOnly|reportsProgress)
}

// ListSearchIndexes lists the host's search indexes.
func (c *Client) ListSearchIndexes(
	ctx context.Context, request *tinev1.ListSearchIndexesRequest,
) (*tinev1.ListSearchIndexesResponse, error) {
	return call(ctx, c, c.getService().ListSearchIndexes, request, readsOnly)
}

// DeleteSearchIndexes deletes the host's search indexes, and cancels a running build.
func (c *Client) DeleteSearchIndexes(
	ctx context.Context, request *tinev1.DeleteSearchIndexesRequest,
) (*tinev1.DeleteSearchIndexesResponse, error) {
	return call(ctx, c, c.getService().DeleteSearchIndexes, request, mutates)
}

// SetDraining makes the host reject new mounts, or accept them again.
func (c *Client) SetDraining(
	ctx context.Context, request *tinev1.SetDrainingRequest,
) (*tinev1.SetDrainingResponse, error) {
	return call(ctx, c, c.getService().SetDraining, request, mutates|reportsProgress)
}

// Upgrade asks for the daemon's worker to be replaced under live mounts.
func (c *Client) Upgrade(ctx context.Context, request *tinev1.UpgradeRequest) (*tinev1.UpgradeResponse, error) {
	return call(ctx, c, c.getService().Upgrade, request, mutates)
}
