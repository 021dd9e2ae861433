package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/types/known/durationpb"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/node/config"
	"github.com/nuvola-labs/tine/internal/protocol/pki"
)

func newClusterCommand(a *application) *cobra.Command {
	command := &cobra.Command{Use: "cluster", Short: "Set up and operate a cluster"}
	addGroup(
		command,
		"Setup",
		newClusterInitCommand(a),
		newClusterIssueCommand(a),
		newClusterBootstrapCommand(a),
		newClusterRotateCommand(a),
	)
	addGroup(
		command,
		"On a running cluster",
		newClusterStatusCommand(a),
		newRemoveHostCommand(a),
		newAddServerCommand(a),
		newRemoveServerCommand(a),
		newBackupCommand(a),
		newRetentionCommand(a),
		newSetCollectionCommand(
			a, &cobra.Command{Use: "suspend-gc", Short: "Stop deleting packs, expiry and retention"}, true,
		),
		newSetCollectionCommand(
			a, &cobra.Command{Use: "resume-gc", Short: "Resume collection after suspend-gc, recover or restore"}, false,
		),
	)
	addGroup(command, "On a stopped server", newClusterRecoverCommand(a), newClusterRestoreCommand(a))
	return command
}

func newRemoveHostCommand(a *application) *cobra.Command {
	call := &controlCall{}
	command := &cobra.Command{
		Use:   "remove-host {NAME | ID | --lapsed-for DURATION}",
		Short: "Drop a lost host's leases and pins, and reject it from now on",
		Long: `Drops a host's leases and pins, and rejects its id and certificate from now on.
Unsaved changes on that host can be rescued only until their snapshots are collected.
To retire a live host, run tine host drain --unmount first.
With --dir, that directory issues no further secret for the host.

--lapsed-for drops the leases and pins of all hosts that have been gone for that long, and rejects none of them.`,
		Example: "  tine cluster remove-host --dir prod host17\n  tine cluster remove-host --lapsed-for 24h",
		Args:    expectArguments(0, 1),
	}
	request := &controlv1.RemoveHostRequest{}
	var lapsedFor time.Duration
	command.Flags().Var((*config.Duration)(&lapsedFor), "lapsed-for", "remove the hosts that lapsed this long ago")
	command.Flags().BoolVar(&request.AllowUnregistered, "unregistered", false,
		"reject the certificate NAME even if tine cluster status lists no such host")
	command.Flags().BoolVar(&request.AllIds, "all-ids", false,
		"remove every host with the certificate NAME, if there are several")
	addRequestIDFlag(command, &call.requestID)
	return bindControlAction(a, command, call, func(ctx context.Context) (*controlv1.RemoveHostResponse, error) {
		request.RequestId = call.requestID
		request.Host = getArgument(call.arguments, 0)
		if command.Flags().Changed("lapsed-for") {
			request.LapsedFor = durationpb.New(lapsedFor)
		}
		if (request.GetHost() == "") == (request.GetLapsedFor() == nil) {
			return nil, errcode.InvalidArgument.Errorf("expected either a host's NAME or ID, or --lapsed-for")
		}
		response, err := call.service.RemoveHost(ctx, request)
		if err != nil {
			return nil, err
		}
		return response, call.markRemoved(pki.RoleHost, response.GetRejectedNames()...)
	}, func(response *controlv1.RemoveHostResponse) {
		removed := cmp.Or(request.GetHost(), fmt.Sprintf("%d hosts", len(response.GetHostIds())))
		a.printLine("Removed %s and released %d mounts", removed, response.GetReleasedMountCount())
		if response.GetHasMore() {
			a.printLine("More hosts may match; run the command again")
		}
	})
}

func newAddServerCommand(a *application) *cobra.Command {
	call := &controlCall{}
	return bindControlAction(a, &cobra.Command{
		Use:   "add-server NAME=HOST:PORT",
		Short: "Add a server, which votes once it has caught up",
		Long: "Adds a server. Issue its certificate and start it on an empty data directory first.\n" +
			"Then add it to `servers` in every node's configuration.",
		Example: `  tine cluster issue --dir prod --role server server6
  tine cluster add-server server6=10.0.0.6:7400`,
		Args: expectArguments(1, 1),
	}, call, func(ctx context.Context) (*controlv1.AddServerResponse, error) {
		members, err := config.ParseMembers(call.arguments)
		if err != nil {
			return nil, err
		}
		return call.service.AddServer(ctx, &controlv1.AddServerRequest{
			Name:    members[0].Name,
			Address: members[0].Address,
		})
	}, func(*controlv1.AddServerResponse) { a.printLine("Added %s", call.arguments[0]) })
}

func newRemoveServerCommand(a *application) *cobra.Command {
	call := &controlCall{}
	return bindControlAction(a, &cobra.Command{
		Use:     "remove-server NAME",
		Short:   "Remove a server from the control service",
		Example: "  tine cluster remove-server --dir prod server2",
		Args:    expectArguments(1, 1),
	}, call, func(ctx context.Context) (*controlv1.RemoveServerResponse, error) {
		response, err := call.service.RemoveServer(ctx, &controlv1.RemoveServerRequest{Name: call.arguments[0]})
		if err != nil {
			return nil, err
		}
		return response, call.markRemoved(pki.RoleServer, call.arguments[0])
	}, func(*controlv1.RemoveServerResponse) { a.printLine("Removed %s", call.arguments[0]) })
}

func newBackupCommand(a *application) *cobra.Command {
	call := &controlCall{}
	return bindControlAction(a, &cobra.Command{
		Use:   "backup",
		Short: "Write the catalog to the object store now",
		Long: "Writes a full copy of the catalog to the object store. The service backs up its changes by itself. " +
			"--timeout limits the whole backup.",
		Example: "  tine cluster backup --timeout 30m",
	}, call, func(ctx context.Context) (*controlv1.BackupResponse, error) {
		return call.service.Backup(ctx, &controlv1.BackupRequest{})
	}, func(response *controlv1.BackupResponse) {
		a.printLine("Wrote backup %s (%s)", response.GetName(), output.FormatBytes(response.GetSize()))
	})
}

func newSetCollectionCommand(a *application, command *cobra.Command, isSuspended bool) *cobra.Command {
	call := &controlCall{}
	addRequestIDFlag(command, &call.requestID)
	return bindControlAction(a, command, call, func(ctx context.Context) (*controlv1.SetCollectionResponse, error) {
		return call.service.SetCollection(ctx, &controlv1.SetCollectionRequest{
			RequestId: call.requestID,
			Suspended: isSuspended,
		})
	}, func(*controlv1.SetCollectionResponse) {
		a.printLine("Garbage collection is %s", formatCollectionState(isSuspended))
	})
}

func formatCollectionState(isSuspended bool) string {
	if isSuspended {
		return "suspended"
	}
	return "active"
}
