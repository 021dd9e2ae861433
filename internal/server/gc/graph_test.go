package gc

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/base/errcode"
	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

// failingSource fails every read once remainingCount is used up.
type failingSource struct {
	pack.Source
	remainingCount atomic.Int64
}

func (s *failingSource) Read(ctx context.Context, extent pack.Extent) ([]byte, error) {
	if s.remainingCount.Add(-1) < 0 {
		return nil, errcode.Unavailable
	}
	return s.Source.Read(ctx, extent)
}

func listMarkedPacks(g *graph, starts []node) (ids []pack.ID) {
	for index, isLive := range g.mark(starts).isPackLive {
		if isLive {
			ids = append(ids, g.packIDs[index])
		}
	}
	slices.SortFunc(ids, pack.ID.Compare)
	return ids
}

// The history has equal files, returns to earlier roots, roots of another workspace, and reads that fail midway.
func TestGraphFindsThePacksOfAFullTrace(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 0))
	packs := &snapshottest.Packs{}
	reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
	source := &failingSource{Source: packs}
	config := snapshot.BuildConfig{Packs: packs.GetWriterConfig(), AllowsDeltas: true}
	g := newGraph(tracedWorkspaceID)
	var roots []tree.Entry
	var failureCount int
	for step := range 150 {
		files := snapshottest.Files{}
		for range 1 + random.IntN(8) {
			index := random.IntN(60)
			path := fmt.Sprintf("area%d/package%d/file%d", index/20, index/4, index)
			if index%2 == 0 { // This directory is large enough for deltas.
				path = fmt.Sprintf("wide/file%d", index/4)
			}
			files[path] = snapshottest.NewFile(fmt.Sprintf("%0600d", random.IntN(30)))
		}
		if step > 0 {
			config.Head = new(roots[len(roots)-1-random.IntN(min(len(roots), 2))])
			config.References = []tree.Entry{roots[random.IntN(len(roots))]}
		}
		if step == 10 {
			config.Packs.Workspace = tracedWorkspaceID
		}
		result, err := snapshot.Build(t.Context(), reader, files.GetEdits(), config)
		require.NoError(t, err)
		roots = append(roots, result.Root)
		for len(roots) > 1+random.IntN(6) {
			index := random.IntN(len(roots) - 1)
			roots = slices.Delete(roots, index, index+1)
		}
		inventory := &catalog.Inventory{}
		for _, root := range roots {
			inventory.Roots = append(inventory.Roots, tree.EncodeRoot(root))
		}
		full := newMarks(tracedWorkspaceID, false, nil)
		full.graph = newGraph(tracedWorkspaceID)
		require.NoError(t, full.trace(t.Context(), reader, inventory))
		starts, err := listStarts(inventory, newUsage())
		require.NoError(t, err)
		require.Equal(t, listLivePacks(full), listMarkedPacks(full.graph, starts))

		source.remainingCount.Store(random.Int64N(2))
		if _, err := g.extend(t.Context(), snapshot.NewReader(source, snapshot.ReaderConfig{}), starts, 3); err != nil {
			failureCount++
		}
		_, err = g.extend(t.Context(), reader, starts, math.MaxInt)
		require.NoError(t, err)
		require.Equal(t, listLivePacks(full), listMarkedPacks(g, starts), "step %d", step)
	}
	require.Greater(t, failureCount, 50)
}

func TestGraphKeepsAPackThatHasOnlyTheBaseOfADelta(t *testing.T) {
	packs := &snapshottest.Packs{}
	reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
	config := snapshot.BuildConfig{Packs: packs.GetWriterConfig(), AllowsDeltas: true}
	config.Packs.Workspace = tracedWorkspaceID
	emptyFiles := snapshottest.Files{}
	for index := range 20 {
		emptyFiles[fmt.Sprint("file", index)] = snapshottest.NewFile("")
	}
	for _, edits := range []snapshottest.Files{emptyFiles, {"file0": {}}} {
		result, err := snapshot.Build(t.Context(), reader, edits.GetEdits(), config)
		require.NoError(t, err)
		config.Head = &result.Root
	}
	g := newGraph(tracedWorkspaceID)
	starts := []node{{entryType: tree.Directory, ref: config.Head.Ref}}
	_, err := g.extend(t.Context(), reader, starts, math.MaxInt)
	require.NoError(t, err)
	require.Len(t, listMarkedPacks(g, starts), 2)
}
