package cli

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"os"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/protocol/archive"
)

func newExportCommand(a *application) *cobra.Command {
	request := &tinev1.ExportRequest{}
	command := &cobra.Command{
		Use:   "export REF DIR",
		Short: "Write a snapshot to a directory or a tar archive",
		Long: "Writes a snapshot to DIR, a new or empty directory. " +
			"A DIR of - writes a tar archive to stdout.",
		Example:           "  tine export job@3 ./result\n  tine export job - | zstd > job.tar.zst",
		Args:              expectArguments(2, 2),
		ValidArgsFunction: a.completeArguments(workspaceArgument, directoryArgument),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request.Ref = arguments[0]
			if arguments[1] == "-" {
				if a.printsJSON || output.IsTerminal(a.stdout) {
					return errcode.InvalidArgument.Errorf(
						"a tar archive needs stdout to itself: redirect it to a file or a pipe, without --json",
					)
				}
				return a.getClient().WriteArchive(
					command.Context(), &tinev1.StreamArchiveRequest{Ref: request.Ref}, a.stdout,
				)
			}
			request.Path, err = makeAbsolute(arguments[1])
			if err != nil {
				return err
			}
			if a.getClient().UsesGateway() {
				return a.exportThroughGateway(command.Context(), request)
			}
			response, err := callWithProgress(command.Context(), a, "Exporting", a.getClient().Export, request)
			if err != nil {
				return err
			}
			return a.printResult(response, func() {
				a.printLine("Exported %s to %s", formatRef(response.GetCheckpoint()), output.Quote(request.Path))
			})
		},
	}
	addRequestIDFlag(command, &request.RequestId)
	return command
}

// exportThroughGateway extracts the snapshot's archive into request.Path, which is a path of this machine.
func (a *application) exportThroughGateway(ctx context.Context, request *tinev1.ExportRequest) error {
	if entries, _ := os.ReadDir(request.GetPath()); len(entries) > 0 { // MkdirAll reports any other cause.
		return errcode.AlreadyExists.Errorf("%q is not empty: choose a new or empty directory", request.GetPath())
	}
	reader, writer := io.Pipe()
	streamErr := make(chan error, 1)
	go func() {
		err := a.getClient().WriteArchive(ctx, &tinev1.StreamArchiveRequest{Ref: request.GetRef()}, writer)
		writer.CloseWithError(err)
		streamErr <- err
	}()
	err := extractArchive(request.GetPath(), bufio.NewReader(reader))
	reader.CloseWithError(err)
	if err := cmp.Or(<-streamErr, err); err != nil {
		return err
	}
	return a.printResult(map[string]any{"path": request.GetPath()}, func() {
		a.printLine("Exported %s to %s", request.GetRef(), output.Quote(request.GetPath()))
	})
}

// extractArchive creates directory only once input has data, so that a rejected call leaves nothing.
func extractArchive(directory string, input *bufio.Reader) error {
	if _, err := input.Peek(1); err != nil {
		return err
	}
	return archive.ExtractWhole(directory, input)
}
