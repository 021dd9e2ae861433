package verify

import (
	"context"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/read/datapath"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/store"
	"github.com/nuvola-labs/tine/internal/store/cache"
)

const (
	// maxObjectCheckCount bounds the memory of the reads of reused objects. Each takes up to 160 MB.
	maxObjectCheckCount = 4
	// packCheckConcurrency only fills the store's queue, whose limit decides how many requests are sent.
	packCheckConcurrency = 256
)

// ReuseChecker tests that the store still has what a build has taken from earlier checkpoints instead of uploading it.
// Its checks fail with errcode.Corrupt otherwise. It is safe for concurrent use.
type ReuseChecker struct {
	data             *datapath.Path
	findSuspects     FindSuspectsFunc
	logger           *slog.Logger
	packLister       *snapshot.PackLister
	objectCheckSlots *semaphore.Weighted
	// localProgressCount measures the work that may need no read from the store.
	localProgressCount atomic.Uint64
}

// FindSuspectsFunc is control.Client.FindSuspectPacks.
type FindSuspectsFunc func(
	context.Context, *controlv1.FindSuspectPacksRequest,
) (*controlv1.FindSuspectPacksResponse, error)

// NewReuseChecker returns the ReuseChecker of the host that has data.
func NewReuseChecker(data *datapath.Path, findSuspects FindSuspectsFunc, logger *slog.Logger) *ReuseChecker {
	return &ReuseChecker{
		data: data, findSuspects: findSuspects, logger: logger, packLister: snapshot.NewPackLister(data.Reader),
		objectCheckSlots: semaphore.NewWeighted(maxObjectCheckCount),
	}
}

// GetProgressCount returns a number that grows while the store serves this host, or a check advances without it.
func (r *ReuseChecker) GetProgressCount() uint64 {
	return r.data.GetStoreProgress() + r.localProgressCount.Load() + r.packLister.GetReadCount()
}

func listNewPacks(result *snapshot.BuildResult) map[pack.ID]bool {
	isNew := map[pack.ID]bool{}
	for _, info := range result.Packs {
		isNew[info.ID] = true
	}
	return isNew
}

// CheckPacks reads the last referenced byte of each reused pack.
func (r *ReuseChecker) CheckPacks(ctx context.Context, result *snapshot.BuildResult) error {
	extents, err := r.packLister.ListPacks(ctx, result.Root)
	if err != nil {
		return err
	}
	isNew := listNewPacks(result)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(packCheckConcurrency)
	for _, extent := range extents {
		if !isNew[extent.Pack] {
			group.Go(func() error { return r.checkPackEnd(ctx, extent) })
		}
	}
	return group.Wait()
}

func (r *ReuseChecker) checkPackEnd(ctx context.Context, extent pack.Extent) error {
	lastByte := pack.Extent{Pack: extent.Pack, Offset: extent.End() - 1, Length: 1}
	err := store.FindGoodCopy(ctx, func(ctx context.Context) error {
		data, err := r.data.StoreUpstream.Fetch(ctx, lastByte)
		if err == nil && len(data) == 0 {
			return errcode.Corrupt.Errorf("pack %s has fewer than %d bytes", extent.Pack, extent.End())
		}
		return err
	})
	if errcode.Classify(err) == errcode.NotFound {
		return errcode.Corrupt.Errorf("pack %s is missing from the store", extent.Pack)
	}
	return err
}

// CheckObjects reads every reused object, and checks it against its digest.
func (r *ReuseChecker) CheckObjects(ctx context.Context, result *snapshot.BuildResult) error {
	return r.checkObjectsOutside(ctx, result, nil)
}

// checkObjectsOutside is CheckObjects without the entries that one of origins has at the same path and location.
func (r *ReuseChecker) checkObjectsOutside(
	ctx context.Context, result *snapshot.BuildResult, origins []tree.Entry,
) error {
	isNew := listNewPacks(result)
	return r.checkObjectsIn(ctx, result.Root, func(id pack.ID) bool { return !isNew[id] }, origins)
}

// checkObjectsIn is checkObjectsOutside for the packs that isChecked selects.
func (r *ReuseChecker) checkObjectsIn(
	ctx context.Context, root tree.Entry, isChecked func(pack.ID) bool, origins []tree.Entry,
) error {
	if err := r.objectCheckSlots.Acquire(ctx, 1); err != nil {
		return errcode.Unavailable.Errorf("wait for the checks of other builds: %w", err)
	}
	defer r.objectCheckSlots.Release(1)
	disk, err := cache.OpenDisk(cache.DiskConfig{MaxBytes: verifyCacheBytes, Logger: r.logger})
	if err != nil {
		return err
	}
	defer disk.Close()
	stored := cache.New(cache.Config{Disk: disk, Upstream: &missCache{base: r.data.StoreUpstream}})
	defer stored.Close()
	v := newVerifier(call.New(caller.Identity{}), splitSource{stored, r.data.Blocks, isChecked}, false)
	v.isSkipped = func(ctx context.Context, object snapshot.Object) bool {
		r.localProgressCount.Add(1)
		if !isChecked(object.Ref.Locator.Pack) {
			return !object.Ref.IsNode(object.Type)
		}
		for _, origin := range origins {
			entry, _ := r.data.Reader.ResolvePath(ctx, origin, object.Path) // After an error the object is read.
			if entry != nil && entry.Ref.Locator == object.Ref.Locator {
				return true
			}
		}
		return false
	}
	return v.traceRoot(ctx, root.Ref, func(_ snapshot.Object, err error) error { return err })
}

// splitSource reads the checked packs from stored, and all others, which may be only staged, from cached.
type splitSource struct {
	stored, cached pack.Source
	isChecked      func(pack.ID) bool
}

func (s splitSource) selectSource(extent pack.Extent) pack.Source {
	if s.isChecked(extent.Pack) {
		return s.stored
	}
	return s.cached
}

func (s splitSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.selectSource(extent).Read(ctx, extent)
}

func (s splitSource) Reread(ctx context.Context, extent pack.Extent) ([]byte, error) {
	return s.selectSource(extent).Reread(ctx, extent)
}

func (s splitSource) Prefetch(extents ...pack.Extent) {
	for _, extent := range extents {
		s.selectSource(extent).Prefetch(extent)
	}
}
