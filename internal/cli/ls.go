package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

const directoryPageSize = 10_000

func newLsCommand(a *application) *cobra.Command {
	var isLong bool
	command := &cobra.Command{
		Use:   "ls REF [PATH]",
		Short: "List a directory of a snapshot, without a mount",
		Long: "Lists the directory at PATH, which is relative to the snapshot's root.\n" +
			"A directory's name ends in \"/\". A file, and a symlink with no \"/\" after it, is listed itself.",
		Example: "  tine ls main\n  tine ls job@3 src --long",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) == 0 {
				return errors.New("expected a REF; `tine list` lists the workspaces")
			}
			return expectArguments(1, 2)(command, arguments)
		},
		ValidArgsFunction: a.completeArguments(workspaceArgument),
	}
	pages := addPagingFlagsWithLimit(command, 0)
	command.Flags().BoolVarP(&isLong, "long", "l", false, "also print each type, mode, size, mtime and symlink target")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &tinev1.ListDirectoryRequest{Ref: arguments[0]}
		request.FilePath, request.FilePathBytes = encodePath(getArgument(arguments, 1))
		if err := a.expandRefsInCurrentMount(command.Context(), &request.Ref); err != nil {
			return err
		}
		result := &tinev1.ListDirectoryResponse{}
		err := pages.visitPages(directoryPageSize, func(size uint32, token string) (int, string, error) {
			request.PageSize = size
			request.PageToken = token
			page, err := a.getClient().ListDirectory(command.Context(), request)
			if err != nil {
				return 0, "", err
			}
			if a.printsJSON {
				result.Checkpoint = page.GetCheckpoint()
				result.Entries = append(result.Entries, page.GetEntries()...)
			} else {
				err = printEntries(a.stdout, page.GetEntries(), isLong)
			}
			return len(page.GetEntries()), page.GetNextPageToken(), err
		})
		if err != nil {
			return err
		}
		result.NextPageToken = pages.token
		return a.printResult(result, func() { a.printNextPage(pages) })
	}
	return command
}

// printEntries has columns of a fixed width, so that each page can be printed as it arrives.
func printEntries(writer io.Writer, entries []*tinev1.Entry, isLong bool) error {
	buffered := bufio.NewWriter(writer)
	for _, entry := range entries {
		name := quoteName(entry.GetName(), entry.GetNameBytes())
		if entry.GetType() == "directory" {
			name += "/"
		}
		if !isLong {
			fmt.Fprintln(buffered, name)
			continue
		}
		if entry.Target != nil {
			name += " -> " + quoteName(entry.GetTarget(), entry.GetTargetBytes())
		}
		modifiedAt := "-"
		if entry.GetModifiedAt() != nil {
			modifiedAt = output.FormatTime(entry.GetModifiedAt().AsTime())
		}
		fmt.Fprintf(buffered, "%-9s  %04o  %12d  %-19s  %s\n",
			entry.GetType(), entry.GetMode(), entry.GetSize(), modifiedAt, name)
	}
	return buffered.Flush()
}

// quoteName formats a name that a response has as text, and also as exact bytes if it is not UTF-8.
func quoteName(text string, exact []byte) string { return output.Quote(cmp.Or(string(exact), text)) }
