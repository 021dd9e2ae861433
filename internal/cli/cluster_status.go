package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newClusterStatusCommand(a *application) *cobra.Command {
	call := &controlCall{}
	return bindControlAction(a, &cobra.Command{
		Use:     "status",
		Short:   "Show the servers, the hosts and the size of the catalog",
		Example: "  tine cluster status\n  tine cluster status --dir prod --json",
	}, call, func(ctx context.Context) (*controlv1.GetClusterStatusResponse, error) {
		return call.service.GetClusterStatus(ctx, &controlv1.GetClusterStatusRequest{})
	}, a.printClusterStatus)
}

func (a *application) printClusterStatus(status *controlv1.GetClusterStatusResponse) {
	summary := output.NewTable(a.stdout)
	summary.AddRow("Cluster", status.GetClusterId())
	summary.AddRow("Leader", fmt.Sprintf("%s, term %d", status.GetLeaderName(), status.GetTerm()))
	summary.AddRow("Grace window", formatSeconds(status.GetGraceSeconds()))
	summary.AddRow(
		"Catalog",
		fmt.Sprintf("%d workspaces, %d checkpoints", status.GetWorkspaceCount(), status.GetCheckpointCount()),
	)
	summary.AddRow(
		"Store", fmt.Sprintf("%d packs, %s", status.GetPackCount(), output.FormatBytes(status.GetPackBytes())),
	)
	summary.AddRow("Collection", formatCollectionState(status.GetCollectionSuspended()))
	if status.GetStoreError() != "" {
		summary.AddRow("Store error", status.GetStoreError())
	}
	if status.GetAuditing() {
		summary.AddRow("Audit", "checking the checkpoints from before the restore")
	}
	if count := status.GetCorruptCheckpointCount(); count > 0 {
		refs := strings.Join(status.GetCorruptCheckpoints(), " ")
		summary.AddRow("Corrupt", fmt.Sprintf("%d checkpoints: %s", count, refs))
	}
	addStagingRows(summary, status.GetStaging(), status.GetServers())
	summary.Flush()

	a.printLine("")
	servers := output.NewTable(a.stdout, "SERVER", "ADDRESS", "STATE", "LOG INDEX")
	for _, server := range status.GetServers() {
		servers.AddRow(server.GetName(), server.GetAddress(), server.GetState(), server.GetMatchIndex())
	}
	servers.Flush()

	a.printLine("")
	hosts := output.NewTable(a.stdout, "HOST", "ID", "ADDRESS", "LEASE", "MOUNTS", "LAST CONTACT")
	for _, host := range status.GetHosts() {
		lease := "held"
		if host.GetLapsed() {
			lease = "lapsed"
		}
		hosts.AddRow(
			host.GetName(), host.GetId(), host.GetPeerAddress(), lease, host.GetMountCount(),
			formatSeconds(host.GetIdleSeconds())+" ago",
		)
	}
	hosts.Flush()
}

func addStagingRows(summary *output.Table, staging *controlv1.StagingStatus, servers []*controlv1.ServerStatus) {
	if staging == nil {
		return
	}
	text := fmt.Sprintf("%d packs, %s of %s", staging.GetPackCount(), output.FormatBytes(staging.GetPackBytes()),
		output.FormatBytes(staging.GetCapacityBytes()))
	if staging.GetPackCount() > 0 {
		text += ", the oldest for " + formatSeconds(staging.GetOldestSeconds())
	}
	if staging.SecondsLeft != nil {
		text += "; full in " + formatSeconds(staging.GetSecondsLeft())
	}
	summary.AddRow("Staged", text)
	var usedBytes uint64
	for _, server := range servers {
		usedBytes = max(usedBytes, server.GetStagingUsedBytes())
	}
	if usedBytes > 0 {
		summary.AddRow("Staging files", output.FormatBytes(usedBytes)+" in use in the fullest, with unpublished packs")
	}
	if refs := staging.GetStuckRefs(); len(refs) > 0 {
		summary.AddRow("Cannot flush", strings.Join(refs, " "))
	}
	if refs := staging.GetRolledBackRefs(); len(refs) > 0 {
		summary.AddRow("Rolled back", strings.Join(refs, " "))
	}
}
