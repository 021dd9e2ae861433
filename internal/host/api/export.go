package api

import (
	"bytes"
	"context"
	"io"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/mount"
	"github.com/nuvola-labs/tine/internal/snapshot/localdir"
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
	// Once a try has written its tree, a repetition finishes that snapshot, wherever the ref has moved.
	var written controlv1.Checkpoint
	if err := proto.Unmarshal(c.Request.GetResolution(), &written); err != nil {
		return nil, err
	}
	ref := request.Msg.GetRef()
	if written.GetWorkspace() != "" {
		ref = checkpoint.FormatRef(&written)
	}
	err = s.Catalog.ReadPinned(ctx, c, ref, func(exported *controlv1.Checkpoint, root tree.Entry) error {
		response.Checkpoint = convertCheckpoint(exported)
		resolution, err := proto.Marshal(&controlv1.Checkpoint{
			Workspace: exported.GetWorkspace(), Sequence: exported.GetSequence(), Digest: exported.GetDigest(),
		})
		if err != nil {
			return err
		}
		retry := localdir.Retry{
			RequestID: c.RequestID, WasWritten: bytes.Equal(written.GetDigest(), exported.GetDigest()),
			RecordWritten: func() error { return c.Request.RecordResolution(resolution) },
		}
		return localdir.Export(ctx, s.Data.Reader, root, target.DaemonPath, retry, c.Identity, c.ReportProgress)
	})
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
