package cli

import (
	"fmt"
	"os/user"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newListCommand(a *application) *cobra.Command {
	request := &tinev1.ListWorkspacesRequest{}
	command := &cobra.Command{
		Use:     "list",
		Short:   "List workspaces",
		Example: "  tine list --selector team=search --older-than 7d\n  tine list --local",
		Args:    cobra.NoArgs,
	}
	addSelectionFlags(command, &request.Selector, &request.OlderThan)
	command.Flags().BoolVar(&request.Local, "local", false, "list this host's mounts and kept layers instead")
	pages := addPagingFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		workspaces, err := collectRows(pages, func(size uint32, token string) ([]*tinev1.Workspace, string, error) {
			request.PageSize = size
			request.PageToken = token
			page, err := a.getClient().ListWorkspaces(command.Context(), request)
			return page.GetWorkspaces(), page.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		result := &tinev1.ListWorkspacesResponse{Workspaces: workspaces, NextPageToken: pages.token}
		return a.printResult(result, func() {
			if request.Local {
				a.printLocalWorkspaces(workspaces)
			} else {
				a.printWorkspaces(workspaces...)
			}
			a.printNextPage(pages)
		})
	}
	return command
}

func (a *application) printLocalWorkspaces(workspaces []*tinev1.Workspace) {
	table := output.NewTable(a.stdout, "NAME", "HEAD", "STATE", "AGE", "OWNER", "PID", "PATH")
	for _, workspace := range workspaces {
		var age, owner, processID string
		if mountedAt := workspace.GetMountedAt(); mountedAt != nil {
			age = formatSeconds(max(time.Since(mountedAt.AsTime()).Seconds(), 0))
		}
		if workspace.OwnerUid != nil {
			owner = formatUser(workspace.GetOwnerUid())
		}
		if workspace.OwnerPid != nil {
			processID = fmt.Sprint(workspace.GetOwnerPid())
		}
		table.AddRow(workspace.GetName(), workspace.GetHead().GetSequence(), workspace.GetState(),
			age, owner, processID, workspace.GetPath())
	}
	table.Flush()
}

func formatUser(uid uint32) string {
	if account, err := user.LookupId(fmt.Sprint(uid)); err == nil {
		return account.Username
	}
	return fmt.Sprint(uid)
}

func (a *application) printWorkspaces(workspaces ...*tinev1.Workspace) {
	table := output.NewTable(a.stdout, "NAME", "HEAD", "SAVED", "STORED", "HOLDER", "RETENTION", "LABELS")
	for _, workspace := range workspaces {
		sequence := ""
		savedAt := ""
		if head := workspace.GetHead(); head != nil {
			sequence = fmt.Sprint(head.GetSequence(), formatCorruption(head))
			savedAt = output.FormatTime(head.GetCreatedAt().AsTime())
		}
		var stored string
		if workspace != nil && workspace.StoredBytes != nil {
			stored = output.FormatBytes(workspace.GetStoredBytes())
		}
		table.AddRow(workspace.GetName(), sequence, savedAt, stored, workspace.GetHolder(),
			formatRetention(workspace), formatLabels(workspace.GetLabels()))
	}
	table.Flush()
}

func formatRetention(workspace *tinev1.Workspace) string {
	var rules []string
	if workspace.GetProtected() {
		rules = append(rules, "protected")
	}
	if workspace.GetKeepLast() > 0 {
		rules = append(rules, fmt.Sprint("keep-last=", workspace.GetKeepLast()))
	}
	if ttl := workspace.GetTtl().AsDuration(); ttl > 0 {
		rules = append(rules, fmt.Sprint("ttl=", ttl))
	}
	return strings.Join(rules, ",")
}
