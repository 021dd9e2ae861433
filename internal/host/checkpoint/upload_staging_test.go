package checkpoint_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/limits"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

// delayedUploader takes its duration for each pack.
type delayedUploader time.Duration

func (u delayedUploader) Upload(context.Context, *checkpoint.Publication, pack.ID, []byte) error {
	time.Sleep(time.Duration(u))
	return nil
}

// instantStager learns of its servers at listedAt.
type instantStager struct{ listedAt time.Time }

func (s instantStager) HasServers() bool { return time.Now().After(s.listedAt) }

func (instantStager) OfferCopy(context.Context, pack.ID, []byte) {}

func (instantStager) Stage(context.Context, pack.ID, []byte, bool) (*controlv1.Staging, error) {
	return &controlv1.Staging{}, nil
}

func TestOnlyTheFirstPacksOfAMountAreStaged(t *testing.T) {
	const residentID, putDuration = 2, time.Second
	synctest.Test(t, func(t *testing.T) {
		hedger := staging.NewHedger(staging.HedgerConfig{Stager: instantStager{}})
		isResident := func(workspaceID uint64) bool { return workspaceID == residentID }
		uploader := checkpoint.NewStagingUploader(delayedUploader(putDuration), hedger, isResident)
		isStaged := func(p *checkpoint.Publication, workspaceID uint64, size int) bool {
			startedAt := time.Now()
			require.NoError(t, uploader.Upload(t.Context(), p, pack.NewID(workspaceID, 1, 1), make([]byte, size)))
			return time.Since(startedAt) < putDuration
		}
		p := &checkpoint.Publication{MayStage: true}
		require.True(t, isStaged(&checkpoint.Publication{MayStage: true}, residentID, 1), "the store is late")
		for range limits.MaxStagedPackCount {
			require.True(t, isStaged(p, 1, 2<<20))
		}
		require.False(t, isStaged(p, 1, 1), "one pack too many")
		require.False(t, isStaged(&checkpoint.Publication{}, 1, 1), "an import")
	})
}

func TestPackIsStagedIfTheServersBecomeKnownDuringItsPut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		listedAt := time.Now().Add(time.Second)
		hedger := staging.NewHedger(staging.HedgerConfig{Stager: instantStager{listedAt: listedAt}})
		isResident := func(uint64) bool { return false }
		uploader := checkpoint.NewStagingUploader(delayedUploader(time.Minute), hedger, isResident)
		p := &checkpoint.Publication{MayStage: true}
		require.NoError(t, uploader.Upload(t.Context(), p, pack.NewID(1, 1, 1), []byte("pack")))
		require.Less(t, time.Since(listedAt), time.Second)
		time.Sleep(time.Minute) // The PUT ends.
	})
}

const lateReadDuration = time.Minute

func init() { pack.PreallocateCodecs() }

// pausedSource is a store whose reads fail after lateReadDuration.
type pausedSource struct{ *snapshottest.Packs }

func (pausedSource) Read(ctx context.Context, _ pack.Extent) ([]byte, error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-time.After(lateReadDuration):
		return nil, errcode.Unavailable
	}
}

func TestBuildThatMayStageDoesNotWaitForOptionalReadsOfALateStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		packs := &snapshottest.Packs{}
		change := snapshottest.Files{"file": snapshottest.NewFile(string(storetest.GenerateData(1, 2<<20)))}.GetChange()
		reference, err := snapshot.Build(t.Context(), snapshot.NewReader(packs, snapshot.ReaderConfig{}), change,
			snapshot.BuildConfig{Packs: packs.GetWriterConfig()})
		require.NoError(t, err)
		digest := tree.HashRoot(reference.Root)
		measureBuild := func(mayStage, isStoreLate bool) time.Duration {
			builder := checkpoint.NewBuilder(snapshot.NewReader(pausedSource{packs}, snapshot.ReaderConfig{}),
				checkpoint.NewPreviewBudget(), delayedUploader(0), func() bool { return isStoreLate })
			startedAt := time.Now()
			_, _, err := builder.Build(t.Context(), &checkpoint.Publication{
				Call: call.New(caller.Identity{}), Changes: change, MayStage: mayStage,
				References: []*controlv1.Checkpoint{{Root: tree.EncodeRoot(reference.Root), Digest: digest[:]}},
			})
			require.NoError(t, err)
			return time.Since(startedAt)
		}
		require.LessOrEqual(t, measureBuild(true, true), 20*time.Millisecond, "one lookup by name and one search")
		require.GreaterOrEqual(t, measureBuild(true, false), lateReadDuration)
		require.GreaterOrEqual(t, measureBuild(false, true), lateReadDuration)
	})
}
