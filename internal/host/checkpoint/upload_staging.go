package checkpoint

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/staging"
)

// These bound how long an upload that has an alternative waits for a store that serves nothing.
const (
	maxAwaitedIdleTime = 10 * time.Second
	maxRewriteIdleTime = 2 * time.Second
)

// errRewriteNotStored asks for an attempt without optional rewrites, whose pack may be small enough to stage.
var errRewriteNotStored = errors.New("the store did not take a pack with optional rewrites")

type stagingUploader struct {
	base       Uploader
	hedger     *staging.Hedger
	isResident func(workspaceID uint64) bool
}

// NewStagingUploader lets the only pack of a small publication wait on the servers while base uploads it.
// It exempts resident workspaces, because a staged head cannot be forked until the store has it.
func NewStagingUploader(base Uploader, hedger *staging.Hedger, isResident func(workspaceID uint64) bool) Uploader {
	return &stagingUploader{base: base, hedger: hedger, isResident: isResident}
}

func (u *stagingUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if !p.MayStage || p.Attempt.IsForkedOften || u.isResident(id.Workspace) {
		return u.base.Upload(ctx, p, id, data)
	}
	// If another pack failed, a staged one would take the servers' space until the mount's next publication.
	if len(data) > staging.MaxPackBytes || p.uploads.hasSeveralPacks.Load() {
		return u.uploadUnstaged(ctx, p, id, data)
	}
	isSecondPack := p.isHedging.Swap(true)
	if isSecondPack {
		return u.base.Upload(ctx, p, id, data)
	}
	put := func(ctx context.Context) error { return u.base.Upload(ctx, p, id, data) }
	if p.Attempt.HasWaiter && u.hedger.IsStoreLate() {
		err := u.uploadWithin(ctx, p, id, data, maxAwaitedIdleTime)
		if !staging.IsStoreOutage(err) {
			return err
		}
		put = func(context.Context) error { return err } // A key is written only once.
	}
	hedged, err := u.hedger.Upload(ctx, id, data, p.Attempt.HasWaiter, put)
	p.hedgedPack = hedged
	p.isHedging.Store(err == nil) // The retry of an upload in doubt may be staged too.
	return err
}

// uploadUnstaged returns errRewriteNotStored in an outage, if rewrites may be why the pack cannot be staged.
func (u *stagingUploader) uploadUnstaged(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if !p.uploads.hasRewrites.Load() || p.ContentBytes > maxSmallCheckpointBytes || !u.hedger.CanStage(0) {
		return u.base.Upload(ctx, p, id, data)
	}
	err := u.uploadWithin(ctx, p, id, data, maxRewriteIdleTime)
	if staging.IsStoreOutage(err) && ctx.Err() == nil {
		return errcode.Unavailable.Errorf("%w: %s", errRewriteNotStored, err.Error())
	}
	return err
}

// uploadWithin ends the upload once the store has served nothing for maxIdleTime, or for half of the call's timeout.
func (u *stagingUploader) uploadWithin(
	ctx context.Context, p *Publication, id pack.ID, data []byte, maxIdleTime time.Duration,
) error {
	subcall := p.Call.NewSubcall()
	subcall.IdleTimeout = min(maxIdleTime, p.Call.IdleTimeout/2)
	return u.base.Upload(ctx, &Publication{Call: subcall, Git: p.Git, ContentBytes: p.ContentBytes}, id, data)
}
