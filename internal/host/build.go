package host

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/catalog"
	"github.com/nuvola-labs/tine/internal/failpoint"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	maxConcurrentUploads = 64
	// maxCachedPackBytes selects the packs that are cached when uploaded: those of checkpoints, not of bulk imports.
	maxCachedPackBytes = 1 << 20
)

// build uploads the snapshot of a publication, and also returns the root of its head, which may be nil.
func (d *daemon) build(ctx context.Context, p *publication) (result *snapshot.BuildResult, head *tree.Entry, err error) {
	slots := d.builds.importSlots
	if p.git != nil {
		slots = d.builds.captureSlots
	}
	upload := func(ctx context.Context, id pack.ID, data []byte) error {
		return d.upload(ctx, slots.uploads, id, data)
	}
	config := snapshot.BuildConfig{
		Packs:   pack.WriterConfig{Workspace: p.attempt.WorkspaceID, Epoch: p.attempt.Epoch, Attempt: p.attempt.Number, Upload: upload},
		Rewrite: convertHint(p.attempt.Hint),
	}
	if config.Head, err = decodeRoot(p.attempt.Head); err != nil {
		return nil, nil, err
	}
	if config.Base, err = decodeRoot(p.base); err != nil {
		return nil, nil, err
	}
	for _, reference := range p.references {
		root, err := decodeRoot(reference)
		if err != nil {
			return nil, nil, err
		}
		config.References = append(config.References, *root)
	}
	err = d.builds.run(ctx, slots, p.contentBytes, &config, func() (err error) {
		changes := p.changes
		if p.git != nil {
			changes = p.git.PrepareCheckpoint(ctx, changes, config)
		}
		result, err = snapshot.Build(ctx, d.reader, changes, config)
		return err
	})
	return result, config.Head, err
}

func (d *daemon) upload(ctx context.Context, slots *semaphore.Weighted, id pack.ID, data []byte) error {
	if failpoint.Enabled("acknowledge-before-upload") {
		time.AfterFunc(time.Second, func() { _ = d.store.Put(d.lifetime, id.Key(d.identity.ClusterID), data) })
		d.disk.Insert(id, data)
		return nil
	}
	failpoint.Reach("checkpoint-before-upload")
	if len(data) > maxCachedPackBytes {
		failpoint.Pause("bulk-pack-before-upload")
	}
	ctx, cancel := withIdleTimeout(ctx)
	defer cancel()
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	defer slots.Release(1)
	if err := d.store.Put(ctx, id.Key(d.identity.ClusterID), data); err != nil {
		return fmt.Errorf("nothing was saved, because the object store failed: %w", err)
	}
	getCall(ctx).reportProgress(1, 0)
	if len(data) <= maxCachedPackBytes {
		d.disk.Insert(id, data)
	}
	return nil
}

func convertHint(hint *controlv1.RewriteHint) snapshot.RewriteHint {
	var converted snapshot.RewriteHint
	for _, id := range hint.GetPacks() {
		converted.Packs = append(converted.Packs, catalog.DecodePackID(id))
	}
	for _, path := range hint.GetDirectoryPaths() {
		converted.Directories = append(converted.Directories, string(path))
	}
	return converted
}
