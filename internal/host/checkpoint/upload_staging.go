package checkpoint

import (
	"context"

	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/staging"
)

type stagingUploader struct {
	base       Uploader
	hedger     *staging.Hedger
	isResident func(workspaceID uint64) bool
}

// NewStagingUploader lets one small pack of a publication wait on the servers while base uploads it.
// It exempts resident workspaces, because a staged head cannot be forked until the store has it.
func NewStagingUploader(base Uploader, hedger *staging.Hedger, isResident func(workspaceID uint64) bool) Uploader {
	return &stagingUploader{base: base, hedger: hedger, isResident: isResident}
}

func (u *stagingUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if !p.MayStage || len(data) > staging.MaxPackBytes || u.isResident(id.Workspace) {
		return u.base.Upload(ctx, p, id, data)
	}
	isSecondPack := p.isHedging.Swap(true)
	if isSecondPack {
		return u.base.Upload(ctx, p, id, data)
	}
	hedged, err := u.hedger.Upload(ctx, id, data, p.Attempt.HasWaiter, func(ctx context.Context) error {
		return u.base.Upload(ctx, p, id, data)
	})
	p.hedgedPack = hedged
	p.isHedging.Store(err == nil) // The retry of an upload in doubt may be staged too.
	return err
}
