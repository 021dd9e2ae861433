package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

func newIndexCommand(a *application) *cobra.Command {
	var shouldDelete bool
	command := &cobra.Command{
		Use:   "index [REF]",
		Short: "List this host's search indexes, or build one",
		Long: "A host builds an index at the first `tine rg` in a mount that has none, and yields to jobs.\n" +
			"With REF this builds one now, at full speed, and waits for it.",
		Example:           "  tine index\n  tine index main\n  tine index --delete",
		Args:              expectArguments(0, 1),
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			var response interface{ GetIndexes() []*tinev1.SearchIndex }
			var err error
			switch ctx := command.Context(); {
			case shouldDelete && len(arguments) > 0:
				return errcode.InvalidArgument.Errorf("--delete takes no REF, since an index serves many snapshots")
			case shouldDelete:
				deleted, err := a.getClient().DeleteSearchIndexes(ctx, nil)
				if err != nil {
					return err
				}
				return a.printResult(deleted, func() { a.printLine("Deleted this host's search indexes") })
			case len(arguments) > 0:
				response, err = callWithProgress(ctx, a, "Indexing", a.getClient().BuildSearchIndex,
					&tinev1.BuildSearchIndexRequest{Ref: arguments[0]})
			default:
				response, err = a.getClient().ListSearchIndexes(ctx, nil)
			}
			if err != nil {
				return err
			}
			return a.printResult(response, func() { a.printIndexes(response.GetIndexes()) })
		},
	}
	command.Flags().BoolVar(&shouldDelete, "delete", false, "delete all of them, and cancel a running build")
	return command
}

func (a *application) printIndexes(indexes []*tinev1.SearchIndex) {
	table := output.NewTable(a.stdout)
	table.AddRow("REF", "FILES", "SIZE")
	for _, index := range indexes {
		size := output.FormatBytes(index.GetBytes())
		if index.GetBuilding() {
			size = "building"
		}
		table.AddRow(index.GetRef(), index.GetFileCount(), size)
	}
	table.Flush()
}
