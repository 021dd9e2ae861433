package gc

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/nuvola-labs/tine/internal/format/pack"
	"github.com/nuvola-labs/tine/internal/format/tree"
	"github.com/nuvola-labs/tine/internal/server/catalog"
	"github.com/nuvola-labs/tine/internal/snapshot"
	"github.com/nuvola-labs/tine/internal/snapshot/snapshottest"
)

const tracedWorkspaceID = 2

// buildHistory returns the last checkpoints of a fork, each of which edits some files of a source with fileCount.
func buildHistory(t *testing.T, fileCount int) (*snapshot.Reader, *catalog.Inventory) {
	const checkpointCount, keptCount = 12, 6
	packs := &snapshottest.Packs{}
	reader := snapshot.NewReader(packs, snapshot.ReaderConfig{})
	inventory := &catalog.Inventory{}
	config := snapshot.BuildConfig{Packs: packs.GetWriterConfig()}
	for step := 1; step <= checkpointCount; step++ {
		files := snapshottest.Files{}
		for index := 0; index < fileCount; index += step {
			path := fmt.Sprintf("area%d/package%d/file%d", index/2000, index/20, index)
			files[path] = snapshottest.NewFile(fmt.Sprintf("%0600d %d", index, step))
		}
		result, err := snapshot.Build(t.Context(), reader, files.GetEdits(), config)
		require.NoError(t, err)
		config.Head = &result.Root
		config.Packs.Workspace = tracedWorkspaceID
		if step > checkpointCount-keptCount {
			inventory.Roots = append(inventory.Roots, tree.EncodeRoot(result.Root))
		}
	}
	return reader, inventory
}

func listLivePacks(m *marks) []pack.ID {
	return slices.SortedFunc(maps.Keys(m.own.packs), pack.ID.Compare)
}

func TestMarksThatOutgrowTheirLimitFindTheSamePacks(t *testing.T) {
	reader, inventory := buildHistory(t, 4000)
	complete := newMarks(tracedWorkspaceID, true, nil)
	require.NoError(t, complete.trace(t.Context(), reader, inventory))
	require.NotEmpty(t, complete.buildFrontiers())

	for limit := complete.getOptionalBytes(); limit > 2*visitedNodeBytes; limit = limit * 2 / 3 {
		m := newMarks(tracedWorkspaceID, true, make(chan struct{}, 1))
		m.smallBytes = 0
		m.largeBytes = limit
		require.NoError(t, m.trace(t.Context(), reader, inventory))
		require.LessOrEqual(t, m.getOptionalBytes(), limit)
		require.Equal(t, listLivePacks(complete), listLivePacks(m))
		if m.isNarrowing {
			require.Equal(t, fmt.Sprint(complete.buildFrontiers()), fmt.Sprint(m.buildFrontiers()))
		}
	}
}

func TestLargeTraceWaitsForASlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		slots := make(chan struct{}, 1)
		other := largeSlot{slots: slots}
		require.NoError(t, other.acquire(t.Context()))
		m := newMarks(tracedWorkspaceID, false, slots)
		done := make(chan error, 1)
		go func() { done <- visitNodes(t.Context(), m, 2*smallTraceBytes/visitedNodeBytes) }()
		synctest.Wait()
		require.InDelta(t, smallTraceBytes, m.getOptionalBytes(), frameUsageBytes+visitedNodeBytes)
		other.release()
		require.NoError(t, <-done)
		m.slot.release()
		require.Empty(t, slots)
	})
}

func visitNodes(ctx context.Context, m *marks, count int) error {
	visited := snapshot.Object{Type: tree.Directory}
	visited.Ref.Locator.Pack.Workspace = tracedWorkspaceID
	for index := range count {
		visited.Ref.Locator.Start = uint32(index)
		if _, err := m.visitObject(ctx, visited); err != nil {
			return err
		}
	}
	return nil
}
