package checkpoint

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

// maxCachedPackBytes selects the packs that are cached when uploaded: those of checkpoints, not of bulk imports.
const maxCachedPackBytes = 1 << 20

type cachingUploader struct {
	base       Uploader
	disk       *cache.Disk
	retainPack func(pack.ID, []byte)
}

// NewCachingUploader inserts each small or staged pack into disk once base has uploaded it.
// It also passes each staged pack to retainPack, because disk may evict that before the store has it.
func NewCachingUploader(base Uploader, disk *cache.Disk, retainPack func(pack.ID, []byte)) Uploader {
	return &cachingUploader{base: base, disk: disk, retainPack: retainPack}
}

func (u *cachingUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if err := u.base.Upload(ctx, p, id, data); err != nil {
		return err
	}
	isStaged := p.staged.isStaged(id)
	if isStaged {
		u.retainPack(id, data)
	}
	if len(data) <= maxCachedPackBytes || isStaged {
		u.disk.Insert(id, data)
	}
	return nil
}
