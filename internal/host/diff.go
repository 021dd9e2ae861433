package host

import (
	"context"
	"fmt"
	"io"

	"connectrpc.com/connect"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/patch"
	"github.com/nuvola-labs/tine/internal/tree"
)

// comparePinned calls compare with the roots of two refs. An empty oldRef is the checkpoint before newRef.
func (d *daemon) comparePinned(ctx context.Context, oldRef, newRef string, compare func(oldRoot, newRoot tree.Entry) error) error {
	return d.readPinned(ctx, newRef, func(checkpoint *controlv1.Checkpoint, newRoot tree.Entry) error {
		if oldRef != "" {
			return d.readPinned(ctx, oldRef, func(_ *controlv1.Checkpoint, oldRoot tree.Entry) error { return compare(oldRoot, newRoot) })
		}
		// A fork's first checkpoint equals its source.
		if checkpoint.GetSequence() == 0 {
			return compare(newRoot, newRoot)
		}
		previous := fmt.Sprintf("%s@%d", checkpoint.GetWorkspace(), checkpoint.GetSequence()-1)
		err := d.readPinned(ctx, previous, func(_ *controlv1.Checkpoint, oldRoot tree.Entry) error { return compare(oldRoot, newRoot) })
		if errcode.Classify(err) == errcode.NotFound {
			return errcode.NotFound.Errorf("no checkpoint before %s is retained: give two refs", formatRef(checkpoint))
		}
		return err
	})
}

// Diff implements the API.
func (d *daemon) Diff(ctx context.Context, request *connect.Request[tinev1.DiffRequest]) (*connect.Response[tinev1.DiffResponse], error) {
	response := &tinev1.DiffResponse{}
	err := d.comparePinned(ctx, request.Msg.GetOldRef(), request.Msg.GetNewRef(), func(oldRoot, newRoot tree.Entry) error {
		changes, isTruncated, err := d.reader.SummarizeChanges(ctx, oldRoot, newRoot, maxListedChangeCount)
		response.Changes, response.ChangesTruncated = convertChanges(omitGitRecord(changes)), isTruncated
		return err
	})
	return connect.NewResponse(response), err
}

// StreamPatch implements the API.
func (d *daemon) StreamPatch(ctx context.Context, request *connect.Request[tinev1.StreamPatchRequest], stream *connect.ServerStream[tinev1.StreamPatchResponse]) error {
	return d.comparePinned(ctx, request.Msg.GetOldRef(), request.Msg.GetNewRef(), func(oldRoot, newRoot tree.Entry) error {
		return writeStream(func(data []byte) error { return stream.Send(&tinev1.StreamPatchResponse{Data: data}) },
			func(output io.Writer) error { return patch.Write(ctx, output, d.reader, oldRoot, newRoot) })
	})
}
