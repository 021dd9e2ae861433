package host

import (
	"context"
	"errors"
	"io"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/tree"
)

// readPinned calls read with the checkpoint ref, which no collection removes meanwhile.
func (d *daemon) readPinned(ctx context.Context, ref string, read func(checkpoint *controlv1.Checkpoint, root tree.Entry) error) error {
	pin, err := callControl(ctx, d.keeper.Pin, ref)
	if errors.Is(err, errcode.OutcomeUnknown) {
		// The next reconciliation removes a pin whose reply was lost.
		return errcode.Unavailable.Errorf("resolve %q: %s", ref, err.Error())
	} else if err != nil {
		return err
	}
	defer pin.Release(context.WithoutCancel(ctx))
	checkpoint := pin.GetState().Head
	root, err := decodeRoot(checkpoint)
	if err != nil {
		return err
	}
	return read(checkpoint, *root)
}

// Export implements the API.
func (d *daemon) Export(ctx context.Context, request *connect.Request[tinev1.ExportRequest]) (*connect.Response[tinev1.ExportResponse], error) {
	response := &tinev1.ExportResponse{}
	err := d.readPinned(ctx, request.Msg.GetRef(), func(checkpoint *controlv1.Checkpoint, root tree.Entry) error {
		c := getCall(ctx)
		response.Checkpoint = convertCheckpoint(checkpoint)
		return localdir.Export(ctx, d.reader, root, request.Msg.GetPath(), c.identity, c.reportProgress)
	})
	return connect.NewResponse(response), err
}

// StreamArchive implements the API.
func (d *daemon) StreamArchive(ctx context.Context, request *connect.Request[tinev1.StreamArchiveRequest], stream *connect.ServerStream[tinev1.StreamArchiveResponse]) error {
	return d.readPinned(ctx, request.Msg.GetRef(), func(_ *controlv1.Checkpoint, root tree.Entry) error {
		return writeStream(func(data []byte) error { return stream.Send(&tinev1.StreamArchiveResponse{Data: data}) },
			func(output io.Writer) error { return localdir.WriteArchive(ctx, d.reader, root, output) })
	})
}
