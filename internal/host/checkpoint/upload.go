package checkpoint

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store"
)

// Uploader makes one pack of a publication durable.
type Uploader interface {
	Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error
}

// uploadState is what the concurrent uploads of one publication share.
type uploadState struct {
	hasRewrites atomic.Bool
	// failingSince is the last activity of the first attempt that has failed since the last served request, or nil.
	failingSince atomic.Pointer[time.Time]
}

type storeUploader struct {
	store     store.Store
	clusterID string
}

// NewStoreUploader returns an Uploader that puts each pack in the object store.
func NewStoreUploader(objects store.Store, clusterID string) Uploader {
	return &storeUploader{store: objects, clusterID: clusterID}
}

func (u *storeUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if err := u.store.Put(ctx, id.Key(u.clusterID), data); err != nil {
		return fmt.Errorf("nothing was saved, because the object store failed: %w", err)
	}
	p.Call.ReportProgress(1, 0)
	return nil
}
