package cli

import (
	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/dev/bench"
	"github.com/nuvola-labs/tine/internal/dev/bench/workload"
)

func newBenchRecordCommand(a *application) *cobra.Command {
	var maxFileCount int
	command := &cobra.Command{
		Use:   "record TREE FILE -- COMMAND...",
		Short: "Save the lookups, listings and reads that a command makes in a tree, for storms to replay",
		Long: `Runs the command under strace. It must succeed, and must write its outputs outside TREE.
The recording holds the first access of each kind to each path, with its expected result.`,
		Example: "  tine bench record ./tree recordings/server -- tsc --noEmit --project tree/web/server",
		Args:    cobra.MinimumNArgs(3),
		RunE: func(command *cobra.Command, arguments []string) error {
			trace, err := bench.RecordCommand(command.Context(), arguments[0], maxFileCount, arguments[2:], a.stderr)
			if err == nil {
				err = writeOptionalFile(arguments[1], trace.WriteRecording)
			}
			if err != nil {
				return err
			}
			files := workload.NewReplayingJob(trace).WorkingSet
			fileCount, byteCount := files.Measure()
			result := output.Object{
				{Name: "access_count", Value: len(trace)}, {Name: "file_count", Value: fileCount},
				{Name: "directory_count", Value: len(files)}, {Name: "read_bytes", Value: byteCount},
			}
			return a.printResult(result, func() {
				a.printLine(
					"Recorded %d accesses, which read %d files in %d directories", len(trace), fileCount, len(files),
				)
			})
		},
	}
	benchFlags{command.Flags()}.addCount(&maxFileCount, "working-set", 1000, 1, "files after which the recording ends")
	return command
}
