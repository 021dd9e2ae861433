package checkpoint_test

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/caller"
	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
	"github.com/nuvola-labs/tine/internal/staging"
	"github.com/nuvola-labs/tine/internal/store/storetest"
)

const failureDelay = 8 * time.Second

// failingUploader takes the bytes of each pack, and then fails after failureDelay.
type failingUploader struct{ progressCount atomic.Uint64 }

func (u *failingUploader) Upload(context.Context, *checkpoint.Publication, pack.ID, []byte) error {
	u.progressCount.Add(1)
	time.Sleep(failureDelay)
	return errcode.Unavailable.Errorf("%w", errcode.ErrWriteInDoubt)
}

type countingStager struct {
	instantStager
	stagedCount atomic.Int64
}

func (s *countingStager) Stage(context.Context, pack.ID, []byte, bool) (*controlv1.Staging, error) {
	s.stagedCount.Add(1)
	return &controlv1.Staging{}, nil
}

// buildTwoPacks gives uploader a pack of file data and one of trees. Their frames are too small to compress,
// because a pooled encoder cannot pass from one synctest bubble to the next.
func buildTwoPacks(ctx context.Context, c *call.Call, uploader checkpoint.Uploader) error {
	builder := checkpoint.NewBuilder(snapshot.NewReader(&snapshottest.Packs{}, snapshot.ReaderConfig{}),
		checkpoint.NewPreviewBudget(), uploader, func() bool { return false })
	files := snapshottest.Files{"file": snapshottest.NewFile(string(storetest.GenerateData(1, 200)))}
	_, _, err := builder.Build(ctx, &checkpoint.Publication{Call: c, Changes: files.GetChange(), MayStage: true})
	return err
}

func TestBuildThatNeedsTheStoreStagesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		stager := &countingStager{}
		hedger := staging.NewHedger(staging.HedgerConfig{Stager: stager})
		uploader := checkpoint.NewStagingUploader(&failingUploader{}, hedger, func(uint64) bool { return false })
		require.ErrorIs(t, buildTwoPacks(t.Context(), call.New(caller.Identity{}), uploader), errcode.Unavailable)
		time.Sleep(time.Minute) // A PUT in the background would end.
		require.Zero(t, stager.stagedCount.Load())
	})
}

func TestSlowFailuresAreNotRetriedPastTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := call.New(caller.Identity{})
		c.IdleTimeout = 20 * time.Second
		base := &failingUploader{}
		startedAt := time.Now()
		err := buildTwoPacks(t.Context(), c, checkpoint.NewQueueingUploader(base, base.progressCount.Load))
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Less(t, time.Since(startedAt), c.IdleTimeout+2*failureDelay)
	})
}
