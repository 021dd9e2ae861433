package client

import (
	"cmp"
	"context"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
)

// WriteArchive writes a snapshot to writer as a tar archive. After an error the output is incomplete.
func (c *Client) WriteArchive(ctx context.Context, request *tinev1.StreamArchiveRequest, writer io.Writer) error {
	return copyStream(ctx, c, c.bulkService.StreamArchive, request, (*tinev1.StreamArchiveResponse).GetData, writer)
}

// WritePatch writes the difference of two snapshots to writer, for `git apply`.
// After an error the output is incomplete.
func (c *Client) WritePatch(ctx context.Context, request *tinev1.StreamPatchRequest, writer io.Writer) error {
	return copyStream(ctx, c, c.bulkService.StreamPatch, request, (*tinev1.StreamPatchResponse).GetData, writer)
}

// copyStream times each message separately, and does not count the time that writer takes.
func copyStream[Request, Response any](
	ctx context.Context, c *Client,
	method func(context.Context, *connect.Request[Request]) (*connect.ServerStreamForClient[Response], error),
	request *Request, getData func(*Response) []byte, writer io.Writer,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.config.Timeout, func() { cancel(c.newTimeoutError()) })
	defer timer.Stop()
	stream, err := method(ctx, connect.NewRequest(request))
	if err == nil {
		defer func() {
			cancel(nil) // Close would read the rest of an unfinished stream.
			_ = stream.Close()
		}()
		for stream.Receive() {
			timer.Stop()
			if _, err := writer.Write(getData(stream.Msg())); err != nil {
				return &Error{Code: errcode.Classify(err), Message: err.Error(), cause: err}
			}
			timer.Reset(c.config.Timeout)
		}
		err = stream.Err()
	}
	if err == nil {
		return nil
	}
	if daemonErr := decodeDaemonError(err); daemonErr != nil {
		return daemonErr
	}
	return c.newTransportError(cmp.Or(context.Cause(ctx), err))
}
