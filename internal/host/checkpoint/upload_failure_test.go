package checkpoint_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/api/controlv1"
	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/host/call"
	"github.com/nuvola-labs/tine/internal/host/checkpoint"
	"github.com/nuvola-labs/tine/internal/linux/caller"
	"github.com/nuvola-labs/tine/internal/protocol/staging"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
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

func (*countingStager) OfferCopy(context.Context, pack.ID, []byte) {}

func (s *countingStager) Stage(context.Context, pack.ID, []byte, bool) (*controlv1.Staging, error) {
	s.stagedCount.Add(1)
	return &controlv1.Staging{}, nil
}

// buildFile gives uploader the packs of a random file of size, and one of trees.
func buildFile(ctx context.Context, c *call.Call, uploader checkpoint.Uploader, size int) error {
	builder := checkpoint.NewBuilder(snapshot.NewReader(&snapshottest.Packs{}, snapshot.ReaderConfig{}),
		checkpoint.NewPreviewBudget(), uploader, func() bool { return false })
	files := snapshottest.Files{"file": snapshottest.NewFile(string(storetest.GenerateData(1, size)))}
	_, _, err := builder.Build(ctx, &checkpoint.Publication{Call: c, Changes: files.GetChange(), MayStage: true})
	return err
}

func TestBuildStagesAllOfItsPacksOrNone(t *testing.T) {
	for size, expectedCount := range map[int]int64{200: 2, 16 << 20: 3, 18 << 20: 0, 40 << 20: 0} {
		synctest.Test(t, func(t *testing.T) {
			stager := &countingStager{}
			hedger := staging.NewHedger(staging.HedgerConfig{Stager: stager})
			uploader := checkpoint.NewStagingUploader(&failingUploader{}, hedger, func(uint64) bool { return false })
			err := buildFile(t.Context(), call.New(caller.Identity{}), uploader, size)
			require.Equal(t, expectedCount == 0, errors.Is(err, errcode.Unavailable), "size %d: %v", size, err)
			time.Sleep(time.Minute) // A PUT in the background would end.
			require.Equal(t, expectedCount, stager.stagedCount.Load(), "size %d", size)
		})
	}
}

func TestSlowFailuresAreNotRetriedPastTheTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := call.New(caller.Identity{})
		c.IdleTimeout = 20 * time.Second
		base := &failingUploader{}
		startedAt := time.Now()
		err := buildFile(t.Context(), c, checkpoint.NewQueueingUploader(base, base.progressCount.Load), 200)
		require.ErrorIs(t, err, errcode.Unavailable)
		require.Less(t, time.Since(startedAt), c.IdleTimeout+2*failureDelay)
	})
}
