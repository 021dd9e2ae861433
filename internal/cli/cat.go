package cli

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
)

// maxJSONContentBytes bounds what --json holds in memory.
const maxJSONContentBytes = 16 << 20

func newCatCommand(a *application) *cobra.Command {
	request := &tinev1.StreamFileRequest{}
	command := &cobra.Command{
		Use:   "cat REF PATH",
		Short: "Print a file of a snapshot, without a mount",
		Long: "Prints the file at PATH, which is relative to the snapshot's root. It follows only the symlinks that " +
			"stay in the snapshot.\nOn a terminal, control characters are replaced.",
		Example:           "  tine cat job README.md\n  tine cat job@3 build.log --max-bytes 4KiB",
		Args:              expectArguments(2, 2),
		ValidArgsFunction: a.completeArguments(workspaceArgument),
		RunE: func(command *cobra.Command, arguments []string) error {
			request.Ref = arguments[0]
			request.FilePath, request.FilePathBytes = encodePath(arguments[1])
			if err := a.expandRefsInCurrentMount(command.Context(), &request.Ref); err != nil {
				return err
			}
			if a.printsJSON {
				return a.printFileAsJSON(command, request)
			}
			return a.printContent(output.NewTextWriter, func(writer io.Writer) error {
				_, err := a.getClient().CopyFile(command.Context(), request, writer)
				return err
			})
		},
	}
	addSizeFlag(command, &request.Offset, "offset", "skip the file's first `size` bytes")
	addSizeFlag(command, &request.MaxBytes, "max-bytes", "print at most this `size`, such as 64KiB; 0 prints all")
	return command
}

// encodePath returns the one of a request's two fields that can hold path.
func encodePath(path string) (text string, exact []byte) {
	if utf8.ValidString(path) {
		return path, nil
	}
	return "", []byte(path)
}

// printContent passes the bytes of files to stdout unchanged, unless that is a terminal.
func (a *application) printContent(newEscaper func(io.Writer) io.WriteCloser, write func(io.Writer) error) error {
	if !output.IsTerminal(a.stdout) {
		return write(a.stdout)
	}
	escaped := newEscaper(a.stdout)
	return errors.Join(write(escaped), escaped.Close())
}

func (a *application) printFileAsJSON(command *cobra.Command, request *tinev1.StreamFileRequest) error {
	request.MaxBytes = min(cmp.Or(request.GetMaxBytes(), maxJSONContentBytes+1), maxJSONContentBytes+1)
	var content bytes.Buffer
	description, err := a.getClient().CopyFile(command.Context(), request, &content)
	if err != nil {
		return err
	}
	if content.Len() > maxJSONContentBytes {
		return errcode.LimitExceeded.Errorf("the file has %d bytes, and --json prints at most %d at a time: "+
			"leave it out, or add --offset and --max-bytes", description.GetEntry().GetSize(), maxJSONContentBytes)
	}
	result := output.ConvertMessage(description.GetCheckpoint())
	result = append(result, output.ConvertMessage(description.GetEntry())...)
	if utf8.Valid(content.Bytes()) {
		result = append(result, output.Field{Name: "content", Value: content.String()})
	} else {
		result = append(result, output.Field{Name: "content_bytes", Value: content.Bytes()})
	}
	return output.WriteJSON(a.stdout, result)
}
