package residency

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/base/tick"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
)

const directoryBytes = 2 << 20

type mountingHost struct {
	*DirectoryFetcher
	cached                     sync.Map
	fetchedBytes, failureCount atomic.Int64
	isFailing                  atomic.Bool
}

func runDirectoryFetcher(t *testing.T, test func(*testing.T, *mountingHost)) {
	synctest.Test(t, func(t *testing.T) {
		h := &mountingHost{}
		h.DirectoryFetcher = NewDirectoryFetcher(DirectoryConfig{
			Fetch: h.fetchPart,
			Pace:  func(ctx context.Context, _ int) { tick.Sleep(ctx, 100*time.Millisecond) },
			IsCached: func(part pack.Extent) bool {
				_, isCached := h.cached.Load(part)
				return isCached
			},
		})
		go h.Run(t.Context())
		test(t, h)
	})
}

func (h *mountingHost) fetchPart(_ context.Context, part pack.Extent) error {
	if h.isFailing.Load() {
		h.failureCount.Add(1)
		return errcode.Unavailable
	}
	h.cached.Store(part, nil)
	h.fetchedBytes.Add(int64(part.Length))
	return nil
}

// mountCommit records a mount of a snapshot whose large directories take length bytes, and waits for a minute.
func (h *mountingHost) mountCommit(commit uint64, length uint32) {
	extent := pack.Extent{Pack: pack.ID{Workspace: 1, Attempt: commit}, Length: length}
	h.RecordMount(tree.Entry{
		Ref: tree.Ref{Locator: pack.Locator{Extent: extent}}, Layout: &tree.Layout{Trees: []pack.Extent{extent}},
	})
	time.Sleep(time.Minute)
}

func TestLargeDirectoriesOfEachCommitAreFetchedOnce(t *testing.T) {
	runDirectoryFetcher(t, func(t *testing.T, h *mountingHost) {
		for _, commit := range []uint64{1, 1, 2, 2} {
			h.mountCommit(commit, directoryBytes)
			require.EqualValues(t, commit*directoryBytes, h.fetchedBytes.Load())
		}
		h.mountCommit(3, maxDirectoryBytes+1)
		require.EqualValues(t, 2*directoryBytes, h.fetchedBytes.Load())
	})
}

func TestFetchOfDirectoriesStopsAfterFailuresUntilTheNextMount(t *testing.T) {
	runDirectoryFetcher(t, func(t *testing.T, h *mountingHost) {
		h.isFailing.Store(true)
		h.mountCommit(1, 2*directoryBytes)
		require.EqualValues(t, maxFailureCount, h.failureCount.Load())
		h.isFailing.Store(false)
		h.mountCommit(1, 2*directoryBytes)
		require.EqualValues(t, 2*directoryBytes, h.fetchedBytes.Load())
	})
}
