package scenario

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/test/fault/history"
	"github.com/nuvola-labs/tine/test/fault/inject"
)

// visitKeptLayers calls visit for each layer that a host keeps for a rescue after its unmount.
func visitKeptLayers(
	ctx context.Context, hosts []*inject.Node, visit func(*client.Client, *tinev1.Workspace) error,
) (err error) {
	for _, node := range hosts {
		host := client.New(client.Config{Socket: node.Socket})
		listing, listErr := host.ListWorkspaces(ctx, &tinev1.ListWorkspacesRequest{Local: true})
		err = errors.Join(err, listErr)
		for _, mount := range listing.GetWorkspaces() {
			if mount.GetPath() == "" && mount.GetState() == "fenced" && mount.GetMountedAt() != nil {
				err = errors.Join(err, visit(host, mount))
			}
		}
		host.Close()
	}
	return err
}

// checkNoKeptLayer fails if a host has a kept layer that no old disk can have brought back. The traffic never writes to
// a layer after its unmount.
func checkNoKeptLayer(ctx context.Context, cluster *inject.Cluster) error {
	operations, err := cluster.LoadFaults()
	for _, node := range cluster.Hosts {
		returnTime := findOldDiskReturn(operations, node)
		checkLayer := func(host *client.Client, mount *tinev1.Workspace) error {
			if isRevived, err := isRevivedLayer(ctx, host, mount, returnTime); isRevived || err != nil {
				return err
			}
			return fmt.Errorf("the layer of workspace %q was kept after its unmount", mount.GetName())
		}
		err = errors.Join(err, visitKeptLayers(ctx, []*inject.Node{node}, checkLayer))
	}
	return err
}

// isRevivedLayer reports whether an old disk, which returned at returnTime, has brought a kept layer back after the
// catalog had released its mount.
func isRevivedLayer(
	ctx context.Context, host *client.Client, mount *tinev1.Workspace, returnTime time.Time,
) (bool, error) {
	if mount.GetMountedAt().AsTime().After(returnTime) {
		return false, nil
	}
	status, err := host.GetStatus(ctx, &tinev1.GetStatusRequest{Mount: mount.GetName()})
	return strings.Contains(status.GetReason(), "no record of this mount"), err
}

// findOldDiskReturn returns when node last returned on an old disk, or the zero time if it never did.
func findOldDiskReturn(operations []*history.Operation, node *inject.Node) (returnTime time.Time) {
	for _, o := range operations {
		if o.Fault != nil && o.Fault.Name == "host-old-disk" && o.Result != nil &&
			slices.Contains(o.Fault.Nodes, node.Name) {
			returnTime = time.Now().Add(o.Result.Time.SinceBoot - history.GetTimeSinceBoot())
		}
	}
	return returnTime
}

// discardKeptLayers discards the kept layers of mounts from before restoreTime. A restored catalog may lack the last
// checkpoint of a layer that still awaits its deletion, and the host then rightly keeps that layer for a rescue.
func discardKeptLayers(ctx context.Context, hosts []*inject.Node, restoreTime time.Time) error {
	return visitKeptLayers(ctx, hosts, func(host *client.Client, mount *tinev1.Workspace) error {
		if mount.GetMountedAt().AsTime().After(restoreTime) {
			return nil
		}
		_, err := host.Discard(ctx, &tinev1.DiscardRequest{Mount: mount.GetName()})
		return err
	})
}

// discardRevivedLayers discards the kept layers that a host may have from its return on an old disk. The recorder
// discards the other mounts of that disk by their paths, which a kept layer lacks.
func discardRevivedLayers(ctx context.Context, cluster *inject.Cluster, operations []*history.Operation) (err error) {
	for _, node := range cluster.Hosts {
		returnTime := findOldDiskReturn(operations, node)
		discardLayer := func(host *client.Client, mount *tinev1.Workspace) error {
			isRevived, err := isRevivedLayer(ctx, host, mount, returnTime)
			if isRevived {
				_, err = host.Discard(ctx, &tinev1.DiscardRequest{Mount: mount.GetName()})
			}
			return err
		}
		err = errors.Join(err, visitKeptLayers(ctx, []*inject.Node{node}, discardLayer))
	}
	return err
}
