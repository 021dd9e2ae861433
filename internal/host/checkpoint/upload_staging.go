package checkpoint

import (
	"context"
	"errors"
	"time"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
)

// These bound how long an upload that has an alternative waits for a store that serves nothing.
const (
	maxAwaitedIdleTime = 10 * time.Second
	maxRewriteIdleTime = 2 * time.Second
)

const (
	// maxStagedBytes bounds the packs of a publication that is staged: 16 MiB of files, and their trees.
	maxStagedBytes = 17 << 20
	// maxRewritingBytes bounds those of one whose optional rewrites would take the servers' space.
	maxRewritingBytes = 1 << 20
)

// errRewriteNotStored asks for an attempt without optional rewrites, whose pack may be small enough to stage.
var errRewriteNotStored = errors.New("the store did not take a pack with optional rewrites")

type stagingUploader struct {
	base       Uploader
	hedger     *staging.Hedger
	isResident func(workspaceID uint64) bool
}

// NewStagingUploader lets the packs of a small publication wait on the servers while base uploads them.
// A resident workspace stages only if the store is late, because every host that forks it would ask the servers.
func NewStagingUploader(base Uploader, hedger *staging.Hedger, isResident func(workspaceID uint64) bool) Uploader {
	return &stagingUploader{base: base, hedger: hedger, isResident: isResident}
}

func (u *stagingUploader) Upload(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if !p.MayStage {
		return u.base.Upload(ctx, p, id, data)
	}
	// If another pack failed, a staged one would take the servers' space until the mount's next publication.
	totalBytes, err := p.staged.waitForTotalBytes(ctx, len(data))
	if err != nil {
		return err
	}
	hasLargeRewrites := totalBytes > maxRewritingBytes && p.isRewritingSmallChange()
	if totalBytes > maxStagedBytes || hasLargeRewrites {
		return u.uploadUnstaged(ctx, p, id, data)
	}
	if !p.staged.reservePack() {
		return u.base.Upload(ctx, p, id, data)
	}
	hedged, err := u.uploadHedged(ctx, p, id, data)
	p.staged.finishPack(hedged)
	return err
}

// isRewritingSmallChange reports whether optional rewrites may be most of the publication's bytes.
func (p *Publication) isRewritingSmallChange() bool {
	return p.uploads.hasRewrites.Load() && p.ContentBytes <= maxSmallCheckpointBytes
}

func (u *stagingUploader) uploadHedged(
	ctx context.Context, p *Publication, id pack.ID, data []byte,
) (*staging.HedgedPack, error) {
	put := func(ctx context.Context) error { return u.base.Upload(ctx, p, id, data) }
	if p.Attempt.HasWaiter && u.hedger.IsStoreLate() {
		err := u.uploadWithin(ctx, p, id, data, maxAwaitedIdleTime)
		if !staging.IsStoreOutage(err) {
			return nil, err
		}
		put = func(context.Context) error { return err } // A key is written only once.
	}
	if hedged := u.stageForBundle(ctx, p, id, data, put); hedged != nil {
		return hedged, nil
	}
	return u.hedger.Upload(ctx, id, data, p.Attempt.HasWaiter || u.isResident(id.Workspace), put)
}

// stageForBundle leaves half of the call's timeout for a PUT.
func (u *stagingUploader) stageForBundle(
	ctx context.Context, p *Publication, id pack.ID, data []byte, put staging.PutFunc,
) *staging.HedgedPack {
	if _, hasBundle := id.GetBundle(); !hasBundle {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, p.Call.IdleTimeout/2)
	defer cancel()
	return u.hedger.StageForBundle(ctx, id, data, put)
}

// uploadUnstaged returns errRewriteNotStored in an outage, if rewrites may be why the pack cannot be staged.
func (u *stagingUploader) uploadUnstaged(ctx context.Context, p *Publication, id pack.ID, data []byte) error {
	if !p.isRewritingSmallChange() || !u.hedger.CanStage(0) {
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
