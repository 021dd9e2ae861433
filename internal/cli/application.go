package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/nuvola-labs/tine/client"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/cli/output"
	"github.com/nuvola-labs/tine/internal/node/config"
)

// application holds what all commands share: the global flags and the output streams.
type application struct {
	stdout, stderr io.Writer
	printsJSON     bool
	socket         string
	// endpoint is TINE_ENDPOINT, unless --socket is given. getSocket sets it.
	endpoint string
	timeout  config.Duration
	// exitStatus is that of a command that returns no error.
	exitStatus int

	client *client.Client
}

// getSocket returns the path of the host daemon's socket. The first call fixes it, as an absolute path if possible.
func (a *application) getSocket() string {
	if a.socket == "" {
		a.endpoint = os.Getenv("TINE_ENDPOINT")
		a.socket = client.FindSocket()
	}
	if absolute, err := makeAbsolute(a.socket); err == nil {
		a.socket = absolute
	}
	return a.socket
}

// getClient returns the client of the host daemon or the gateway that the global flags and the environment name.
func (a *application) getClient() *client.Client {
	if a.client == nil {
		socket := a.getSocket()
		a.client = client.New(client.Config{Socket: socket, Endpoint: a.endpoint, Timeout: time.Duration(a.timeout)})
	}
	return a.client
}

// printResult prints result with --json, and otherwise calls printText.
func (a *application) printResult(result any, printText func()) error {
	if a.printsJSON {
		return output.WriteJSON(a.stdout, result)
	}
	a.printWarnings(result)
	checked := &checkedWriter{writer: a.stdout}
	a.stdout = checked
	printText()
	a.stdout = checked.writer
	if checked.err != nil {
		return fmt.Errorf("the command has succeeded, but printing its result failed: %w", checked.err)
	}
	return nil
}

// checkedWriter keeps the first error of writer.
type checkedWriter struct {
	writer io.Writer
	err    error
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	w.err = cmp.Or(w.err, err)
	return count, err
}

// printWarnings prints the warnings of a response that has that field.
func (a *application) printWarnings(result any) {
	if response, hasWarnings := result.(interface{ GetWarnings() []string }); hasWarnings {
		for _, warning := range response.GetWarnings() {
			a.printNotice("tine: warning: %s", warning)
		}
	}
}

// printLine prints a line of text for people. Its arguments may hold user text.
func (a *application) printLine(format string, arguments ...any) {
	fmt.Fprintln(a.stdout, output.Escape(fmt.Sprintf(format, arguments...)))
}

// printNotice prints a line that is not part of the result.
func (a *application) printNotice(format string, arguments ...any) {
	fmt.Fprintln(a.stderr, output.Escape(fmt.Sprintf(format, arguments...)))
}

// callWithProgress makes a call, and shows its progress if stderr is a terminal.
func callWithProgress[Request, Response any](
	ctx context.Context, a *application, label string,
	method func(context.Context, Request) (Response, error), request Request,
) (Response, error) {
	if output.IsTerminal(a.stderr) {
		progress := &output.Progress{Writer: a.stderr, Label: label}
		defer progress.Clear()
		ctx = client.WithProgress(ctx, progress.Update)
	}
	return method(ctx, request)
}

// resultError is a failure that also has a result. With --json, one object holds both.
type resultError struct {
	error
	result output.Object
}

func (e resultError) Unwrap() error { return e.error }

type errorDescription struct {
	Code      errcode.Code `json:"code"`
	Message   string       `json:"message"`
	RequestID string       `json:"request_id,omitempty"`
}

func newErrorDescription(err error) errorDescription {
	description := errorDescription{Code: errcode.Classify(err), Message: err.Error()}
	if callError, exists := errors.AsType[*client.Error](err); exists && callError.RequestID != "" {
		description.RequestID = callError.RequestID
	}
	return description
}

// reportError prints err and returns its exit status.
func (a *application) reportError(err error) int {
	description := newErrorDescription(err)
	withResult, _ := errors.AsType[resultError](err)
	if !a.printsJSON ||
		output.WriteJSON(a.stdout, append(withResult.result, output.Field{Name: "error", Value: description})) != nil {
		a.printNotice("tine: %s: %s", description.Code, description.Message)
		// A command that got as far as a result must not be repeated as a whole. Its message names the remediation.
		if description.RequestID != "" && withResult.result == nil {
			a.printNotice("Repeat the command with --request-id %s to resolve the outcome.", description.RequestID)
		}
	}
	return description.Code.ExitStatus()
}

// withTimeout applies --timeout to work that does not go through the client.
func (a *application) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := cmp.Or(time.Duration(a.timeout), client.DefaultTimeout)
	return context.WithTimeoutCause(
		ctx, timeout, fmt.Errorf("--timeout %s passed: %w", timeout, context.DeadlineExceeded),
	)
}
