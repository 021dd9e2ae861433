package api

import (
	"context"
	"io"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/localdir"
	"github.com/nuvola-labs/tine/internal/tree"
)

// Export implements the API.
func (s *Service) Export(
	ctx context.Context, request *connect.Request[tinev1.ExportRequest],
) (*connect.Response[tinev1.ExportResponse], error) {
	c := getCall(ctx)
	target, err := s.translatePath(ctx, request.Msg.GetPath(), mount.WriteTree)
	if err != nil {
		return nil, err
	}
	response := &tinev1.ExportResponse{}
	export := func(checkpoint *controlv1.Checkpoint, root tree.Entry) error {
		response.Checkpoint = convertCheckpoint(checkpoint)
		return localdir.Export(ctx, s.Data.Reader, root, target.DaemonPath, c.RequestID, c.Identity, c.ReportProgress)
	}
	err = s.Catalog.ReadPinned(ctx, c, request.Msg.GetRef(), export)
	return connect.NewResponse(response), err
}

// StreamArchive implements the API.
func (s *Service) StreamArchive(
	ctx context.Context, request *connect.Request[tinev1.StreamArchiveRequest],
	stream *connect.ServerStream[tinev1.StreamArchiveResponse],
) error {
	c := getCall(ctx)
	return s.Catalog.ReadPinned(ctx, c, request.Msg.GetRef(), func(_ *controlv1.Checkpoint, root tree.Entry) error {
		return writeStream(func(data []byte) error { return stream.Send(&tinev1.StreamArchiveResponse{Data: data}) },
			func(output io.Writer) error { return localdir.WriteArchive(ctx, s.Data.Reader, root, output) })
	})
}
