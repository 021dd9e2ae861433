package cli

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newDiffCommand(a *application) *cobra.Command {
	request := &tinev1.DiffRequest{}
	var printsPatch bool
	var maxBytes uint64
	command := &cobra.Command{
		Use:   "diff [REF [REF]] [-- PATH...]",
		Short: "Show the paths that differ between two snapshots",
		Long: "Shows what changed from the first REF to the second. " +
			"One REF is compared with the checkpoint before it.\n" +
			"The default is the head of the current mount; `tine status` shows its unsaved changes.\n" +
			"A PATH is a file or a directory, relative to the snapshot's root. After two REFs the -- is optional.",
		Example: `  tine diff job
  tine diff attempt-1 attempt-2 --stat -- src docs
  tine diff job@start job --patch | git apply`,
		Args: func(command *cobra.Command, arguments []string) error {
			if count := command.ArgsLenAtDash(); count > 2 {
				return fmt.Errorf("accepts at most 2 refs before --, received %d", count)
			}
			return expectArguments(0, len(arguments))(command, arguments)
		},
		ValidArgsFunction: a.completeArguments(workspaceArgument, workspaceArgument),
	}
	pages := addPagingFlagsWithLimit(command, 0)
	command.Flags().BoolVarP(&printsPatch, "patch", "p", false, "print a patch for git apply")
	command.Flags().BoolVar(&request.Stat, "stat", false, "count each file's added and deleted lines")
	addSizeFlag(command, &maxBytes, "max-bytes",
		"with --patch, leave out the files that do not fit into this `size`, and then fail with their names")
	for _, name := range []string{"stat", "limit", "page-token"} {
		command.MarkFlagsMutuallyExclusive("patch", name)
	}
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if maxBytes > 0 && !printsPatch {
			return errcode.InvalidArgument.Errorf("--max-bytes needs --patch; --limit bounds a list of paths")
		}
		if err := a.parseDiffArguments(command, arguments, request); err != nil {
			return err
		}
		if !printsPatch {
			return a.printDiff(command, request, pages)
		}
		return a.printPatch(command, &tinev1.StreamPatchRequest{
			OldRef: request.GetOldRef(), NewRef: request.GetNewRef(), MaxBytes: maxBytes,
			FilePaths: request.GetFilePaths(), FilePathsBytes: request.GetFilePathsBytes(),
		})
	}
	return command
}

// encodePaths divides paths into those that are UTF-8 and the others.
func encodePaths(paths []string) (texts []string, others [][]byte) {
	for _, path := range paths {
		if text, exact := encodePath(path); exact == nil {
			texts = append(texts, text)
		} else {
			others = append(others, exact)
		}
	}
	return texts, others
}

// parseDiffArguments sets the refs and the paths of request.
func (a *application) parseDiffArguments(
	command *cobra.Command, arguments []string, request *tinev1.DiffRequest,
) error {
	refCount := command.ArgsLenAtDash()
	if refCount < 0 {
		refCount = min(len(arguments), 2)
	}
	request.FilePaths, request.FilePathsBytes = encodePaths(arguments[refCount:])
	if refCount < 2 {
		request.NewRef = getArgument(arguments[:refCount], 0)
		return a.expandRefsInCurrentMount(command.Context(), &request.NewRef)
	}
	request.OldRef = arguments[0]
	request.NewRef = arguments[1]
	return a.expandRefsInCurrentMount(command.Context(), &request.NewRef, &request.OldRef)
}

func (a *application) printDiff(command *cobra.Command, request *tinev1.DiffRequest, pages *paging) error {
	result := &tinev1.DiffResponse{}
	err := pages.visitPages(0, func(size uint32, token string) (int, string, error) {
		request.PageSize = size
		request.PageToken = token
		page, err := a.getClient().Diff(command.Context(), request)
		result.Changes = append(result.Changes, page.GetChanges()...)
		result.ChangesTruncated = page.GetChangesTruncated()
		return len(page.GetChanges()), page.GetNextPageToken(), err
	})
	if err != nil {
		return err
	}
	result.NextPageToken = pages.token
	return a.printResult(result, func() {
		a.printChanges(result.GetChanges(), false)
		if request.GetStat() {
			a.printStatTotals(result.GetChanges())
		}
		a.printNextPage(pages)
	})
}

// formatStat returns what follows the path of a change, which is "" if stat is nil.
func formatStat(stat *tinev1.ChangeStat) string {
	switch {
	case stat == nil:
		return ""
	case stat.GetBinary():
		return fmt.Sprintf("  (binary, %d -> %d bytes)", stat.GetOldSize(), stat.GetNewSize())
	default:
		return fmt.Sprintf("  (+%d -%d)", stat.GetAddedLineCount(), stat.GetDeletedLineCount())
	}
}

func (a *application) printStatTotals(changes []*tinev1.Change) {
	var fileCount, addedCount, deletedCount uint64
	for _, change := range changes {
		if stat := change.GetStat(); stat != nil {
			fileCount++
			addedCount += stat.GetAddedLineCount()
			deletedCount += stat.GetDeletedLineCount()
		}
	}
	a.printLine("Files: %d, added lines: %d, deleted lines: %d", fileCount, addedCount, deletedCount)
}

func (a *application) printPatch(command *cobra.Command, request *tinev1.StreamPatchRequest) error {
	if a.printsJSON {
		return errcode.InvalidArgument.Errorf("--patch conflicts with --json, because a patch may hold any bytes")
	}
	return a.printContent(output.NewEscapingWriter, func(writer io.Writer) error {
		return a.getClient().WritePatch(command.Context(), request, writer)
	})
}
