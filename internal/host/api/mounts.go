package api

import (
	"cmp"
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
)

// Fork implements the API.
func (s *Service) Fork(
	ctx context.Context, request *connect.Request[tinev1.ForkRequest],
) (*connect.Response[tinev1.ForkResponse], error) {
	options, err := convertOptions(request.Msg.GetWorkspaceOptions())
	if err := cmp.Or(err, s.checkHostName(request.Msg.GetHost())); err != nil {
		return nil, err
	}
	info, err := s.Mounts.Fork(ctx, getCall(ctx), request.Msg, options)
	if !request.Msg.GetNoMount() {
		s.recent.recordUse(request.Msg.GetRef(), err)
	}
	return connect.NewResponse(&tinev1.ForkResponse{
		Mount: convertMount(info), Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// MountWorkspace implements the API.
func (s *Service) MountWorkspace(
	ctx context.Context, request *connect.Request[tinev1.MountWorkspaceRequest],
) (*connect.Response[tinev1.MountWorkspaceResponse], error) {
	if err := s.checkHostName(request.Msg.GetHost()); err != nil {
		return nil, err
	}
	info, err := s.Mounts.MountWorkspace(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.MountWorkspaceResponse{
		Mount: convertMount(info), Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// CreateCheckpoint implements the API.
func (s *Service) CreateCheckpoint(
	ctx context.Context, request *connect.Request[tinev1.CreateCheckpointRequest],
) (*connect.Response[tinev1.CreateCheckpointResponse], error) {
	if err := limits.CheckCheckpointLabels(request.Msg.GetLabels()); err != nil {
		return nil, err
	}
	result, err := s.Mounts.CreateCheckpoint(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.CreateCheckpointResponse{
		Checkpoint: convertCheckpoint(result.Checkpoint), UploadedBytes: result.UploadedBytes,
		Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// Rescue implements the API.
func (s *Service) Rescue(
	ctx context.Context, request *connect.Request[tinev1.RescueRequest],
) (*connect.Response[tinev1.RescueResponse], error) {
	result, err := s.Mounts.Rescue(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.RescueResponse{
		Checkpoint: convertCheckpoint(result.Checkpoint), UploadedBytes: result.UploadedBytes,
		Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// Unmount implements the API.
func (s *Service) Unmount(
	ctx context.Context, request *connect.Request[tinev1.UnmountRequest],
) (*connect.Response[tinev1.UnmountResponse], error) {
	result, err := s.Mounts.Unmount(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.UnmountResponse{
		Usage:      getCall(ctx).Usage,
		Checkpoint: convertCheckpoint(result.Checkpoint), UploadedBytes: result.UploadedBytes,
		Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// Restore implements the API.
func (s *Service) Restore(
	ctx context.Context, request *connect.Request[tinev1.RestoreRequest],
) (*connect.Response[tinev1.RestoreResponse], error) {
	result, err := s.Mounts.Restore(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.RestoreResponse{
		Checkpoint: convertCheckpoint(result.Checkpoint), Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// Advance implements the API.
func (s *Service) Advance(
	ctx context.Context, request *connect.Request[tinev1.AdvanceRequest],
) (*connect.Response[tinev1.AdvanceResponse], error) {
	result, err := s.Mounts.Advance(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.AdvanceResponse{
		Checkpoint: convertCheckpoint(result.Checkpoint), Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// Discard implements the API.
func (s *Service) Discard(
	ctx context.Context, request *connect.Request[tinev1.DiscardRequest],
) (*connect.Response[tinev1.DiscardResponse], error) {
	err := s.Mounts.Discard(ctx, getCall(ctx), request.Msg)
	return connect.NewResponse(&tinev1.DiscardResponse{Usage: getCall(ctx).Usage}), err
}

// GetStatus implements the API.
func (s *Service) GetStatus(
	ctx context.Context, request *connect.Request[tinev1.GetStatusRequest],
) (*connect.Response[tinev1.GetStatusResponse], error) {
	page, err := parseStatusPage(request.Msg.GetPageSize(), request.Msg.GetPageToken())
	if err != nil {
		return nil, err
	}
	status, err := s.Mounts.GetStatus(ctx, getCall(ctx), request.Msg.GetMount(), page)
	if err != nil {
		return nil, err
	}
	status.Head = s.refreshStagedHead(ctx, status.Head)
	return connect.NewResponse(&tinev1.GetStatusResponse{
		Mount:                 convertMount(status.Info),
		Reason:                status.Reason,
		GraceRemainingSeconds: status.GraceRemaining.Seconds(),
		LayerBytes:            uint64(status.LayerBytes),
		HasExcludedFiles: len(status.ExcludedChanges) > 0 || status.IsExcludedIncomplete ||
			page.Excluded.After != nil,
		ExcludedChanges:          convertChanges(status.ExcludedChanges),
		ExcludedChangesTruncated: status.IsExcludedIncomplete || status.HasMoreExcluded,
		Changes:                  convertChanges(status.Changes),
		ChangesTruncated:         status.IsIncomplete || status.HasMoreChanges,
		NextPageToken:            formatStatusToken(page, status),
		Reads:                    mount.ConvertReads(status.Reads),
		MountOptions:             describeMountOptions(ctx, status.Info),
		CopyUpCount:              uint64(status.CopyUps.FileCount),
		CopyUpBytes:              uint64(status.CopyUps.ByteCount),
		Warnings:                 getCall(ctx).GetWarnings(),
	}), nil
}

// refreshTimeout keeps status fast at the start of a control outage.
const refreshTimeout = time.Second

// refreshStagedHead returns the catalog's copy of a head that was staged when it was published, or else head.
func (s *Service) refreshStagedHead(ctx context.Context, head *controlv1.Checkpoint) *controlv1.Checkpoint {
	if !head.GetIncomplete() || !s.Keeper.GetStatus().IsReachable {
		return head
	}
	ctx, cancel := context.WithTimeout(ctx, refreshTimeout)
	defer cancel()
	current, err := s.Catalog.Resolve(ctx, getCall(ctx), checkpoint.FormatRef(head))
	if err != nil || !checkpoint.IsSame(current, head) {
		return head
	}
	return current
}
