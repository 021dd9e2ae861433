package checkpoint

import (
	"context"
	"time"

	"github.com/nuvola-labs/tine/internal/base/failpoint"
	"github.com/nuvola-labs/tine/internal/format/pack"
)

type failpointUploader struct{ base Uploader }

// NewFailpointUploader reaches the upload's failpoints, which exist only in a build with the failpoint tag.
func NewFailpointUploader(base Uploader) Uploader { return failpointUploader{base: base} }

func (u failpointUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if failpoint.Enabled("acknowledge-before-upload") {
		time.AfterFunc(time.Second, func() { _ = u.base.Upload(context.WithoutCancel(ctx), p, id, data) })
		return nil
	}
	failpoint.Reach("checkpoint-before-upload")
	if len(data) > maxCachedPackBytes {
		failpoint.Pause("bulk-pack-before-upload")
	}
	return u.base.Upload(ctx, p, id, data)
}
