package importer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/host/verify"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
)

const (
	// maxObjectCheckCount bounds the memory of checkReusedObjects, which takes up to 100 MB.
	maxObjectCheckCount = 4
	// packCheckConcurrency only fills the store's queue, whose limit decides how many requests are sent.
	packCheckConcurrency = 256
)

// reuseCheck returns errcode.Corrupt if the store has lost something that result takes from an earlier checkpoint.
type reuseCheck func(ctx context.Context, result *snapshot.BuildResult) error

// publishIntact calls publish, which imports a source as p. If check or the build finds that the head or a reference
// has lost an object, it calls publish again to store the whole source.
func publishIntact(
	p *checkpoint.Publication, check reuseCheck, publish func() (checkpoint.Outcome, error),
) (checkpoint.Outcome, error) {
	if p.Attempt.Head == nil && len(p.References) == 0 {
		return publish()
	}
	p.CheckResult = func(ctx context.Context, result *snapshot.BuildResult) error {
		// Each read has a bound of its own, so the client may wait for as long as they continue.
		ctx, cancel := p.Call.WithSharedProgress(ctx, func() uint64 { return uint64(time.Now().UnixNano()) })
		defer cancel()
		ctx = store.WithMount(store.WithClass(ctx, store.ClassLargeUpload), "import "+p.RequestID)
		if err := check(ctx, result); err != nil {
			return fmt.Errorf("check the stored data that the import reuses: %w", err)
		}
		return nil
	}
	outcome, corruption := publish()
	if !errors.Is(corruption, errcode.Corrupt) {
		return outcome, corruption
	}
	p.CheckResult = nil
	p.ReusesNothing = true
	outcome, err := publish()
	if err == nil {
		p.Call.AddWarnings("The import stored all of its source again, because the store has lost data of an earlier " +
			"checkpoint. `tine verify --all` lists the checkpoints that remain corrupt.")
	}
	return outcome, err
}

func listNewPacks(result *snapshot.BuildResult) map[pack.ID]bool {
	isNew := map[pack.ID]bool{}
	for _, info := range result.Packs {
		isNew[info.ID] = true
	}
	return isNew
}

// checkReusedObjects is the reuseCheck that reads every reused object. It suits an import that reads all of its source.
func (i *Importer) checkReusedObjects(ctx context.Context, result *snapshot.BuildResult) error {
	if err := i.objectCheckSlots.Acquire(ctx, 1); err != nil {
		return errcode.Unavailable.Errorf("wait for the checks of other imports: %w", err)
	}
	defer i.objectCheckSlots.Release(1)
	config := verify.Config{Store: i.Store, Logger: i.Logger}
	return verify.CheckSnapshot(ctx, config, result.Root, listNewPacks(result))
}

// checkReusedPacks is the reuseCheck that reads the last referenced byte of each reused pack.
func (i *Importer) checkReusedPacks(ctx context.Context, result *snapshot.BuildResult) error {
	extents, err := i.packLister.ListPacks(ctx, result.Root)
	if err != nil {
		return err
	}
	isNew := listNewPacks(result)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packCheckConcurrency)
	for _, extent := range extents {
		if !isNew[extent.Pack] {
			group.Go(func() error { return i.checkPackEnd(ctx, extent) })
		}
	}
	return group.Wait()
}

func (i *Importer) checkPackEnd(ctx context.Context, extent pack.Extent) error {
	data, err := i.Store.Fetch(ctx, pack.Extent{Pack: extent.Pack, Offset: extent.End() - 1, Length: 1})
	if errcode.Classify(err) == errcode.NotFound || (err == nil && len(data) == 0) {
		return errcode.Corrupt.Errorf("pack %s is missing from the store, or has fewer than %d bytes", extent.Pack,
			extent.End())
	}
	return err
}
