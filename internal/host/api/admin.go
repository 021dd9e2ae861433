package api

import (
	"cmp"
	"context"
	"os"
	"strings"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// GetHostStatus implements the API.
func (s *Service) GetHostStatus(
	ctx context.Context, _ *connect.Request[tinev1.GetHostStatusRequest],
) (*connect.Response[tinev1.GetHostStatusResponse], error) {
	host := s.Host.Get()
	status := s.Keeper.GetStatus()
	return connect.NewResponse(&tinev1.GetHostStatusResponse{
		Name: s.HostName, HostId: host.ID, ClusterId: host.ClusterID, Version: s.Version, WorkerPid: int64(os.Getpid()),
		Connected: status.Err == nil, GraceRemainingSeconds: status.Deadline.GetRemaining().Seconds(),
		Draining:   host.IsDraining,
		MountCount: uint64(s.Mounts.CountPresent()), PeerCount: s.Data.GetPeerCount(),
		UpgradeError: s.Worker.UpgradeError, Placement: s.describePlacement(ctx),
		Trunks:          convertTrunks(s.Data.Profiles.ListTrunks()),
		ConnectionError: formatError(status.Err), StoreError: formatError(s.Data.Store.GetRejection()),
	}), nil
}

func formatError(err error) *string {
	if err == nil {
		return nil
	}
	return new(strings.ToValidUTF8(err.Error(), "\uFFFD"))
}

func checkRoot(ctx context.Context, action string) error {
	if identity := getCall(ctx).Identity; !identity.IsRoot() {
		return errcode.PermissionDenied.Errorf("only root may %s, not uid %d", action, identity.UID)
	}
	return nil
}

// SetDraining implements the API.
func (s *Service) SetDraining(
	ctx context.Context, request *connect.Request[tinev1.SetDrainingRequest],
) (*connect.Response[tinev1.SetDrainingResponse], error) {
	if err := checkRoot(ctx, "drain or resume a host"); err != nil {
		return nil, err
	}
	err := s.Host.SetDraining(request.Msg.GetDraining())
	if err == nil && request.Msg.GetDraining() && request.Msg.GetUnmount() {
		err = s.Mounts.UnmountIdle(ctx, getCall(ctx))
	}
	s.Mounts.WarnOfUnverifiedLayers(getCall(ctx))
	return connect.NewResponse(&tinev1.SetDrainingResponse{
		MountCount: uint64(s.Mounts.CountRemaining()), Warnings: getCall(ctx).GetWarnings(),
	}), err
}

// Upgrade implements the API.
func (s *Service) Upgrade(
	ctx context.Context, request *connect.Request[tinev1.UpgradeRequest],
) (*connect.Response[tinev1.UpgradeResponse], error) {
	err := checkRoot(ctx, "upgrade a host")
	if err == nil {
		err = s.Worker.RequestUpgrade(cmp.Or(request.Msg.GetBinaryPath(), s.WorkerPath))
	}
	return connect.NewResponse(&tinev1.UpgradeResponse{}), err
}
