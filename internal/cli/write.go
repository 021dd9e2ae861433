package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/protocol/wire"
)

func newWriteCommand(a *application) *cobra.Command {
	request := &tinev1.WriteFileRequest{}
	command := &cobra.Command{
		Use:   "write MOUNT PATH",
		Short: "Write standard input to a file in a mount",
		Long: "Writes standard input to PATH, which is relative to the mount's root, as a job would.\n" +
			"It lets a gateway's caller edit a mount on another machine. The next checkpoint saves the file.",
		Example:           "  tine write job TASK.md < task.md\n  echo edit | tine write job README.md --append",
		Args:              expectArguments(2, 2),
		ValidArgsFunction: a.completeArguments(mountArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.FilePath = arguments[1]
			response, err := a.writeInput(command, arguments[0], request)
			if err != nil {
				return err
			}
			return a.printResult(response, func() {
				a.printLine("Wrote %s (%s)", output.Quote(request.FilePath), output.FormatBytes(response.GetSize()))
			})
		},
	}
	command.Flags().BoolVar(&request.Append, "append", false, "keep the file's present content")
	addRequestIDFlag(command, &request.RequestId)
	return command
}

// writeInput sends standard input in parts. Their request ids follow from the first, so that a repetition of the
// command with the same input writes only the parts that are missing.
func (a *application) writeInput(
	command *cobra.Command, mount string, request *tinev1.WriteFileRequest,
) (response *tinev1.WriteFileResponse, err error) {
	firstID := cmp.Or(request.GetRequestId(), client.NewRequestID())
	request.RequestId = firstID
	write := func() (*tinev1.WriteFileResponse, error) { return a.getClient().WriteFile(command.Context(), request) }
	for index := 0; index == 0 || len(request.GetData()) == wire.MaxDataBytes; index++ {
		if request.Data, err = io.ReadAll(io.LimitReader(command.InOrStdin(), wire.MaxDataBytes)); err != nil {
			return nil, fmt.Errorf("read standard input: %w", err)
		}
		if index == 0 {
			response, err = callOnMount(a, mount, &request.Mount, write)
		} else {
			request.RequestId = fmt.Sprint(firstID, "/", index)
			request.Append = true
			response, err = write()
		}
		if failure, isFailure := errors.AsType[*client.Error](err); isFailure && failure.RequestID != "" {
			failure.RequestID = firstID
		}
		if err != nil {
			return nil, err
		}
	}
	return response, nil
}
