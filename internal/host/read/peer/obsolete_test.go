package peer

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/host/read/residency"
)

func TestHeadOutranksTheEarlierCommitsOfItsTrunk(t *testing.T) {
	// Each of the two hosts protects all of three packs. Every commit has the first pack, and one of its own.
	listCommit := func(attempt uint64) []pack.Extent {
		return []pack.Extent{
			{Pack: pack.ID{Workspace: 1}, Length: packSize},
			{Pack: pack.ID{Workspace: 1, Attempt: attempt}, Length: packSize},
		}
	}
	var headAttempt atomic.Uint64
	config := fleetConfig{hostCount: 2, cacheBytes: 64 << 20}
	config.listPacks = func(context.Context, *host) ([]pack.Extent, error) {
		return listCommit(headAttempt.Load()), nil
	}
	runStoppedFleet(t, config, func(t *testing.T, f *fleet) {
		f.startHosts(2)
		for _, attempt := range []uint64{1, 2, 3, 4, 5, 6, 1} { // The last one is a restore.
			headAttempt.Store(attempt)
			packs := listCommit(attempt)
			root := tree.Entry{Type: tree.Directory, Ref: tree.Ref{Size: 1}}
			root.Ref.Locator.Extent = pack.Extent{Pack: packs[1].Pack, Offset: 100, Length: 100}
			for range residency.ForkCount {
				f.hosts[0].ReportFork(1, residency.EncodeReport(root, true))
			}
			f.waitUntilResident()
			for _, h := range f.hosts {
				plan := h.share.plan.Load()
				isUnprotected := func(whole pack.Extent) bool { return plan.stripes[whole.Pack] == 0 }
				require.False(t, slices.ContainsFunc(packs, isUnprotected), "commit %d is not protected", attempt)
			}
		}
	})
}
