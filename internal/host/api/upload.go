package api

import (
	"cmp"
	"context"
	"io"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/importer"
)

// Upload implements the API. The request log stores no response of it: the catalog recognizes a repetition on any
// host.
func (s *Service) Upload(
	ctx context.Context, stream *connect.ClientStream[tinev1.UploadRequest],
) (*connect.Response[tinev1.ImportResponse], error) {
	if !stream.Receive() {
		return nil, cmp.Or(stream.Err(), errcode.InvalidArgument.Errorf("the upload has no message"))
	}
	first := stream.Msg()
	options, err := convertOptions(first.GetWorkspaceOptions())
	if err != nil {
		return nil, err
	}
	c := getCall(ctx)
	c.RequestID = first.GetRequestId()
	if err := s.calls.Enter(ctx, c); err != nil {
		return nil, err
	}
	defer s.calls.Leave(c)
	if err := beginRequest(s.Requests, c, first); err != nil {
		return nil, err
	}
	result, err := s.Importer.ImportUpload(ctx, c, importer.Upload{
		Request: &tinev1.ImportRequest{
			RequestId: c.RequestID, Name: first.GetName(), Git: first.GetGit(), Revision: first.GetRevision(),
			Force: first.GetForce(), Base: first.GetBase(), Message: first.GetMessage(),
			WorkspaceOptions: first.GetWorkspaceOptions(), Detached: first.GetDetached(),
		},
		Options: options, MaxBytes: s.Mounts.MaxLayerBytes, OriginURL: first.GetOriginUrl(),
		RevisionRef: first.GetRevisionRef(), HeadBranch: first.GetHeadBranch(), SourcePath: first.GetSourcePath(),
		ResolvedSourcePath: first.GetResolvedSourcePath(),
		Content:            &uploadReader{stream: stream, progress: c.Progress, pending: first.GetData()},
	})
	if errcode.Classify(err) == errcode.Unavailable && c.MayHaveCommitted {
		err = errcode.OutcomeUnknown.Errorf("%w", err)
	}
	if err != nil && !c.Request.IsRepeated() {
		forgetIfRejected(c, err)
	}
	s.recent.recordUse(first.GetName(), err)
	return connect.NewResponse(convertImport(c, result)), err
}

// uploadReader reads the data of a stream's messages.
type uploadReader struct {
	stream   *connect.ClientStream[tinev1.UploadRequest]
	progress *call.Progress
	pending  []byte
}

func (r *uploadReader) Read(buffer []byte) (int, error) {
	for len(r.pending) == 0 {
		if !r.stream.Receive() {
			return 0, r.getEndError()
		}
		r.pending = r.stream.Msg().GetData()
	}
	count := copy(buffer, r.pending)
	r.pending = r.pending[count:]
	r.progress.ReportProgress(0, int64(count))
	return count, nil
}

// getEndError must not wrap a transport's io.EOF, which would pass for the end of the content.
func (r *uploadReader) getEndError() error {
	if err := r.stream.Err(); err != nil {
		code := errcode.Classify(err)
		if code == errcode.Internal {
			code = errcode.Unavailable
		}
		return code.Errorf("receive the upload: %s", err.Error())
	}
	return io.EOF
}
