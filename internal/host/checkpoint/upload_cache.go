package checkpoint

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// maxCachedPackBytes selects the packs that are cached when uploaded: those of checkpoints, not of bulk imports.
const maxCachedPackBytes = 1 << 20

type cachingUploader struct {
	base Uploader
	disk *cache.Disk
}

// NewCachingUploader inserts each small or staged pack into disk once base has uploaded it.
func NewCachingUploader(base Uploader, disk *cache.Disk) Uploader {
	return &cachingUploader{base: base, disk: disk}
}

func (u *cachingUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if err := u.base.Upload(ctx, p, id, data); err != nil {
		return err
	}
	if len(data) <= maxCachedPackBytes || p.staged.isStaged(id) {
		u.disk.Insert(id, data)
	}
	return nil
}
