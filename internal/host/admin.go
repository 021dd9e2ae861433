package host

import (
	"cmp"
	"context"
	"os"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

const maxConcurrentDrains = 8

// GetHostStatus implements the API.
func (d *daemon) GetHostStatus(context.Context, *connect.Request[tinev1.GetHostStatusRequest]) (*connect.Response[tinev1.GetHostStatusResponse], error) {
	host, status := d.getHost(), d.keeper.GetStatus()
	return connect.NewResponse(&tinev1.GetHostStatusResponse{
		Name: d.identity.Name, HostId: host.ID, ClusterId: host.ClusterID, Version: d.config.Version, WorkerPid: int64(os.Getpid()),
		Connected: status.Err == nil, GraceRemainingSeconds: status.Deadline.GetRemaining().Seconds(), Draining: host.IsDraining,
		MountCount: uint64(len(d.mounts.list())), PeerCount: d.peerCount.Load(), UpgradeError: d.worker.UpgradeError,
	}), nil
}

func checkRoot(ctx context.Context, action string) error {
	if identity := getCall(ctx).identity; !identity.IsRoot() {
		return errcode.PermissionDenied.Errorf("only root may %s, not uid %d", action, identity.UID)
	}
	return nil
}

// SetDraining implements the API.
func (d *daemon) SetDraining(ctx context.Context, request *connect.Request[tinev1.SetDrainingRequest]) (*connect.Response[tinev1.SetDrainingResponse], error) {
	if err := checkRoot(ctx, "drain or resume a host"); err != nil {
		return nil, err
	}
	d.hostMutex.Lock()
	updated := d.host
	updated.IsDraining = request.Msg.GetDraining()
	err := d.records.SaveHost(updated)
	if err == nil {
		d.host = updated
	}
	d.hostMutex.Unlock()
	if err == nil && updated.IsDraining && request.Msg.GetUnmount() {
		d.unmountIdle(ctx)
	}
	return connect.NewResponse(&tinev1.SetDrainingResponse{MountCount: uint64(len(d.mounts.list()))}), err
}

// unmountIdle saves every mount without stopping its writers, and unmounts those that nothing uses.
func (d *daemon) unmountIdle(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentDrains)
	for _, m := range d.mounts.list() {
		group.Go(func() error {
			err := m.runLocked(ctx, func(ctx context.Context) (err error) {
				if m.getState() == stateWritable {
					_, err = d.saveMount(ctx, m, saveOptions{message: "host drain"})
				}
				return err
			})
			if err == nil {
				_, err = d.unmount(ctx, m, &tinev1.UnmountRequest{})
			}
			if err != nil {
				d.logger.Info("drain leaves a mount", "workspace", m.getName(), "reason", err)
			}
			getCall(ctx).reportProgress(1, 0)
			return nil
		})
	}
	_ = group.Wait() // The goroutines report their own errors.
}

// Upgrade implements the API.
func (d *daemon) Upgrade(ctx context.Context, request *connect.Request[tinev1.UpgradeRequest]) (*connect.Response[tinev1.UpgradeResponse], error) {
	err := checkRoot(ctx, "upgrade a host")
	if err == nil {
		err = d.worker.RequestUpgrade(cmp.Or(request.Msg.GetBinaryPath(), d.config.WorkerCommand[0]))
	}
	return connect.NewResponse(&tinev1.UpgradeResponse{}), err
}
