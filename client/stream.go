package client

import (
	"bytes"
	"context"
	"crypto/sha256"
	"hash"
	"io"
	"time"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
)

// WriteArchive writes a snapshot to writer as a tar archive. After an error the output is incomplete.
func (c *Client) WriteArchive(ctx context.Context, request *tinev1.StreamArchiveRequest, writer io.Writer) error {
	getData := (*tinev1.StreamArchiveResponse).GetData
	return copyStream(ctx, c, c.getBulkService().StreamArchive, request, getData, writer)
}

// WritePatch writes the difference of two snapshots to writer, for `git apply`.
// After an error the output is incomplete. If that is the LimitExceeded of MaxBytes, it has only whole files.
func (c *Client) WritePatch(ctx context.Context, request *tinev1.StreamPatchRequest, writer io.Writer) error {
	return copyStream(ctx, c, c.getBulkService().StreamPatch, request, (*tinev1.StreamPatchResponse).GetData, writer)
}

// CopyFile writes a file of a snapshot to writer, and returns its checkpoint and entry. After an error the output is
// incomplete.
func (c *Client) CopyFile(
	ctx context.Context, request *tinev1.StreamFileRequest, writer io.Writer,
) (description *tinev1.StreamFileResponse, err error) {
	getData := func(response *tinev1.StreamFileResponse) []byte {
		if response.GetEntry() != nil {
			description = response
		}
		return response.GetData()
	}
	if err := copyStream(ctx, c, c.getBulkService().StreamFile, request, getData, writer); err != nil {
		return nil, err
	}
	return description, nil
}

// copyStream times each message separately, and does not count the time that writer takes.
// After a broken connection it repeats the request, and writes only the new part of the stream.
func copyStream[Request, Response any](
	ctx context.Context, c *Client,
	method func(context.Context, *connect.Request[Request]) (*connect.ServerStreamForClient[Response], error),
	request *Request, getData func(*Response) []byte, writer io.Writer,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(c.config.Timeout, func() { cancel(c.newTimeoutError()) })
	defer timer.Stop()
	output := resumingWriter{writer: writer, writtenHash: sha256.New()}
	var writeErr error
	failure := c.send(ctx, false, "", func(ctx context.Context) error {
		ctx, cancelAttempt := context.WithCancel(ctx)
		defer cancelAttempt()
		stream, err := method(ctx, connect.NewRequest(request))
		if err != nil {
			return err
		}
		defer func() {
			cancelAttempt() // Close would read the rest of an unfinished stream.
			_ = stream.Close()
		}()
		output.restart()
		for writeErr == nil && stream.Receive() {
			timer.Stop()
			writeErr = output.write(getData(stream.Msg()))
			timer.Reset(c.config.Timeout)
		}
		if writeErr == nil && stream.Err() == nil && output.pendingCount > 0 {
			writeErr = errStreamChanged
		}
		return stream.Err()
	})
	if writeErr != nil {
		return &Error{Code: errcode.Classify(writeErr), Message: writeErr.Error(), cause: writeErr}
	} else if failure != nil {
		return failure
	}
	return nil
}

var errStreamChanged = errcode.Unavailable.Errorf(
	"the connection to the host daemon broke, and a ref has moved since: the output is incomplete, so start again")

// resumingWriter skips the start of a repeated stream, if that equals what it has written.
type resumingWriter struct {
	writer                   io.Writer
	writtenHash, skippedHash hash.Hash
	// pendingCount of the writtenCount bytes have yet to be skipped.
	writtenCount, pendingCount int
}

func (w *resumingWriter) restart() {
	w.skippedHash = sha256.New()
	w.pendingCount = w.writtenCount
}

func (w *resumingWriter) write(data []byte) error {
	if skippedCount := min(len(data), w.pendingCount); skippedCount > 0 {
		w.skippedHash.Write(data[:skippedCount])
		w.pendingCount -= skippedCount
		data = data[skippedCount:]
		if w.pendingCount == 0 && !bytes.Equal(w.skippedHash.Sum(nil), w.writtenHash.Sum(nil)) {
			return errStreamChanged
		}
	}
	w.writtenHash.Write(data)
	w.writtenCount += len(data)
	_, err := w.writer.Write(data)
	return err
}
