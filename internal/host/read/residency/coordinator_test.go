package residency

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

type fixture struct {
	*Coordinator
	// isReadOnly makes recordForks report mounts that are not forks.
	isReadOnly bool

	mutex sync.Mutex
	// keptAttempts has the attempt of each snapshot that the quick lister has made resident.
	keptAttempts []uint64
	listError    error
}

// runFixture gives the Coordinator a quick lister, and one that never returns.
func runFixture(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{}
		listQuickly := func(_ context.Context, root tree.Entry) ([]pack.Extent, error) {
			f.mutex.Lock()
			defer f.mutex.Unlock()
			return []pack.Extent{root.Ref.Locator.Extent}, f.listError
		}
		listForever := func(ctx context.Context, _ tree.Entry) ([]pack.Extent, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		f.Coordinator = NewCoordinator(Config{
			Listers: []ListFunc{listForever, listQuickly}, Keep: f.keep, Logger: slog.New(slog.DiscardHandler),
		})
		ctx, cancel := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { f.Run(ctx) })
		defer running.Wait()
		defer cancel()
		test(t, f)
	})
}

func (f *fixture) keep(extents []pack.Extent, _ pack.Stream) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, extent := range extents {
		f.keptAttempts = append(f.keptAttempts, extent.Pack.Attempt)
	}
}

// recordForks returns the attempts that count forks of one snapshot made resident.
func (f *fixture) recordForks(workspace, attempt uint64, count int) []uint64 {
	locator := pack.Locator{Extent: pack.Extent{Pack: pack.ID{Workspace: workspace, Attempt: attempt}, Length: 10}}
	root := tree.Entry{Type: tree.Directory, Ref: tree.Ref{Size: 1, Locator: locator}, Layout: &tree.Layout{}}
	for range count {
		f.AddReport(EncodeReport(root, !f.isReadOnly))
		synctest.Wait()
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	kept := f.keptAttempts
	f.keptAttempts = nil
	return kept
}

func TestOnlyFrequentForksMakeASnapshotResident(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		for range 3 * ForkCount {
			time.Sleep(2 * ForkWindow / ForkCount)
			require.Empty(t, f.recordForks(1, 5, 1))
		}
		require.Empty(t, f.recordForks(2, 5, ForkCount-1))
		require.Equal(t, []uint64{5}, f.recordForks(2, 5, 1000))
		time.Sleep(renewalInterval)
		require.Equal(t, []uint64{5}, f.recordForks(2, 5, 1000))
	})
}

func TestReadOnlyMountsCountOnlyIfTheyRepeatASnapshot(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.isReadOnly = true
		for attempt := range uint64(3 * ForkCount) {
			require.Empty(t, f.recordForks(1, attempt, 1))
		}
		require.Empty(t, f.recordForks(1, 100, ForkCount))
		require.Equal(t, []uint64{100}, f.recordForks(1, 100, 1))
		require.Equal(t, []uint64{101}, f.recordForks(1, 101, 1), "any mount moves the head of a resident workspace")
	})
}

func TestResidencyFollowsTheHeadAndNotAnOccasionalOldCheckpoint(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.recordForks(1, 5, ForkCount)
		require.Equal(t, []uint64{6}, f.recordForks(1, 6, 1))
		require.Empty(t, f.recordForks(1, 2, ForkCount-1))
		require.Empty(t, f.recordForks(1, 6, 1))
		require.Equal(t, []uint64{2}, f.recordForks(1, 2, ForkCount), "the head has been restored")
	})
}

func TestNextForkRepeatsAFailedListing(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.listError = errcode.Unavailable
		require.Empty(t, f.recordForks(1, 5, ForkCount))
		time.Sleep(2 * failureDelay)
		f.listError = nil
		require.Equal(t, []uint64{5}, f.recordForks(1, 5, 1))
	})
}

func TestInvalidAndEmptyRootsAreIgnored(t *testing.T) {
	runFixture(t, func(t *testing.T, f *fixture) {
		f.AddReport(nil)
		f.AddReport([]byte("no root"))
		f.AddReport(EncodeReport(tree.Entry{Type: tree.Directory, Ref: tree.EmptyDirectory}, true))
		require.Zero(t, f.workspaces.Len())
	})
}
