package checkpoint

import (
	"cmp"
	"context"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/git/gitmount"
	"github.com/nuvola-labs/tine/internal/protocol/contract"
	"github.com/nuvola-labs/tine/internal/snapshot"
)

// Builder turns a publication's changes into a snapshot whose packs are all uploaded.
type Builder interface {
	// Build also returns the root of the publication's head, which may be nil.
	Build(ctx context.Context, p *Publication) (result *snapshot.BuildResult, head *tree.Entry, err error)
}

// cachedReadTimeout is enough for optional reads from the caches, and keeps a staged checkpoint off the store.
const cachedReadTimeout = 10 * time.Millisecond

type snapshotBuilder struct {
	reader      *snapshot.Reader
	budget      *Budget
	uploader    Uploader
	isStoreLate func() bool
}

// NewBuilder returns a Builder that works within budget, and gives each pack to uploader.
func NewBuilder(reader *snapshot.Reader, budget *Budget, uploader Uploader, isStoreLate func() bool) Builder {
	return &snapshotBuilder{reader: reader, budget: budget, uploader: uploader, isStoreLate: isStoreLate}
}

func (b *snapshotBuilder) Build(
	ctx context.Context, p *Publication,
) (result *snapshot.BuildResult, head *tree.Entry, err error) {
	upload := func(ctx context.Context, id pack.ID, data []byte) error {
		defer p.Call.Steps.Start("upload")()
		return b.uploader.Upload(ctx, p, id, data)
	}
	p.staged.beginBuild()
	config := snapshot.BuildConfig{
		Packs: pack.WriterConfig{
			Workspace: p.Attempt.WorkspaceID, Epoch: p.Attempt.Epoch, Attempt: p.Attempt.Number, Upload: upload,
			OnFinish: p.staged.setTotalBytes, ChooseBundle: p.chooseBundle,
		},
		Rewrite: convertHint(p.Attempt.Hint), SkipsRewrites: p.Attempt.SkipsRewrites,
		StoresAllChanges: p.StoresAllChanges, IsRarelyForked: p.isRarelyForked, AllowsDeltas: p.allowsDeltas,
		OnRewrite: func() { p.uploads.hasRewrites.Store(true) },
	}
	if p.Git != nil && p.Attempt.Head != nil {
		// Only a publication closes an attempt, so the pack of an unpublished one would stay in the staging files.
		config.MatchesHead = gitmount.IsOnlyRecordChanged
	}
	if p.MayStage && b.isStoreLate() {
		config.OptionalReadTimeout = cachedReadTimeout
	}
	if !p.ReusesNothing {
		if err := addReusedRoots(&config, p); err != nil {
			return nil, nil, err
		}
	}
	err = b.budget.Run(ctx, p.Call, p.GetSource(), p.ContentBytes, &config, func() (err error) {
		changes := p.Changes
		if p.Git != nil {
			changes = p.Git.PrepareCheckpoint(ctx, changes, config)
		}
		result, err = snapshot.Build(ctx, b.reader, changes, config)
		return err
	})
	return result, config.Head, err
}

// addReusedRoots sets the Head, Base and References of config.
func addReusedRoots(config *snapshot.BuildConfig, p *Publication) (err error) {
	config.Head, err = DecodeRoot(cmp.Or(p.Attempt.Head, p.Parent))
	if err != nil {
		return err
	}
	config.Base, err = DecodeRoot(p.Base)
	if err != nil {
		return err
	}
	for _, reference := range p.References {
		root, err := DecodeRoot(reference)
		if err != nil {
			return err
		}
		config.References = append(config.References, *root)
	}
	return nil
}

func convertHint(hint *controlv1.RewriteHint) snapshot.RewriteHint {
	var converted snapshot.RewriteHint
	for _, id := range hint.GetPacks() {
		converted.Packs = append(converted.Packs, contract.DecodePackID(id))
	}
	for _, path := range hint.GetDirectoryPaths() {
		converted.Directories = append(converted.Directories, string(path))
	}
	return converted
}
