package checkpoint

import (
	"context"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/unconfirmed"
)

type confirmingUploader struct {
	base  Uploader
	packs *unconfirmed.Packs
}

// NewConfirmingUploader returns an Uploader that has the leader look for each pack that base has uploaded.
func NewConfirmingUploader(base Uploader, packs *unconfirmed.Packs) Uploader {
	return &confirmingUploader{base: base, packs: packs}
}

func (u *confirmingUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	return u.packs.Upload(ctx, p.Call, id, func() error { return u.base.Upload(ctx, p, id, data) })
}
