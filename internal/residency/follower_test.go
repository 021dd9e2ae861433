package residency

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/errcode"
	"github.com/nuvola-labs/tine/internal/pack"
	"github.com/nuvola-labs/tine/internal/tree"
)

const (
	followedPackBytes      = 8 << 20
	followedDirectoryBytes = 2 << 20
)

// followingHost has space to follow three packs. Commit N of a workspace has N packs,
// and the last holds its directories.
type followingHost struct {
	*Follower
	// isReadOnly makes mountRepeatedly record mounts that are not forks.
	isReadOnly                           bool
	cached                               sync.Map
	fetchedBytes, copiedBytes, missCount atomic.Int64
	hasNoPeers                           atomic.Bool
}

func runFollower(t *testing.T, test func(*testing.T, *followingHost)) {
	synctest.Test(t, func(t *testing.T) {
		h := &followingHost{}
		h.Follower = NewFollower(FollowerConfig{
			List: listCommitPacks, Copy: h.copyPart, GetMaxBytes: func() int64 { return 3 * followedPackBytes },
			Pace: func(ctx context.Context, _ int) { sleep(ctx, time.Second) },
			IsCached: func(part pack.Extent) bool {
				_, isCached := h.cached.Load(part)
				return isCached
			},
			Fetch: func(_ context.Context, part pack.Extent) error {
				h.cached.Store(part, nil)
				h.fetchedBytes.Add(int64(part.Length))
				return nil
			},
		})
		go h.Run(t.Context())
		test(t, h)
	})
}

func listCommitPacks(_ context.Context, root tree.Entry) (packs []pack.Extent, _ error) {
	for id := root.Ref.Locator.Pack; id.Attempt > 0; id.Attempt-- {
		packs = append(packs, pack.Extent{Pack: id, Length: followedPackBytes})
	}
	return packs, nil
}

func (h *followingHost) copyPart(_ context.Context, part pack.Extent) error {
	if h.hasNoPeers.Load() {
		h.missCount.Add(1)
		return errcode.Unavailable
	}
	h.cached.Store(part, nil)
	h.copiedBytes.Add(int64(part.Length))
	return nil
}

func (h *followingHost) mountRepeatedly(workspace, commit uint64, count int, interval time.Duration) {
	extent := pack.Extent{Pack: pack.ID{Workspace: workspace, Attempt: commit}, Length: followedDirectoryBytes}
	for range count {
		h.RecordMount(tree.Entry{
			Ref: tree.Ref{Locator: pack.Locator{Extent: extent}}, Layout: &tree.Layout{Trees: []pack.Extent{extent}},
		}, !h.isReadOnly)
		time.Sleep(interval)
	}
}

func (h *followingHost) getCachedBytes() int64 { return h.fetchedBytes.Load() + h.copiedBytes.Load() }

func TestOneStormFetchesOnlyTheLargeDirectories(t *testing.T) {
	runFollower(t, func(t *testing.T, h *followingHost) {
		h.mountRepeatedly(1, 1, 100, 300*time.Millisecond)
		time.Sleep(ForkWindow)
		h.mountRepeatedly(1, 1, ForkCount-1, time.Minute)
		require.EqualValues(t, followedDirectoryBytes, h.fetchedBytes.Load())
		require.Zero(t, h.copiedBytes.Load())
	})
}

func TestHostThatKeepsMountingCopiesEachCommitOnce(t *testing.T) {
	runFollower(t, func(t *testing.T, h *followingHost) {
		h.mountRepeatedly(1, 1, ForkCount, time.Minute)
		require.EqualValues(t, followedPackBytes, h.getCachedBytes())
		h.mountRepeatedly(1, 2, 1, time.Minute)
		cachedBytes := h.getCachedBytes()
		require.GreaterOrEqual(t, cachedBytes, int64(2*followedPackBytes))
		require.LessOrEqual(t, cachedBytes, int64(2*followedPackBytes+followedDirectoryBytes))
		h.mountRepeatedly(1, 2, ForkCount, time.Minute)
		require.Equal(t, cachedBytes, h.getCachedBytes())
	})
}

func TestSnapshotThatDoesNotFitWaitsForAnotherToExpire(t *testing.T) {
	runFollower(t, func(t *testing.T, h *followingHost) {
		h.mountRepeatedly(1, 2, ForkCount, 2*time.Minute)
		h.mountRepeatedly(2, 2, ForkCount, 2*time.Minute)
		require.EqualValues(t, 2*followedPackBytes+followedDirectoryBytes, h.getCachedBytes())
		h.mountRepeatedly(2, 2, 3, ForkWindow/2)
		require.EqualValues(t, 4*followedPackBytes, h.getCachedBytes())
	})
}

func TestFollowingStopsWithoutCopiesUntilTheNextMount(t *testing.T) {
	runFollower(t, func(t *testing.T, h *followingHost) {
		h.hasNoPeers.Store(true)
		h.mountRepeatedly(1, 1, ForkCount, 10*time.Minute)
		require.EqualValues(t, maxFailureCount, h.missCount.Load())
		h.hasNoPeers.Store(false)
		h.mountRepeatedly(1, 1, 1, time.Minute)
		require.EqualValues(t, followedPackBytes, h.getCachedBytes())
	})
}

func TestOneReadOnlyMountOfEachCheckpointStartsNoFollowing(t *testing.T) {
	runFollower(t, func(t *testing.T, h *followingHost) {
		h.isReadOnly = true
		for index := range uint64(3 * ForkCount) {
			h.mountRepeatedly(1, 1+index%2, 1, time.Minute)
		}
		require.Zero(t, h.copiedBytes.Load())
		h.mountRepeatedly(1, 2, ForkCount, time.Minute)
		require.Positive(t, h.copiedBytes.Load())
	})
}
