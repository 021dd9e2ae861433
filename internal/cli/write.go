package cli

import (
	"cmp"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/protocol/naming"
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

// writeInput sends standard input in parts, all to one mount. Their request ids follow from the first, so that a
// repetition of the command with the same input writes only the parts that are missing.
func (a *application) writeInput(
	command *cobra.Command, mount string, request *tinev1.WriteFileRequest,
) (response *tinev1.WriteFileResponse, err error) {
	firstID := cmp.Or(request.GetRequestId(), client.NewRequestID())
	request.RequestId = firstID
	if request.Data, err = readPart(command); err != nil {
		return nil, err
	}
	response, err = callOnMount(a, mount, &request.Mount, func() (*tinev1.WriteFileResponse, error) {
		return a.getClient().WriteFile(command.Context(), request)
	})
	if err != nil {
		return nil, err
	}
	isAppend := request.GetAppend()
	request.Mount = response.GetMountId()
	request.Append = true
	for index := 1; len(request.GetData()) == wire.MaxDataBytes; index++ {
		if request.Data, err = readPart(command); err != nil {
			return nil, newPartialWriteError(request.GetFilePath(), firstID, err)
		}
		request.RequestId = naming.DeriveRequestID(firstID, strconv.Itoa(index))
		expectedSize := response.GetSize() + uint64(len(request.GetData()))
		if response, err = a.getClient().WriteFile(command.Context(), request); err != nil {
			return nil, newPartialWriteError(request.GetFilePath(), firstID, err)
		}
		// A file to which the command appends may have other writers that append.
		if size := response.GetSize(); size < expectedSize || (size > expectedSize && !isAppend) {
			return nil, errcode.FailedPrecondition.Errorf(
				"%q changed while it was written: it has %d bytes, expected %d",
				request.GetFilePath(), size, expectedSize)
		}
	}
	return response, nil
}

func readPart(command *cobra.Command) ([]byte, error) {
	data, err := io.ReadAll(io.LimitReader(command.InOrStdin(), wire.MaxDataBytes))
	if err != nil {
		return nil, fmt.Errorf("read standard input: %w", err)
	}
	return data, nil
}

// newPartialWriteError is for the failure of a later part. It never has a code which says that nothing has changed.
func newPartialWriteError(path, requestID string, err error) error {
	code := errcode.Classify(err)
	if code != errcode.Unavailable && code != errcode.LimitExceeded && code != errcode.OutcomeUnknown {
		return fmt.Errorf("%q has only a part of the input: %w", path, err)
	}
	return &client.Error{Code: errcode.OutcomeUnknown, RequestID: requestID, Message: fmt.Sprintf(
		"%q may have only a part of the input, and a repetition needs the same input: %v", path, err)}
}
