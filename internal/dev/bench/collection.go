package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/api/tinev1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/dev/bench/simulated"
)

const (
	checkpointsPerWorkspace = 20
	collectionHostCount     = 8
	smallCycleRepeatCount   = 5
)

// Collection measures the garbage collector: a cycle with little garbage as the catalog grows, and then its throughput.
// Simulated hosts make the checkpoints. Each garbage checkpoint has a real pack in the store.
type Collection struct {
	// RetainedCounts are the numbers of retained checkpoints, in ascending order, among which the small cycle is timed.
	RetainedCounts []int
	GarbageCount   int
}

func (s *Collection) execute(ctx context.Context, r *run) error {
	if err := r.requireBackend(); err != nil {
		return err
	}
	source, err := r.prepareSource(ctx, false)
	if err != nil {
		return err
	}
	retaining, retainingErr := r.startFleet(collectionHostCount, simulated.Config{})
	defer retaining.stop(ctx, r)
	uploading, uploadingErr := r.startFleet(collectionHostCount, simulated.Config{
		Upload: r.Backend.newUploadConfig(collectionHostCount),
	})
	defer uploading.stop(ctx, r)
	// The first collection removes what earlier runs left.
	if err := errors.Join(retainingErr, uploadingErr, r.collectGarbage(ctx, "first_cycle")); err != nil {
		return err
	}
	retainedCount := 0
	for _, count := range s.RetainedCounts {
		r.announcePhase("growing the catalog to %d checkpoints", count)
		if _, err := retaining.createWorkspaces(ctx, r, source.ref, count-retainedCount, false); err != nil {
			return err
		}
		retainedCount = max(retainedCount, count)
		series := fmt.Sprintf("small_cycle_among_%d", count)
		if count != s.RetainedCounts[0] {
			r.AddRatio(series+".p50", fmt.Sprintf("small_cycle_among_%d.p50", s.RetainedCounts[0]))
		}
		for range smallCycleRepeatCount {
			if _, err := measureCycle(ctx, r, uploading, source.ref, series, checkpointsPerWorkspace); err != nil {
				return err
			}
		}
	}
	r.announcePhase("making and collecting %d checkpoints", s.GarbageCount)
	duration, err := measureCycle(ctx, r, uploading, source.ref, "large_cycle", s.GarbageCount)
	if err != nil {
		return err
	}
	r.AddMaximum("freed_checkpoints_per_second", float64(s.GarbageCount)/duration.Seconds())
	start := time.Now()
	verified, err := r.hosts[0].Verify(ctx, &tinev1.VerifyRequest{Ref: source.ref})
	if verified.GetErrorCount() > 0 {
		err = newWrongResultError("the snapshot of the deleted forks is corrupt: %q", verified.GetErrors())
	}
	r.Record("read_back", start, err)
	return nil
}

// createWorkspaces makes unmounted forks of ref with checkpointCount checkpoints in all.
func (f *fleet) createWorkspaces(
	ctx context.Context, r *run, ref string, checkpointCount int, keepsHistory bool,
) ([]*simulatedMount, error) {
	workspaceCount := (max(checkpointCount, 0) + checkpointsPerWorkspace - 1) / checkpointsPerWorkspace
	mounts, err := f.createMounts(ctx, r, ref, workspaceCount)
	if err == nil {
		err = publishMany(ctx, mounts, checkpointCount, keepsHistory)
	}
	if err != nil {
		return nil, err
	}
	return mounts, runConcurrently(ctx, fleetConcurrency, len(mounts), func(ctx context.Context, index int) error {
		mounts[index].Release(ctx)
		return nil
	})
}

// measureCycle makes and deletes checkpointCount checkpoints, records one collection in series,
// and checks that their packs are gone.
func measureCycle(
	ctx context.Context, r *run, f *fleet, ref, series string, checkpointCount int,
) (time.Duration, error) {
	mounts, err := f.createWorkspaces(ctx, r, ref, checkpointCount, true)
	if err == nil {
		err = runConcurrently(ctx, fleetConcurrency, len(mounts), func(ctx context.Context, index int) error {
			_, err := r.control.DeleteWorkspace(ctx, &controlv1.DeleteWorkspaceRequest{
				Name: mounts[index].GetState().Name,
			})
			return err
		})
	}
	if err != nil {
		return 0, err
	}
	r.DeclarePrimarySeries(series)
	start := time.Now()
	response, err := r.control.Collect(ctx, &controlv1.CollectRequest{})
	duration := time.Since(start)
	r.RecordLatency(series, start, duration, err)
	if err != nil {
		return 0, err
	}
	if response.GetDeletedPackCount() < uint64(checkpointCount) {
		r.AddNote(
			series + " is too fast: a scheduled collection took part of its garbage; " +
				"lengthen the servers' --collection-interval",
		)
	}
	return duration, runBounded(ctx, len(mounts), func(ctx context.Context, index int) error {
		for _, checkpoint := range mounts[index].acknowledged {
			_, err := r.Backend.Store.Get(ctx, checkpoint.Pack.Key(r.Backend.getClusterID()), 0, 1)
			if !errors.Is(err, errcode.NotFound) {
				return cmp.Or(err, newWrongResultError(
					"pack %s of a deleted workspace is still in the store after a collection", checkpoint.Pack,
				))
			}
		}
		return nil
	})
}
