package cli

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

// shortDigestLength covers "sha256:" and 12 digits.
const shortDigestLength = 19

func newLogCommand(a *application) *cobra.Command {
	command := &cobra.Command{
		Use:   "log [NAME]",
		Short: "Show a workspace's checkpoints, newest first",
		Long: "Shows a workspace's checkpoints, newest first. " +
			"The default is the workspace of the current mount.",
		Example:           "  tine log main -n 10",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(workspaceArgument),
	}
	pages := addPagingFlags(command)
	var selector string
	addSelectorFlag(command, &selector, "checkpoints")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := getArgument(arguments, 0)
		if err := a.expandRefsInCurrentMount(command.Context(), &name); err != nil {
			return err
		}
		checkpoints, err := collectRows(pages, func(size uint32, token string) ([]*tinev1.Checkpoint, string, error) {
			request := &tinev1.ListCheckpointsRequest{Name: name, PageSize: size, PageToken: token, Selector: selector}
			page, err := a.getClient().ListCheckpoints(command.Context(), request)
			return page.GetCheckpoints(), page.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		result := &tinev1.ListCheckpointsResponse{Checkpoints: checkpoints, NextPageToken: pages.token}
		return a.printResult(result, func() {
			header := []any{"REF", "CREATED", "DIGEST", "SOURCE", "MESSAGE"}
			if slices.ContainsFunc(checkpoints, hasLabels) {
				header = append(header, "LABELS")
			}
			table := output.NewTable(a.stdout, header...)
			for _, checkpoint := range checkpoints {
				source := checkpoint.GetForkedFrom()
				if checkpoint.GitCommit != nil && source == "" {
					source = fmt.Sprintf("git:%.12s", checkpoint.GetGitCommit())
				}
				ref := formatRef(checkpoint) + formatCorruption(checkpoint)
				row := []any{
					ref, output.FormatTime(checkpoint.GetCreatedAt().AsTime()),
					fmt.Sprintf("%.*s", shortDigestLength, checkpoint.GetDigest()), source, checkpoint.GetMessage(),
					formatLabels(checkpoint.GetLabels()),
				}
				table.AddRow(row[:len(header)]...)
			}
			table.Flush()
			a.printNextPage(pages)
		})
	}
	return command
}

func hasLabels(checkpoint *tinev1.Checkpoint) bool { return len(checkpoint.GetLabels()) > 0 }
