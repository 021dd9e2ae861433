package cli

import (
	"context"
	"fmt"
	"strings"
	"time"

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
	summary.AddRow("Catalog size", formatCatalogSize(status))
	summary.AddRow(
		"Store", fmt.Sprintf("%d packs, %s", status.GetPackCount(), output.FormatBytes(status.GetPackBytes())),
	)
	summary.AddRow("Collection", formatCollectionState(status.GetCollectionSuspended()))
	if backup := status.GetBackup(); backup != nil {
		summary.AddRow("Backup", formatBackupState(backup))
	}
	summary.AddRow("Scrub", formatScrubState(status.GetScrub()))
	if status.GetStoreError() != "" {
		summary.AddRow("Store error", status.GetStoreError())
	}
	if status.GetAuditing() {
		summary.AddRow("Audit", "checking the checkpoints from before the restore")
	}
	if refs := status.GetUnreadableCheckpoints(); len(refs) > 0 {
		summary.AddRow("Unreadable", strings.Join(refs, " "))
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

func formatCatalogSize(status *controlv1.GetClusterStatusResponse) string {
	text := fmt.Sprintf("%s, with %s free on the leader's disk", output.FormatBytes(status.GetCatalogBytes()),
		output.FormatBytes(status.GetDiskFreeBytes()))
	if growth := status.GetCatalogGrowthBytesPerDay(); growth >= 1 {
		text += fmt.Sprintf("; growing by %s a day, which fills that in %.0f days", output.FormatBytes(uint64(growth)),
			float64(status.GetDiskFreeBytes())/growth)
	}
	return text
}

func formatBackupState(status *controlv1.BackupStatus) string {
	parts := []string{"up to date"}
	if status.GetLagSeconds() > 0 {
		parts[0] = formatSeconds(status.GetLagSeconds()) + " behind"
	}
	if changedAt := status.GetNewestChangeAt(); changedAt != nil {
		age := max(time.Since(changedAt.AsTime()), 0)
		parts = append(parts, "its newest change was "+formatSeconds(age.Seconds())+" ago")
	}
	if status.GetError() != "" {
		parts = append(parts, status.GetError())
	}
	return strings.Join(parts, "; ")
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

func formatScrubState(status *controlv1.ScrubStatus) string {
	var parts []string
	if !status.GetEnabled() {
		parts = append(parts, "off")
	} else if status.GetRunning() {
		parts = append(parts, fmt.Sprintf("running, %d packs checked", status.GetCheckedPackCount()))
	}
	if age := status.GetLastPassAgeSeconds(); age != 0 {
		parts = append(parts, fmt.Sprintf("the last pass began %s ago and took %s",
			formatSeconds(age), formatSeconds(status.GetLastPassSeconds())))
	} else {
		parts = append(parts, "no pass has ended")
	}
	if count := status.GetSuspectPackCount(); count > 0 {
		parts = append(parts, fmt.Sprintf("%d suspect packs", count))
	}
	if status.GetSearching() {
		parts = append(parts, "searching for corrupt checkpoints")
	}
	return strings.Join(parts, "; ")
}
