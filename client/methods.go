package client

import (
	"context"

	"github.com/nuvola-labs/tine/api/tinev1"
)

// Import saves a directory or a git commit as the next checkpoint of a workspace, which it creates if needed.
func (c *Client) Import(ctx context.Context, request *tinev1.ImportRequest) (*tinev1.ImportResponse, error) {
	return call(ctx, c, c.service.Import, request, mutates|reportsProgress)
}

// Fork creates a workspace from a snapshot and mounts it. With Wait, the ref has Config.Timeout to appear.
func (c *Client) Fork(ctx context.Context, request *tinev1.ForkRequest) (*tinev1.ForkResponse, error) {
	return call(ctx, c, c.service.Fork, request, mutates)
}

// MountWorkspace mounts an existing workspace at its head, or any snapshot read-only.
func (c *Client) MountWorkspace(
	ctx context.Context, request *tinev1.MountWorkspaceRequest,
) (*tinev1.MountWorkspaceResponse, error) {
	return call(ctx, c, c.service.MountWorkspace, request, mutates|reportsProgress)
}

// CreateCheckpoint saves a mount durably. With no changes it confirms the lease and returns the head.
func (c *Client) CreateCheckpoint(
	ctx context.Context, request *tinev1.CreateCheckpointRequest,
) (*tinev1.CreateCheckpointResponse, error) {
	return call(ctx, c, c.service.CreateCheckpoint, request, mutates|reportsProgress)
}

// GetStatus reports a mount's state and one page of its unsaved changes, also during an outage.
func (c *Client) GetStatus(ctx context.Context, request *tinev1.GetStatusRequest) (*tinev1.GetStatusResponse, error) {
	return call(ctx, c, c.selectService(request).GetStatus, request, readsOnly)
}

// Unmount removes a mount and releases its lease. It fails with UnsavedChanges or Busy rather than lose a write.
func (c *Client) Unmount(ctx context.Context, request *tinev1.UnmountRequest) (*tinev1.UnmountResponse, error) {
	return call(ctx, c, c.service.Unmount, request, mutates|reportsProgress)
}

// Discard removes a mount and deletes its unsaved changes, also during an outage.
func (c *Client) Discard(ctx context.Context, request *tinev1.DiscardRequest) (*tinev1.DiscardResponse, error) {
	return call(ctx, c, c.service.Discard, request, mutates)
}

// Rescue saves a fenced mount's contents as a new workspace.
func (c *Client) Rescue(ctx context.Context, request *tinev1.RescueRequest) (*tinev1.RescueResponse, error) {
	return call(ctx, c, c.service.Rescue, request, mutates|reportsProgress)
}

// Restore saves a mount, then sets it to a snapshot in place, as a new checkpoint.
func (c *Client) Restore(ctx context.Context, request *tinev1.RestoreRequest) (*tinev1.RestoreResponse, error) {
	return call(ctx, c, c.service.Restore, request, mutates|reportsProgress)
}

// Advance saves a mount, then moves its tracked files to another commit in place, as a new checkpoint.
func (c *Client) Advance(ctx context.Context, request *tinev1.AdvanceRequest) (*tinev1.AdvanceResponse, error) {
	return call(ctx, c, c.service.Advance, request, mutates|reportsProgress)
}

// ListCheckpoints returns one page of a workspace's history, newest first.
func (c *Client) ListCheckpoints(
	ctx context.Context, request *tinev1.ListCheckpointsRequest,
) (*tinev1.ListCheckpointsResponse, error) {
	return call(ctx, c, c.bulkService.ListCheckpoints, request, readsOnly)
}

// ListWorkspaces returns one page of workspaces, ordered by name.
func (c *Client) ListWorkspaces(
	ctx context.Context, request *tinev1.ListWorkspacesRequest,
) (*tinev1.ListWorkspacesResponse, error) {
	return call(ctx, c, c.bulkService.ListWorkspaces, request, readsOnly)
}

// Diff returns one page of the paths that differ between two snapshots.
func (c *Client) Diff(ctx context.Context, request *tinev1.DiffRequest) (*tinev1.DiffResponse, error) {
	return call(ctx, c, c.selectService(request).Diff, request, readsOnly)
}

// Export writes a snapshot to an empty or new directory.
func (c *Client) Export(ctx context.Context, request *tinev1.ExportRequest) (*tinev1.ExportResponse, error) {
	return call(ctx, c, c.service.Export, request, mutates|reportsProgress)
}

// Delete removes unmounted workspaces and their history.
func (c *Client) Delete(ctx context.Context, request *tinev1.DeleteRequest) (*tinev1.DeleteResponse, error) {
	return call(withFirstSendTime(ctx), c, c.service.Delete, request, mutates|reportsProgress)
}

// UpdateWorkspace changes a workspace's labels and retention.
func (c *Client) UpdateWorkspace(
	ctx context.Context, request *tinev1.UpdateWorkspaceRequest,
) (*tinev1.UpdateWorkspaceResponse, error) {
	return call(withFirstSendTime(ctx), c, c.service.UpdateWorkspace, request, mutates)
}

// Verify reads every object of a snapshot from the store and checks it. Corruption is in the response, not an error.
func (c *Client) Verify(ctx context.Context, request *tinev1.VerifyRequest) (*tinev1.VerifyResponse, error) {
	return call(ctx, c, c.service.Verify, request, readsOnly|reportsProgress)
}

// CollectGarbage runs one garbage collection.
func (c *Client) CollectGarbage(
	ctx context.Context, request *tinev1.CollectGarbageRequest,
) (*tinev1.CollectGarbageResponse, error) {
	return call(ctx, c, c.service.CollectGarbage, request, mutates|reportsProgress)
}

// GetHostStatus describes the host.
func (c *Client) GetHostStatus(
	ctx context.Context, request *tinev1.GetHostStatusRequest,
) (*tinev1.GetHostStatusResponse, error) {
	return call(ctx, c, c.service.GetHostStatus, request, readsOnly)
}

// SetDraining makes the host reject new mounts, or accept them again.
func (c *Client) SetDraining(
	ctx context.Context, request *tinev1.SetDrainingRequest,
) (*tinev1.SetDrainingResponse, error) {
	return call(ctx, c, c.service.SetDraining, request, mutates|reportsProgress)
}

// Upgrade asks for the daemon's worker to be replaced under live mounts.
func (c *Client) Upgrade(ctx context.Context, request *tinev1.UpgradeRequest) (*tinev1.UpgradeResponse, error) {
	return call(ctx, c, c.service.Upgrade, request, mutates)
}
